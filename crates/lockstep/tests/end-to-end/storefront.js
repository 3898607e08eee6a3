// A page with InstantSearch in Chromium.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";

import { chromium } from "playwright-core";

import { waitUntil } from "./cluster.js";

const SCRIPTS = `
  <script type="importmap">{"imports": {"meilisearch": "/node_modules/meilisearch/dist/index.js"}}</script>
  <script src="/node_modules/instantsearch.js/dist/instantsearch.production.min.js"></script>`;

export const launchBrowser = () =>
  chromium.launch({ executablePath: execSync("command -v chromium", { encoding: "utf8" }).trim() });

/** Opens a page with an empty element for each of `containerIds`. */
export async function openPage(browser, cluster, containerIds) {
  const page = await browser.newPage();
  const body = SCRIPTS + containerIds.map((id) => `<div id="${id}"></div>`).join("");
  await page.route("**/shop", (route) => route.fulfill({ contentType: "text/html", body }));
  await page.route("**/node_modules/**", (route) =>
    route.fulfill({ path: `.${new URL(route.request().url()).pathname}` }),
  );
  await page.goto(`${cluster.url}/shop`);
  return page;
}

export const expectTexts = (page, selector, expected) =>
  waitUntil(async () => {
    const texts = await page.locator(selector).allInnerTexts();
    assert.equal(texts.join(" ").replace(/\s+/g, " "), expected);
  });
