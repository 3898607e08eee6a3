// Search as you type, with facets, pages and the freshness of each answer.

import { fetchJson, getApiKey, ignoreForbidden } from "./api.js";
import {
  createCard,
  createElement,
  createFreshnessBadge,
  createPageButton,
  getElement,
  setContent,
} from "./dom.js";
import { addChoices, createFacet, listChosenFacets, quoteText } from "./facets.js";
import { MATCH_DELIMITER, createValue, formatCount, formatDuration } from "./format.js";
import { getIndexPath, selectIndex } from "./indexes.js";
import { getParameter, updateParameters } from "./state.js";
import { VEHICLE_FACETS, createVehicleSelector, getVehicleFilter } from "./vehicle.js";

/** @import { FacetResult, Selection } from "./facets.js" */

/**
 * @typedef {object} Settings
 * @property {string[]} sortableAttributes
 * @property {string | null} distinctAttribute
 * @property {string} [priceListIndex]
 * @property {{maxTotalHits: number}} pagination
 * @property {{maxValuesPerFacet: number}} faceting
 *
 * @typedef {FacetResult & {hits: (Record<string, unknown> & {_formatted?: object})[], metadata: {primaryKey: string}, totalHits: number, totalPages: number, processingTimeMs: number}} Result
 * @typedef {{results: Result[], lastAppliedTaskUid: number | null, stale: boolean, stalenessMs: number}} MultiSearchResponse
 */

const DEFAULT_MAX_TOTAL_HITS = 1000;
const DEFAULT_MAX_FACET_VALUES = 100;
const PAGE_SIZE = 20;
const MAX_FACET_COUNT = 12;
const MAX_ARRAY_LENGTH = 6;
const FACET_CACHE_DURATION_MS = 30_000;

let facetCache = { key: "", expiryTime: 0, names: /** @type {string[]} */ ([]) };
/** The last search that got an answer, and the typed filter in it. */
let lastSearch = { body: "", uid: "", filterText: "" };

/**
 * Finds the facets by a search, which also works with a search-only key and for nested attributes.
 * @type {(uid: string, settings: Settings | undefined, signal: AbortSignal) => Promise<string[]>}
 */
async function listFacetNames(uid, settings, signal) {
  const key = JSON.stringify([getApiKey(), uid, settings]);
  if (facetCache.key !== key || facetCache.expiryTime < Date.now() || !facetCache.names.length) {
    /** @type {FacetResult} */
    const result = await fetchJson(getIndexPath(uid, "search"), signal, { facets: ["*"], limit: 0 })
      // Counting every facet may exceed the work budget. The search itself reports other errors.
      .catch(() => ({}));
    signal.throwIfAborted();
    const names = Object.entries(result.facetDistribution ?? {})
      .filter(([, counts]) => Object.keys(counts).length)
      .map(([name]) => name);
    facetCache = { key, expiryTime: Date.now() + FACET_CACHE_DURATION_MS, names };
  }
  return facetCache.names;
}

/**
 * `totalHits` stops at `maxTotalHits`. Beyond it, a listing gives the exact total of a search
 * without words and price lists, and facet counts give a lower bound.
 * @type {(uid: string, settings: Settings | undefined, selection: Selection, result: Result, signal: AbortSignal) => Promise<string>}
 */
async function describeTotal(uid, settings, { q, filter, priceLists }, result, signal) {
  const counts = Object.values(result.facetDistribution ?? {}).flatMap(Object.values);
  const minimum = Math.max(result.totalHits, ...counts);
  if (minimum < (settings?.pagination.maxTotalHits ?? DEFAULT_MAX_TOTAL_HITS))
    return `${minimum > result.totalHits ? "At least " : ""}${formatCount(minimum, "hit")}`;
  /** @type {{total: number} | undefined} */
  const listing =
    settings && !settings.distinctAttribute && !q.trim() && !priceLists.length
      ? await ignoreForbidden(
          fetchJson(getIndexPath(uid, "documents/fetch"), signal, { filter, limit: 0 }),
        )
      : undefined;
  return listing ? formatCount(listing.total, "hit") : `At least ${formatCount(minimum, "hit")}`;
}

