// A make, model and year selector for an index whose `fits` has the fields of the sample catalog.

import { fetchJson } from "./api.js";
import { createElement, setAttributes } from "./dom.js";
import { quoteText } from "./facets.js";
import { getParameter } from "./state.js";

/** @import { FacetResult } from "./facets.js" */

export const VEHICLE_FACETS = ["fits.make", "fits.model", "fits.yearFrom", "fits.yearTo"];
const MAX_YEAR_COUNT = 100;

/**
 * Returns conditions that one element of `fits` must satisfy, as a filter.
 * @type {(make: string, model?: string, year?: number) => string[]}
 */
function buildFilter(make, model, year) {
  const conditions = [
    make && `make = ${quoteText(make)}`,
    model && `model = ${quoteText(model)}`,
    year && `yearFrom <= ${year} AND yearTo >= ${year}`,
  ].filter(Boolean);
  return conditions.length ? [`fits.{${conditions.join(" AND ")}}`] : [];
}

/** @type {() => string[]} */
export const getVehicleFilter = () =>
  buildFilter(getParameter("make"), getParameter("model"), Number(getParameter("year")));

/** @type {(uid: string, queries: object[], signal: AbortSignal) => Promise<(FacetResult & {estimatedTotalHits: number})[]>} */
async function countMatches(uid, queries, signal) {
  const body = { queries: queries.map((query) => ({ ...query, indexUid: uid, limit: 0 })) };
  return /** @type {{results: []}} */ (await fetchJson("multi-search", signal, body)).results;
}

/**
 * Returns all values of `field` in the elements of `make`. A facet has only `pageSize` of them.
 * @type {(uid: string, field: string, make: string, pageSize: number, signal: AbortSignal) => Promise<string[]>}
 */
async function listValues(uid, field, make, pageSize, signal) {
  /** @type {Set<string>} */
  const values = new Set();
  for (;;) {
    const conditions = [
      make && `make = ${quoteText(make)}`,
      values.size && `${field} NOT IN [${[...values].map(quoteText)}]`,
    ].filter(Boolean);
    const filter = conditions.length ? `fits.{${conditions.join(" AND ")}}` : undefined;
    const [result] = await countMatches(uid, [{ facets: [`fits.${field}`], filter }], signal);
    const page = Object.keys(result.facetDistribution?.[`fits.${field}`] ?? {});
    const previousCount = values.size;
    for (const value of page) values.add(value);
    if (page.length < pageSize || values.size === previousCount)
      return [...values].sort(new Intl.Collator("en", { numeric: true }).compare);
  }
}

/** @type {(name: string, label: string, values: string[]) => HTMLElement} */
function createSelect(name, label, values) {
  const options = [...new Set([...values, getParameter(name)])].filter(Boolean);
  const select = createElement(
    "select",
    "",
    new Option(`Any ${name}`, ""),
    ...options.map((value) => new Option(value, value)),
  );
  return setAttributes(select, { name, "aria-label": label, disabled: !options.length });
}

/**
 * Offers only the combinations that some part fits.
 * @type {(uid: string, pageSize: number, signal: AbortSignal) => Promise<HTMLElement[]>}
 */
export async function createVehicleSelector(uid, pageSize, signal) {
  const [make, model] = [getParameter("make"), getParameter("model")];
  const boundQuery = { facets: ["fits.yearFrom", "fits.yearTo"], filter: buildFilter(make, model) };
  const [makes, models, [bounds]] = await Promise.all([
    listValues(uid, "make", "", pageSize, signal),
    make ? listValues(uid, "model", make, pageSize, signal) : [],
    model ? countMatches(uid, [boundQuery], signal) : [],
  ]);
  const firstYear = bounds?.facetStats?.["fits.yearFrom"]?.min ?? 1;
  const lastYear = bounds?.facetStats?.["fits.yearTo"]?.max ?? 0;
  const length = Math.min(lastYear - firstYear + 1, MAX_YEAR_COUNT);
  const years = Array.from({ length }, (_, offset) => lastYear - offset);
  const yearQueries = years.map((year) => ({ filter: buildFilter(make, model, year) }));
  const yearCounts = years.length ? await countMatches(uid, yearQueries, signal) : [];
  const fittingYears = years.filter((_, index) => yearCounts[index].estimatedTotalHits);
  return [
    createSelect("make", "Make", makes),
    createSelect("model", "Model", models),
    createSelect("year", "Year", fittingYears.map(String)),
  ];
}
