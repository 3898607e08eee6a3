// View selection, refresh scheduling, error display, and the binding of controls to the URL.

import { ConnectionError, getApiKey, requestEvents } from "./api.js";
import { renderCluster } from "./cluster.js";
import { getElement, setContent } from "./dom.js";
import { renderBatches, renderSearchLog, renderTasks } from "./history.js";
import { renderSettings } from "./indexes.js";
import { createNodeLinks, expireNodeUrls, refreshNodeUrls } from "./nodes.js";
import { renderSearch } from "./search.js";
import { deleteParameters, getParameters, updateParameters } from "./state.js";

const REFRESH_INTERVAL_MS = 1000;
const API_KEY_ITEM = "lockstep-api-key";
const FILTER_PATTERN = /^(filter|page|make|model|year|facet\..*|facetQuery\..*|(min|max)\..*)$/;

const VIEWS = new Map([
  ["search", renderSearch],
  ["settings", renderSettings],
  ["cluster", renderCluster],
  ["tasks", renderTasks],
  ["batches", renderBatches],
  ["search-log", renderSearchLog],
]);

/** The parameters that a change of another one invalidates, besides the positions in listings. */
const DEPENDENT_PARAMETERS = new Map([
  ["index", new RegExp(`^(sort|priceLists|allFacets)$|${FILTER_PATTERN.source}`)],
  ["make", /^(model|year)$/],
  ["model", /^year$/],
]);

const keyInput = getElement("api-key", HTMLInputElement);
let controller = new AbortController();

/** @type {() => void} */
function clearOutput() {
  for (const element of document.querySelectorAll("[data-output]")) element.replaceChildren();
}

/** @type {(error: Error | undefined, keepsOutput?: boolean) => void} */
function showError(error, keepsOutput) {
  if (error && !keepsOutput) clearOutput();
  const links = error instanceof ConnectionError ? createNodeLinks() : [];
  setContent("error", error?.message ?? "", ...links);
  getElement("error", HTMLElement).hidden = !error;
}

/** @type {(target: unknown) => target is HTMLInputElement | HTMLSelectElement} */
const isControl = (target) =>
  (target instanceof HTMLInputElement || target instanceof HTMLSelectElement) && target.name !== "";

/** @type {(control: Element) => control is HTMLInputElement & {type: "checkbox"}} */
const isCheckbox = (control) => control.matches("[type=checkbox]");

/** @type {() => void} */
function copyParametersToControls() {
  const parameters = getParameters();
  for (const control of [...document.querySelectorAll("[name]")].filter(isControl)) {
    const value = parameters.get(control.name) ?? "";
    if (isCheckbox(control)) control.checked = parameters.has(control.name, control.value);
    else if (control.value !== value) control.value = value;
  }
}

/** @type {() => Promise<void>} */
async function refreshView() {
  // Aborting keeps an older response from replacing a newer one.
  controller.abort();
  controller = new AbortController();
  const { signal } = controller;
  const view = VIEWS.has(location.hash.slice(1)) ? location.hash.slice(1) : "search";
  for (const element of document.querySelectorAll("[data-views]"))
    element.toggleAttribute("hidden", !element.matches(`[data-views~=${view}]`));
  for (const link of document.querySelectorAll("a"))
    link.ariaCurrent = link.matches(`[href="#${view}"]`) ? "page" : null;
  copyParametersToControls();

  const showDelay = () => {
    // Hits and tasks stay readable without their claim to be fresh. A cluster's health does not.
    setContent("summary");
    showError(new ConnectionError(`Waiting for ${location.host}…`), view !== "cluster");
  };
  requestEvents.addEventListener("delay", showDelay, { signal });
  const error = await VIEWS.get(view)?.(signal).catch((error) => error);
  requestEvents.removeEventListener("delay", showDelay);
  if (signal.aborted) return;
  showError(error);
  if (!error) refreshNodeUrls();
  copyParametersToControls();
  setTimeout(() => signal.aborted || document.hidden || refreshView(), REFRESH_INTERVAL_MS);
}

/** @type {() => void} */
function restartView() {
  clearOutput();
  refreshView();
}

addEventListener("input", ({ target }) => {
  if (!isControl(target)) return;
  const { name, value } = target;
  deleteParameters(/^(page|document|tasksFrom|batchesFrom)$/);
  const dependents = DEPENDENT_PARAMETERS.get(name);
  if (dependents) deleteParameters(dependents);
  updateParameters((parameters) => {
    if (!isCheckbox(target)) parameters.set(name, value);
    else if (target.checked) parameters.append(name, value);
    else parameters.delete(name, value);
  });
  if (name === "index") clearOutput();
  refreshView();
});
addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLButtonElement)) return;
  if (target.id === "clear-filters") deleteParameters(FILTER_PATTERN);
  else updateParameters((parameters) => parameters.set(target.name, target.value));
  getSelection()?.removeAllRanges();
  scrollTo(0, 0);
  refreshView();
});
keyInput.addEventListener("input", () => {
  sessionStorage.setItem(API_KEY_ITEM, getApiKey());
  for (const id of ["index-list", "sort"]) getElement(id, HTMLElement).replaceChildren();
  expireNodeUrls();
  restartView();
});
addEventListener("hashchange", restartView);
// A hidden page is not refreshed, so its content is out of date when it returns.
document.addEventListener("visibilitychange", () => document.hidden || restartView());

keyInput.value = sessionStorage.getItem(API_KEY_ITEM) ?? "";
refreshView();