/** @type {(settings: Settings | undefined) => void} */
function renderSortOrders(settings) {
  const orders = settings?.sortableAttributes.flatMap((name) => [`${name}:asc`, `${name}:desc`]);
  const options = [...new Set([...(orders ?? []), getParameter("sort")])].filter(Boolean);
  setContent("sort", new Option("Relevance", ""), ...options.map((order) => new Option(order)));
}

/** @type {(page: number, pageCount: number) => HTMLElement[]} */
const createPageButtons = (page, pageCount) => [
  createPageButton("Previous", "page", page > 1 ? Math.min(page - 1, pageCount) : undefined),
  createPageButton("Next", "page", page < pageCount ? page + 1 : undefined),
];

/**
 * The primary key may not be displayed.
 * @type {(result: Result) => string[]}
 */
const listIds = ({ hits, metadata }) =>
  hits.map((hit, index) => String(hit[metadata.primaryKey] ?? `#${index}`));

/**
 * Returns the page that has the open document, or 0.
 * @type {(query: object, primaryKey: string, hitCount: number, signal: AbortSignal) => Promise<number>}
 */
async function findOpenPage(query, primaryKey, hitCount, signal) {
  const ids = { page: 1, hitsPerPage: hitCount, attributesToRetrieve: [primaryKey] };
  const queries = [{ ...query, ...ids, facets: [], attributesToHighlight: [] }];
  /** @type {MultiSearchResponse} */
  const { results } = await fetchJson("multi-search", signal, { queries });
  const index = results[0].hits.findIndex(
    (hit) => String(hit[primaryKey]) === getParameter("document"),
  );
  return Math.floor(index / PAGE_SIZE) + 1;
}

/** @type {() => string[]} */
const getPriceLists = () =>
  getParameter("priceLists")
    .split(",")
    .map((list) => list.trim())
    .filter(Boolean);

/** @type {(settings: Settings | undefined, signal: AbortSignal) => Promise<string[]>} */
async function describeEmptyLists(settings, signal) {
  const indexUid = settings?.priceListIndex;
  const lists = getPriceLists();
  if (!indexUid || !lists.length) return [];
  const queries = lists.map((list) => ({
    indexUid,
    filter: `list = ${quoteText(list)}`,
    limit: 1,
  }));
  /** @type {MultiSearchResponse | undefined} */
  const response = await ignoreForbidden(fetchJson("multi-search", signal, { queries }));
  return lists
    .filter((_, index) => response && !response.results[index].hits.length)
    .map((list) => `The price list \`${list}\` has no rows, so it changes no price. `);
}

/**
 * Returns the summaries of the hits, or all of the one that is open.
 * @type {(result: Result) => HTMLElement[]}
 */
function createHits(result) {
  const [{ hits }, ids] = [result, listIds(result)];
  const openId = getParameter("document");
  if (openId) {
    const hit = hits[ids.indexOf(openId)];
    const content = hit
      ? createValue(hit._formatted ?? hit)
      : `No page of this search has ${openId} now.`;
    return [
      createCard(
        "",
        content,
        createElement("div", "", createPageButton("All hits", "document", "")),
      ),
    ];
  }
  return hits.map((hit, index) =>
    createCard(
      "",
      createValue(hit._formatted ?? hit, MAX_ARRAY_LENGTH),
      createPageButton("Open", "document", ids[index]),
    ),
  );
}

/**
 * While the typed filter is invalid, the last valid one stays in effect.
 * @type {(signal: AbortSignal) => Promise<void>}
 */
export async function renderSearch(signal) {
  const uid = await selectIndex(signal);
  /** @type {Settings | undefined} */
  const settings = await ignoreForbidden(fetchJson(getIndexPath(uid, "settings"), signal));
  const filterText = getParameter("filter").trim();
  try {
    await renderResults(uid, settings, filterText, signal);
    setContent("notice", ...(await describeEmptyLists(settings, signal)));
  } catch (error) {
    if (!(error instanceof Error && error.cause === "invalid_search_filter")) throw error;
    const validText =
      lastSearch.uid === uid && lastSearch.filterText !== filterText ? lastSearch.filterText : "";
    await renderResults(uid, settings, validText, signal);
    const effect = validText
      ? `The hits are filtered by \`${validText}\`.`
      : "The filter is not applied.";
    setContent(
      "notice",
      ...(await describeEmptyLists(settings, signal)),
      `${effect} ${error.message}`,
    );
  }
}

