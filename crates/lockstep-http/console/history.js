// Task and batch listings.

import { sendRequest } from "./api.js";
import { createBadge, createFreshnessBadge, createTable, getElement, setContent } from "./dom.js";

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
 */

const MAX_DETAILS_LENGTH = 200;

const statusSelect = getElement("status", HTMLSelectElement);
const olderButton = getElement("older", HTMLButtonElement);

/** @type {{from: number | null, next: number | null}} */
const cursor = { from: null, next: null };
const resetCursor = () => (cursor.from = null);
addEventListener("hashchange", resetCursor);
statusSelect.addEventListener("input", resetCursor);
getElement("newest", HTMLButtonElement).addEventListener("click", resetCursor);
olderButton.addEventListener("click", () => (cursor.from = cursor.next));

/** @type {(status: string) => HTMLElement} */
const createStatusBadge = (status) =>
  createBadge(
    status === "succeeded" ? "success" : status === "failed" ? "failure" : "warning",
    status,
  );

/** @type {(isoDuration: string | null) => string} */
const formatDuration = (isoDuration) =>
  isoDuration ? `${(parseFloat(isoDuration.slice(2)) * 1000).toFixed(1)} ms` : "";

/** @type {(fields: object | null) => string} */
function formatFields(fields) {
  const text = Object.entries(fields ?? {})
    .map(([name, value]) => `${name}: ${JSON.stringify(value, null, 1)}`)
    .join(", ");
  return text.length > MAX_DETAILS_LENGTH ? `${text.slice(0, MAX_DETAILS_LENGTH)}…` : text;
}

/** @type {<T>(path: string, signal: AbortSignal, headings: string[], createRow: (item: T) => Content[]) => Promise<void>} */
async function renderListing(path, signal, headings, createRow) {
  const parameters = new URLSearchParams({ limit: "25" });
  if (statusSelect.value) parameters.set("statuses", statusSelect.value);
  if (cursor.from !== null) parameters.set("from", String(cursor.from));
  const response = await sendRequest(`${path}?${parameters}`, signal);
  const page = await response.json();
  cursor.next = page.next;
  olderButton.disabled = page.next === null;
  setContent(
    "history-summary",
    createFreshnessBadge(response.headers.get("lockstep-stale") === "true"),
    ` ${page.total.toLocaleString()} ${path}`,
  );
  setContent("history", createTable(headings, page.results.map(createRow)));
}

/** @type {(signal: AbortSignal) => Promise<void>} */
export function renderTasks(signal) {
  const headings = ["Task", "Status", "Type", "Index", "Batch", "Enqueued", "Duration", "Details"];
  return renderListing("tasks", signal, headings, (/** @type {Task} */ task) => [
    String(task.uid),
    createStatusBadge(task.status),
    task.type,
    task.indexUid ?? "",
    String(task.batchUid ?? ""),
    new Date(task.enqueuedAt).toLocaleString(),
    formatDuration(task.duration),
    task.error?.message ?? formatFields(task.details),
  ]);
}

/** @type {(signal: AbortSignal) => Promise<void>} */
export function renderBatches(signal) {
  const headings = ["Batch", "Tasks", "Statuses", "Types", "Indexes", "Started", "Duration"];
  return renderListing(
    "batches",
    signal,
    headings,
    (/** @type {Batch} */ { uid, stats, startedAt, duration }) => [
      String(uid),
      String(stats.totalNbTasks),
      ...[stats.status, stats.types, stats.indexUids].map(formatFields),
      new Date(startedAt).toLocaleString(),
      formatDuration(duration),
    ],
  );
}
