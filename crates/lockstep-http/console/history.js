// Listings of tasks, batches, and slow and empty searches.

import { fetchJson, ignoreForbidden, sendRequest } from "./api.js";
import {
  createBadge,
  createCard,
  createElement,
  createFreshnessBadge,
  createPageButton,
  createTable,
  getElement,
  setContent,
} from "./dom.js";
import { createValue, formatCount, formatDuration, formatTime } from "./format.js";
import { getParameter } from "./state.js";

/** @import { Content } from "./dom.js" */

/**
 * @typedef {object} Task
 * @property {number} uid
 * @property {number | null} batchUid
 * @property {string | null} indexUid
 * @property {string} status
 * @property {string} type
 * @property {object | null} details
 * @property {{message: string} | null} error
 * @property {string | null} duration
 * @property {string} enqueuedAt
 *
 * @typedef {object} Batch
 * @property {number} uid
 * @property {{totalNbTasks: number, status: object, types: object, indexUids: object}} stats
 * @property {string | null} duration
 * @property {string} startedAt
 *
 * @typedef {{refusedAt: string, node: string, request: string, message: string, count: number}} RefusedWrite
 * @typedef {{searchedAt: string, indexUid: string, q: string, totalHits: number, durationMs: number, request: string}} LoggedSearch
 */

const PAGE_SIZE = 25;
const MAX_ARRAY_LENGTH = 10;
const MAX_REFUSED_WRITE_COUNT = 5;

/** @type {(status: string) => HTMLElement} */
const createStatusBadge = (status) =>
  createBadge(
    status === "succeeded" ? "success" : status === "failed" ? "failure" : "warning",
    status,
  );

/** @type {(isoDuration: string | null) => string} */
const formatIsoDuration = (isoDuration) =>
  isoDuration ? formatDuration(parseFloat(isoDuration.slice(2)) * 1000) : "";

/** @type {(content: Content) => HTMLElement} */
const createLongText = (content) => createElement("div", "long-text", content);

/**
 * New rows would move the selected text, so the listing waits while there is a selection.
 * @type {(summary: Content[], ...cards: HTMLElement[]) => void}
 */
function showListing(summary, ...cards) {
  const selection = getSelection();
  const content = getElement("content", HTMLElement);
  if (selection?.toString() && content.contains(selection.anchorNode))
    return setContent("summary", createBadge("warning", "paused"), " while text is selected");
  setContent("summary", ...summary);
  setContent("content", ...cards);
}

/** @type {<T>(names: [string, string], signal: AbortSignal, headings: string[], createRow: (item: T) => Content[], otherCards?: Promise<HTMLElement[]>) => Promise<void>} */
async function renderListing([singular, path], signal, headings, createRow, otherCards) {
  const cursorName = `${path}From`;
  const parameters = Object.entries({
    limit: String(PAGE_SIZE),
    from: getParameter(cursorName),
    uids: getParameter("taskUid").trim(),
    indexUids: getParameter("taskIndex").trim(),
    statuses: getParameter("status"),
  }).filter(([, value]) => value);
  const [response, cards = []] = await Promise.all([
    sendRequest(`${path}?${new URLSearchParams(parameters)}`, signal),
    otherCards,
  ]);
  const page = await response.json();
  const badge = createFreshnessBadge(response.headers.get("lockstep-stale") === "true");
  showListing(
    [badge, ` ${formatCount(page.total, singular, path)}`],
    ...cards,
    createCard("", createTable(headings, page.results.map(createRow))),
  );
  setContent(
    "pages",
    createPageButton("Newest", cursorName, getParameter(cursorName) ? "" : undefined),
    createPageButton("Older", cursorName, page.next ?? undefined),
  );
}

/** @type {(signal: AbortSignal) => Promise<HTMLElement[]>} */
async function createRefusedWrites(signal) {
  if (["tasksFrom", "taskUid"].some(getParameter)) return [];
  if (!["", "failed"].includes(getParameter("status"))) return [];
  /** @type {{results: RefusedWrite[]} | undefined} */
  const report = await ignoreForbidden(fetchJson("refused-writes", signal));
  const indexUid = getParameter("taskIndex").trim();
  const rows = (report?.results ?? [])
    .filter(({ request }) => !indexUid || request.split("/")[2] === indexUid)
    .slice(0, indexUid ? PAGE_SIZE : MAX_REFUSED_WRITE_COUNT)
    .map(({ refusedAt, node, request, count, message }) => [
      formatTime(refusedAt),
      ...[node, request, String(count)].map((text) => createElement("span", "name", text)),
      createLongText(message),
    ]);
  const table = createTable(["Time", "Node", "Request", "Count", "Error"], rows);
  return rows.length
    ? [createCard("Latest writes that got an error instead of a task", table)]
    : [];
}

/** @type {(signal: AbortSignal) => Promise<void>} */
export function renderTasks(signal) {
  const headings = ["Task", "Status", "Type", "Index", "Batch", "Enqueued", "Duration", "Details"];
  /** @type {(task: Task) => Content[]} */
  const createRow = (task) => [
    String(task.uid),
    createStatusBadge(task.status),
    task.type,
    createElement("span", "name", task.indexUid ?? ""),
    String(task.batchUid ?? ""),
    formatTime(task.enqueuedAt),
    formatIsoDuration(task.duration),
    createLongText(task.error?.message ?? createValue(task.details, MAX_ARRAY_LENGTH)),
  ];
  return renderListing(["task", "tasks"], signal, headings, createRow, createRefusedWrites(signal));
}

/** @type {(signal: AbortSignal) => Promise<void>} */
export function renderBatches(signal) {
  const headings = ["Batch", "Tasks", "Statuses", "Types", "Indexes", "Started", "Duration"];
  return renderListing(["batch", "batches"], signal, headings, (/** @type {Batch} */ batch) => [
    String(batch.uid),
    String(batch.stats.totalNbTasks),
    ...[batch.stats.status, batch.stats.types, batch.stats.indexUids].map((it) => createValue(it)),
    formatTime(batch.startedAt),
    formatIsoDuration(batch.duration),
  ]);
}

/** @type {(signal: AbortSignal) => Promise<void>} */
export async function renderSearchLog(signal) {
  /** @type {{node: string, slowSearchMs: number, slow: LoggedSearch[], empty: LoggedSearch[]}} */
  const log = await fetchJson(`search-log?limit=${PAGE_SIZE}`, signal);
  /** @type {(search: LoggedSearch) => Content[]} */
  const createRow = (search) => [
    formatTime(search.searchedAt),
    createElement("span", "name", search.indexUid),
    createElement("span", "name", search.q),
    formatDuration(search.durationMs),
    createLongText(search.request),
  ];
  /** @type {(title: string, searches: LoggedSearch[]) => HTMLElement} */
  const createList = (title, searches) =>
    createCard(
      title,
      createTable(["Time", "Index", "Query", "Duration", "Request"], searches.map(createRow)),
    );
  showListing(
    [`The most recent searches of node ${log.node}`],
    createList(`Slower than ${formatDuration(log.slowSearchMs)}`, log.slow),
    createList("Without a match", log.empty),
  );
}
