// Links to the consoles of the other nodes, for when this one stops answering.

import { fetchJson } from "./api.js";
import { createElement, setAttributes } from "./dom.js";

const REFRESH_INTERVAL_MS = 60_000;

/** @type {Map<string, string>} */
let urlsByName = new Map();
let refreshTime = 0;

/** @type {() => Promise<void>} */
export async function refreshNodeUrls() {
  if (Date.now() < refreshTime) return;
  refreshTime = Date.now() + REFRESH_INTERVAL_MS;
  /** @type {{results: {name: string, url: string}[]} | undefined} */
  const report = await fetchJson("cluster/urls", new AbortController().signal).catch(() => {});
  if (report) urlsByName = new Map(report.results.map(({ name, url }) => [name, url]));
}

/** @type {() => void} */
export function expireNodeUrls() {
  refreshTime = 0;
}

/** @type {() => HTMLElement[]} */
export const createNodeLinks = () =>
  [...urlsByName]
    .filter(([, url]) => url !== location.origin)
    .map(([name, url]) =>
      setAttributes(createElement("a", "", `Open ${name}`), {
        href: `${url}/${location.search}${location.hash}`,
      }),
    );
