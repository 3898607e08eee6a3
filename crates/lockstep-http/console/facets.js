// The facets beside the hits. The chosen values of one facet are alternatives.

import { fetchJson } from "./api.js";
import { createCard, createElement, setAttributes } from "./dom.js";
import { getIndexPath } from "./indexes.js";
import { getParameter, getParameters } from "./state.js";

/**
 * @typedef {object} FacetResult
 * @property {Record<string, Record<string, number>>} [facetDistribution]
 * @property {Record<string, {min: number, max: number}>} [facetStats]
 *
 * @typedef {{q: string, filter: (string | string[])[], priceLists: string[]}} Selection
 */

const CHOICE_PREFIX = "facet.";
const QUERY_PREFIX = "facetQuery.";
const MAX_VALUE_COUNT = 8;
const BOUND_OPERATORS = { min: ">=", max: "<=" };
const BOUND_PATTERN = /^(min|max)\./;

/** @type {(text: string) => string} */
export const quoteText = (text) => `"${text.replace(/["\\]/g, "\\$&")}"`;

/** @type {() => string[]} */
export function listChosenFacets() {
  const parameterNames = [...getParameters().keys()].filter(
    (name) => name.startsWith(CHOICE_PREFIX) || BOUND_PATTERN.test(name),
  );
  return [...new Set(parameterNames.map((name) => name.slice(name.indexOf(".") + 1)))];
}

/**
 * A point or a comma is the decimal mark. Returns `NaN` for `1,049`, which has two readings.
 * @type {(text: string) => number}
 */
const parseBound = (text) =>
  !text.trim() || /^-?[1-9]\d{0,2},\d{3}$/.test(text.trim()) ? NaN : Number(text.replace(",", "."));

/** @type {(name: string) => string[]} */
const listBoundConditions = (name) =>
  Object.entries(BOUND_OPERATORS).flatMap(([bound, operator]) => {
    const value = parseBound(getParameter(`${bound}.${name}`));
    return Number.isFinite(value) ? [`${quoteText(name)} ${operator} ${value}`] : [];
  });

/** @type {(name: string) => string[]} */
const listChosenValues = (name) => getParameters().getAll(CHOICE_PREFIX + name);

/**
 * Adds the choices in all facets but `ignoredName` to `base`.
 * @type {(base: Selection, ignoredName?: string) => Selection}
 */
export function addChoices(base, ignoredName) {
  const groups = listChosenFacets()
    .filter((name) => name !== ignoredName)
    .flatMap((name) => [
      listChosenValues(name).map((it) => `${quoteText(name)} = ${quoteText(it)}`),
      ...listBoundConditions(name),
    ])
    .filter((group) => group.length);
  return { ...base, filter: [...base.filter, ...groups] };
}

/** @type {(uid: string, name: string, base: Selection, signal: AbortSignal) => Promise<[string, number][]>} */
async function searchValues(uid, name, base, signal) {
  const query = getParameter(QUERY_PREFIX + name);
  /** @type {{facetHits: {value: string, count: number}[]}} */
  const { facetHits } = await fetchJson(getIndexPath(uid, "facet-search"), signal, {
    ...addChoices(base, name),
    facetName: name,
    facetQuery: query,
    sortFacetValuesBy: "count",
  });
  // Larger values with a typo must not displace the value that was typed.
  const prefixHits = facetHits.filter(({ value }) =>
    value.toLowerCase().startsWith(query.toLowerCase()),
  );
  return (prefixHits.length ? prefixHits : facetHits).map(({ value, count }) => [value, count]);
}

/** @type {(name: string, value: string, count: number | undefined) => HTMLElement} */
function createChoice(name, value, count) {
  const attributes = { type: "checkbox", name: CHOICE_PREFIX + name, value };
  return createElement(
    "label",
    "",
    setAttributes(createElement("input", ""), attributes),
    createElement("span", "", value),
    createElement("span", "count", count?.toLocaleString("en") ?? ""),
  );
}

/** @type {(name: string, bound: string, label: string, limit: number | undefined) => HTMLElement} */
const createBoundInput = (name, bound, label, limit) =>
  setAttributes(createElement("input", ""), {
    inputmode: "decimal",
    name: `${bound}.${name}`,
    placeholder: limit ?? "",
    "aria-label": `${label} ${name}`,
  });

/**
 * `result` counts the documents that match `base` and the choices in the other facets.
 * @type {(uid: string, name: string, base: Selection, result: FacetResult, signal: AbortSignal) => Promise<HTMLElement>}
 */
export async function createFacet(uid, name, base, result, signal) {
  const counts = new Map(Object.entries(result.facetDistribution?.[name] ?? {}));
  const range = new Map(Object.entries(result.facetStats ?? {})).get(name);
  const chosenValues = listChosenValues(name);
  const hasMore = counts.size > MAX_VALUE_COUNT;
  const isNumeric = range && [...counts.keys()].every((value) => Number.isFinite(Number(value)));
  const bounds = Object.keys(BOUND_OPERATORS).map((it) => getParameter(`${it}.${name}`));
  if (bounds.some(Boolean) || (isNumeric && hasMore && !chosenValues.length)) {
    const minimum = createBoundInput(name, "min", "Minimum", range?.min);
    const maximum = createBoundInput(name, "max", "Maximum", range?.max);
    const errors = bounds
      .filter((text) => text && !Number.isFinite(parseBound(text)))
      .map((text) => `\`${text}\` is not applied. Enter a number without thousands separators.`)
      .map((message) => createElement("p", "failure", message));
    return createCard(name, createElement("div", "range", minimum, "to", maximum), ...errors);
  }

  const query = getParameter(QUERY_PREFIX + name);
  /** @type {HTMLElement[]} */
  const notes = [];
  const candidates = !query
    ? [...counts]
    : await searchValues(uid, name, base, signal).catch((error) => {
        notes.push(createElement("p", "failure", error.message));
        return [];
      });
  const largest = candidates.sort((left, right) => right[1] - left[1]).slice(0, MAX_VALUE_COUNT);
  // A chosen value stays visible. A truncated distribution does not tell that its count is 0.
  const values = new Map([
    ...largest,
    ...chosenValues
      .filter((value) => !largest.some(([listed]) => listed === value))
      .map(
        (value) => /** @type {const} */ ([value, counts.get(value) ?? (hasMore ? undefined : 0)]),
      ),
  ]);
  const searchBox = setAttributes(createElement("input", ""), {
    type: "search",
    name: QUERY_PREFIX + name,
    placeholder: "Find a value",
    "aria-label": `Find a value of ${name}`,
    hidden: !hasMore && !query,
  });
  const choices = [...values].map(([value, count]) => createChoice(name, value, count));
  return createCard(name, searchBox, ...notes, ...choices);
}
