// The choice of an index, and the view of its settings.

import { fetchJson, ignoreForbidden } from "./api.js";
import { createCard, getElement, setContent } from "./dom.js";
import { createValue } from "./format.js";
import { getParameter, updateParameters } from "./state.js";

/**
 * Lists the indexes, or asks for a name if the key may only search. Returns the chosen uid.
 * @type {(signal: AbortSignal) => Promise<string>}
 */
export async function selectIndex(signal) {
  /** @type {{results: {uid: string}[]} | undefined} */
  const page = await ignoreForbidden(fetchJson("indexes?limit=10000", signal));
  const uids = page?.results.map(({ uid }) => uid) ?? [];
  getElement("index-list", HTMLElement).hidden = !page;
  getElement("index-name", HTMLElement).hidden = Boolean(page);
  setContent("index-list", ...uids.map((uid) => new Option(uid)));
  const uid = getParameter("index").trim() || uids[0];
  if (!uid && page) throw new Error("There is no index yet. Create one with `lockstep import`.");
  if (!uid) {
    const maySearch = await ignoreForbidden(fetchJson("multi-search", signal, { queries: [] }));
    throw new Error(
      maySearch
        ? "This API key cannot list indexes. Enter the name of one to search."
        : "The API key is invalid, or may neither search nor list indexes.",
    );
  }
  updateParameters((parameters) => parameters.set("index", uid));
  return uid;
}

/** @type {(uid: string, suffix: string) => string} */
export const getIndexPath = (uid, suffix) => `indexes/${encodeURIComponent(uid)}/${suffix}`;

/** @type {(signal: AbortSignal) => Promise<void>} */
export async function renderSettings(signal) {
  getElement("price-lists", HTMLElement).hidden = true;
  const uid = await selectIndex(signal);
  const settings = await fetchJson(getIndexPath(uid, "settings"), signal);
  setContent("content", createCard(`Settings of ${uid}`, createValue(settings)));
}
