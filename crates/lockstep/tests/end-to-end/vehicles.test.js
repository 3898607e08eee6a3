// Selects a year, a make and a model with InstantSearch's own widgets in Chromium.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Cluster, waitUntil } from "./cluster.js";
import { expectTexts, launchBrowser, openPage } from "./storefront.js";

const MODELS = {
  BMW: ["X3", "X5"],
  Chevrolet: ["Cruze", "Spark"],
  Ford: ["Edge", "F-150", "Focus"],
  Honda: ["Accord", "Civic", "Fit"],
};
const VEHICLES = Object.entries(MODELS).flatMap(([make, models]) =>
  models.map((model) => ({ make, model })),
);
// Each part fits three vehicles in different years, so dotted conditions alone would mix them.
const PARTS = Array.from({ length: 120 }, (_, id) => ({
  id,
  name: ["Water pump", "Spark plug", "Door edge guard"][id % 3],
  fits: [1, 3, 7].map((step, index) => {
    const yearFrom = 2004 + ((id * 7 + index * 5) % 13);
    return {
      ...VEHICLES[(id * step + index * 3) % VEHICLES.length],
      yearFrom,
      yearTo: yearFrom + 2,
    };
  }),
}));

let cluster, browser, key;

before(async () => {
  cluster = await Cluster.create();
  await cluster.start();
  await cluster.runTask("PATCH", "/indexes/parts/settings", {
    filterableAttributes: ["fits"],
    elementAttributes: {
      fits: { queryFields: ["make", "model"], ranges: { year: ["yearFrom", "yearTo"] } },
    },
  });
  await cluster.runTask("POST", "/indexes/parts/documents", PARTS);
  key = await cluster.createKey(["search"]);
  browser = await launchBrowser();
});

after(async () => {
  await browser?.close();
  cluster.destroy();
});

/** Runs in the page. Nothing in it refers to elements. */
async function startSearch([url, apiKey]) {
  const { instantsearch } = globalThis;
  const { instantMeiliSearch } =
    await import("/node_modules/@meilisearch/instant-meilisearch/dist/index.js");
  const { searchClient } = instantMeiliSearch(url, apiKey);
  const search = instantsearch({ indexName: "parts", searchClient });
  const { configure, hits, menu, menuSelect, refinementList, searchBox } = instantsearch.widgets;
  const sortBy = ["name:asc"];
  search.addWidgets([
    configure({ hitsPerPage: 200 }),
    searchBox({ container: "#query" }),
    menuSelect({ container: "#year", attribute: "fits.year", limit: 50 }),
    menu({ container: "#make", attribute: "fits.make", sortBy }),
    refinementList({ container: "#model", attribute: "fits.model", sortBy }),
    hits({ container: "#hits", templates: { item: (hit) => `${hit.id}` } }),
  ]);
  search.start();
}

async function openStorefront() {
  const page = await openPage(browser, cluster, ["query", "year", "make", "model", "hits"]);
  await page.evaluate(startSearch, [cluster.url, key.key]);
  return page;
}

const listFitting = ({ year, make, models }, parts = PARTS) =>
  parts.filter((part) =>
    part.fits.some(
      (fit) =>
        fit.yearFrom <= year &&
        year <= fit.yearTo &&
        (!make || fit.make === make) &&
        (!models || models.includes(fit.model)),
    ),
  );

function expectHits(page, parts) {
  assert.ok(parts.length > 0);
  return expectTexts(page, "#hits li", parts.map((part) => part.id).join(" "));
}

/** Formats the entries of a widget, given the vehicle that each of `names` selects. */
const formatEntries = (names, createVehicle) =>
  names
    .map((name) => [name, listFitting(createVehicle(name)).length])
    .filter(([, count]) => count > 0)
    .map((entry) => entry.join(""))
    .join(" ");

test("the widgets select a year, a make and a model, and every hit fits", async () => {
  const page = await openStorefront();
  const years = Array.from({ length: 15 }, (_, index) => 2004 + index);
  await waitUntil(async () => {
    const options = await page.locator("#year option").allInnerTexts();
    const expected = years.map((year) => `${year} (${listFitting({ year }).length})`);
    assert.deepEqual(options.slice(1), expected);
  });

  const year = 2015;
  await page.locator("#year select").selectOption(`${year}`);
  await expectHits(page, listFitting({ year }));
  const makes = formatEntries(Object.keys(MODELS), (make) => ({ year, make }));
  await expectTexts(page, "#make li", makes);

  const make = "Honda";
  await page.locator("#make a", { hasText: make }).click();
  await expectHits(page, listFitting({ year, make }));
  const models = formatEntries(MODELS[make], (model) => ({ year, make, models: [model] }));
  await expectTexts(page, "#model li", models);

  await page.locator("#model label", { hasText: "Civic" }).click();
  await expectHits(page, listFitting({ year, make, models: ["Civic"] }));
  await page.locator("#model label", { hasText: "Fit" }).click();
  await expectHits(page, listFitting({ year, make, models: ["Civic", "Fit"] }));
  await expectTexts(page, "#model li", models);
});

test("the search box finds the parts of a vehicle", async () => {
  const page = await openStorefront();
  const plugs = PARTS.filter((part) => part.name === "Spark plug");
  await page.locator("#query input").fill("2012 focus spark plug");
  await expectHits(page, listFitting({ year: 2012, models: ["Focus"] }, plugs));
  await page.locator("#query input").fill("2012 chevrolet spark");
  await expectHits(page, listFitting({ year: 2012, make: "Chevrolet", models: ["Spark"] }));
});