/** @type {(uid: string, settings: Settings | undefined, filterText: string, signal: AbortSignal) => Promise<void>} */
async function renderResults(uid, settings, filterText, signal) {
  renderSortOrders(settings);
  getElement("price-lists", HTMLElement).hidden =
    !settings?.priceListIndex && !getParameter("priceLists");
  const allNames = await listFacetNames(uid, settings, signal);
  const hasVehicles = VEHICLE_FACETS.every((name) => allNames.includes(name));
  const otherNames = allNames.filter((name) => !(hasVehicles && VEHICLE_FACETS.includes(name)));
  const chosenNames = listChosenFacets();
  const shownNames = getParameter("allFacets") ? otherNames : otherNames.slice(0, MAX_FACET_COUNT);
  const names = [...new Set([...shownNames, ...chosenNames])];
  const hiddenCount = otherNames.filter((name) => !names.includes(name)).length;

  const filter = [filterText, ...getVehicleFilter()].filter(Boolean);
  const base = { q: getParameter("q"), filter, priceLists: getPriceLists() };
  const page = Number(getParameter("page")) || 1;
  const common = { indexUid: uid, sortFacetValuesBy: "count" };
  const queries = [
    {
      ...common,
      ...addChoices(base),
      page,
      hitsPerPage: PAGE_SIZE,
      sort: [getParameter("sort")].filter(Boolean),
      facets: names,
      attributesToHighlight: ["*"],
      highlightPreTag: MATCH_DELIMITER,
      highlightPostTag: MATCH_DELIMITER,
    },
    ...chosenNames.map((name) => ({
      ...common,
      ...addChoices(base, name),
      facets: [name],
      limit: 0,
    })),
  ];
  const body = JSON.stringify(queries);
  /** @type {MultiSearchResponse} */
  const response = await fetchJson(
    "multi-search",
    signal,
    { queries },
    {
      "meili-include-metadata": "true",
      // A refresh is no new search.
      "lockstep-analytics": String(body !== lastSearch.body),
    },
  );
  lastSearch = { body, uid, filterText };
  const facetPageSize = settings?.faceting.maxValuesPerFacet ?? DEFAULT_MAX_FACET_VALUES;
  const [result] = response.results;
  const maxHitCount = settings?.pagination.maxTotalHits ?? DEFAULT_MAX_TOTAL_HITS;
  if (getParameter("document") && !listIds(result).includes(getParameter("document"))) {
    const openPage = await findOpenPage(
      queries[0],
      result.metadata.primaryKey,
      result.totalHits,
      signal,
    );
    if (openPage && openPage !== page) {
      updateParameters((parameters) => parameters.set("page", String(openPage)));
      return renderResults(uid, settings, filterText, signal);
    }
  }
  /** @type {(name: string) => Result} */
  const findFacetResult = (name) => response.results[chosenNames.indexOf(name) + 1];
  const [total, vehicleSelector, facets] = await Promise.all([
    describeTotal(uid, settings, addChoices(base), result, signal),
    hasVehicles ? createVehicleSelector(uid, facetPageSize, signal) : [],
    Promise.all(names.map((name) => createFacet(uid, name, base, findFacetResult(name), signal))),
  ]);
  signal.throwIfAborted();

  setContent(
    "summary",
    createFreshnessBadge(response.stale),
    ` ${total} in ${formatDuration(result.processingTimeMs)}`,
    result.totalPages > 1 || page > 1 ? ` · page ${page} of ${result.totalPages}` : "",
    result.totalHits >= maxHitCount
      ? ` · \`maxTotalHits\` ends the pages at hit ${maxHitCount.toLocaleString("en")}`
      : "",
    ` · includes every task up to ${response.lastAppliedTaskUid}`,
    ` · at most ${formatDuration(response.stalenessMs)} old`,
  );
  setContent("vehicle", ...vehicleSelector);
  const moreButton = createPageButton(
    `Show ${formatCount(hiddenCount, "more facet")}`,
    "allFacets",
    1,
  );
  setContent("facets", ...facets, ...(hiddenCount ? [moreButton] : []));
  setContent("hits", ...createHits(result));
  setContent(
    "pages",
    ...(getParameter("document") ? [] : createPageButtons(page, result.totalPages)),
  );
}
