// Search as you type, with facets and the freshness of each answer.

import { fetchJson } from "./api.js";
import { createElement, createFreshnessBadge, getElement, setContent } from "./dom.js";

/**
 * @typedef {object} SearchResponse
 * @property {{_formatted?: object}[]} hits
 * @property {number} estimatedTotalHits
 * @property {number} processingTimeMs
 * @property {Record<string, Record<string, number>>} [facetDistribution]
 * @property {Record<string, {min: number, max: number}>} [facetStats]
 * @property {number | null} lastAppliedTaskUid
 * @property {boolean} stale
 * @property {number} stalenessMs
 */

// A Unicode noncharacter delimits matches, so highlighting needs no HTML parsing.
const MATCH_DELIMITER = "\uFDD0";
const MAX_FACET_VALUE_COUNT = 8;

const indexSelect = getElement("index", HTMLSelectElement);
const sortSelect = getElement("sort", HTMLSelectElement);

/** @type {{uid: string, facets: string[], conditions: Set<string>} | undefined} */
let currentIndex;

/** @type {() => void} */
function clearIndexMetadata() {
  currentIndex = undefined;
}
addEventListener("hashchange", clearIndexMetadata);
getElement("api-key", HTMLInputElement).addEventListener("input", clearIndexMetadata);
indexSelect.addEventListener("input", clearIndexMetadata);

/** @type {(signal: AbortSignal) => Promise<NonNullable<typeof currentIndex>>} */
async function loadIndexMetadata(signal) {
  /** @type {{results: {uid: string}[]}} */
  const { results } = await fetchJson("indexes?limit=1000", signal);
  if (!results.length) throw new Error("There is no index yet. Create one with `lockstep import`.");
  indexSelect.replaceChildren(
    ...results.map(({ uid }) => new Option(uid, uid, false, uid === indexSelect.value)),
  );
  const uid = indexSelect.value;
  /** @type {{filterableAttributes: unknown[], sortableAttributes: string[]}} */
  const settings = await fetchJson(`indexes/${uid}/settings`, signal);
  const sortOrders = settings.sortableAttributes.flatMap((name) => [`${name}:asc`, `${name}:desc`]);
  sortSelect.replaceChildren(
    new Option("Relevance", ""),
    ...sortOrders.map((order) => new Option(order)),
  );
  const facets = settings.filterableAttributes.filter((name) => typeof name === "string");
  return { uid, facets, conditions: new Set() };
}

/** @type {(value: unknown) => string} */
function formatValue(value) {
  if (Array.isArray(value)) return value.map(formatValue).join(", ");
  return typeof value === "string" ? value : JSON.stringify(value);
}

/** @type {(fields: object) => HTMLElement} */
function createHit(fields) {
  const rows = Object.entries(fields).flatMap(([name, value]) => {
    const fragments = formatValue(value).split(MATCH_DELIMITER);
    const content = fragments.map((text, index) =>
      index % 2 ? createElement("mark", "", text) : text,
    );
    return [createElement("dt", "", name), createElement("dd", "", ...content)];
  });
  return createElement("dl", "card", ...rows);
}

/** @type {(name: string, counts: Record<string, number>, conditions: Set<string>) => HTMLElement[]} */
function createFacetValues(name, counts, conditions) {
  const values = Object.entries(counts).sort((left, right) => right[1] - left[1]);
  return values.slice(0, MAX_FACET_VALUE_COUNT).map(([value, count]) => {
    const condition = `${JSON.stringify(name)} = ${JSON.stringify(value)}`;
    const checkbox = document.createElement("input");
    checkbox.type = "checkbox";
    checkbox.checked = conditions.has(condition);
    checkbox.addEventListener(
      "input",
      () => conditions.delete(condition) || conditions.add(condition),
    );
    return createElement(
      "label",
      "",
      checkbox,
      value,
      createElement("span", "count", count.toLocaleString()),
    );
  });
}

/** @type {(signal: AbortSignal) => Promise<void>} */
export async function renderSearch(signal) {
  currentIndex ??= await loadIndexMetadata(signal);
  const { uid, facets, conditions } = currentIndex;
  /** @type {SearchResponse} */
  const response = await fetchJson(`indexes/${uid}/search`, signal, {
    q: getElement("query", HTMLInputElement).value,
    filter: [getElement("filter", HTMLInputElement).value.trim(), ...conditions].filter(Boolean),
    sort: sortSelect.value ? [sortSelect.value] : undefined,
    facets,
    attributesToHighlight: ["*"],
    highlightPreTag: MATCH_DELIMITER,
    highlightPostTag: MATCH_DELIMITER,
  });
  setContent(
    "search-summary",
    createFreshnessBadge(response.stale),
    ` About ${response.estimatedTotalHits.toLocaleString()} hits in ${response.processingTimeMs} ms`,
    ` · includes every task up to ${response.lastAppliedTaskUid} · at most ${response.stalenessMs} ms old`,
  );
  setContent("hits", ...response.hits.map((hit) => createHit(hit._formatted ?? hit)));
  const statistics = new Map(Object.entries(response.facetStats ?? {}));
  const facetCards = Object.entries(response.facetDistribution ?? {}).map(([name, counts]) => {
    const range = Object.keys(counts).length > MAX_FACET_VALUE_COUNT && statistics.get(name);
    const content = range
      ? [`${range.min} to ${range.max}`]
      : createFacetValues(name, counts, conditions);
    return createElement("div", "card", createElement("h2", "", name), ...content);
  });
  setContent("facets", ...facetCards);
}
