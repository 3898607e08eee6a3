// Drives an unchanged InstantSearch page in Chromium with the tokens of two shops, and the console
// with their price lists.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Cluster, MASTER_KEY, signToken, waitUntil } from "./cluster.js";
import { expectTexts, launchBrowser, openPage } from "./storefront.js";

const PARTS = [
  { id: "A", name: "brake pad", brand: "Altavo", price: 100 },
  { id: "B", name: "brake rotor", brand: "Brenner", price: 50 },
  { id: "C", name: "oil filter", brand: "Altavo", price: 80 },
  { id: "D", name: "spark plug", brand: "Corvex", price: 60 },
];
const ROWS = [
  { id: 1, list: "north", documentId: "A", price: 30 },
  { id: 2, list: "north", brand: "Altavo", factor: 0.5 },
  { id: 3, list: "south", brand: "Corvex", factor: 0.25 },
  { id: 4, list: "south", factor: 0.9 },
];

let cluster, browser, signingKey;

before(async () => {
  cluster = await Cluster.create();
  await cluster.start();
  await cluster.runTask("PATCH", "/indexes/parts/settings", {
    filterableAttributes: ["brand", "price"],
    sortableAttributes: ["price"],
    priceListIndex: "prices",
  });
  await cluster.runTask("POST", "/indexes/parts/documents", PARTS);
  await cluster.runTask("PATCH", "/indexes/prices/settings", {
    priceListFormat: { attribute: "price", groupAttributes: ["brand"] },
  });
  await cluster.runTask("POST", "/indexes/prices/documents?primaryKey=id", ROWS);
  signingKey = await cluster.createKey(["search"]);
  browser = await launchBrowser();
});

after(async () => {
  await browser?.close();
  cluster.destroy();
});

/** Runs in the page. Nothing in it refers to price lists. */
async function startSearch([url, token]) {
  const { instantsearch } = globalThis;
  const { instantMeiliSearch } =
    await import("/node_modules/@meilisearch/instant-meilisearch/dist/index.js");
  const { searchClient } = instantMeiliSearch(url, token);
  const search = instantsearch({ indexName: "parts", searchClient });
  const { hits, rangeInput, refinementList, sortBy } = instantsearch.widgets;
  const items = ["parts", "parts:price:asc", "parts:price:desc"].map((value) => ({
    value,
    label: value,
  }));
  search.addWidgets([
    sortBy({ container: "#sort", items }),
    rangeInput({ container: "#range", attribute: "price" }),
    refinementList({ container: "#brands", attribute: "brand" }),
    hits({ container: "#hits", templates: { item: (hit) => `${hit.id}=${hit.price}` } }),
  ]);
  search.start();
}

async function openShop(list) {
  const page = await openPage(browser, cluster, ["sort", "range", "brands", "hits"]);
  const token = signToken(signingKey, { parts: { priceLists: [list] } });
  await page.evaluate(startSearch, [cluster.url, token]);
  return page;
}

test("sortBy and rangeInput use each shop's own prices", async () => {
  const shops = [
    {
      page: await openShop("north"),
      bounds: ["30", "60"],
      ascending: "A=30 C=40 B=50 D=60",
      refined: "B=50 C=40",
      brands: "Altavo1 Brenner1",
    },
    {
      page: await openShop("south"),
      bounds: ["15", "90"],
      ascending: "D=15 B=45 C=72 A=90",
      refined: "B=45",
      brands: "Brenner1",
    },
  ];
  for (const { page, bounds, ascending } of shops) {
    await page.locator("#sort select").selectOption("parts:price:asc");
    await expectTexts(page, "#hits li", ascending);
    const inputs = await page.locator("#range input").all();
    const placeholders = await Promise.all(inputs.map((it) => it.getAttribute("placeholder")));
    assert.deepEqual(placeholders, bounds);
  }
  for (const { page, refined, brands } of shops) {
    await page.locator("#range input").first().fill("35");
    await page.locator("#range input").last().fill("55");
    await page.locator("#range button").click();
    await page.locator("#sort select").selectOption("parts:price:desc");
    await expectTexts(page, "#hits li", refined);
    await expectTexts(page, "#brands li", brands);
  }
});

test("the console searches with the lists that are entered", async () => {
  const page = await browser.newPage();
  await page.goto(`${cluster.url}/?index=parts&sort=price:asc&filter=price<50`);
  await page.getByLabel("API key").fill(MASTER_KEY);
  const expectHits = (pattern) =>
    waitUntil(async () => assert.match(await page.locator("#hits").innerText(), pattern));
  await page.getByLabel("Price lists").fill("north");
  await expectHits(/^id\s+A\s[^]*price\s+30\s+Open\s+id\s+C\s[^]*price\s+40\s+Open$/);
  await page.getByLabel("Price lists").fill("absent, south");
  await expectHits(/^id\s+D\s[^]*price\s+15\s+Open\s+id\s+B\s[^]*price\s+45\s+Open$/);
});
