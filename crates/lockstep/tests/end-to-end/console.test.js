// Drives the console in Chromium: at desktop size on one node, and at phone size through HAProxy.
// `SCREENSHOT_DIRECTORY` saves a screenshot of each view.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { chromium } from "playwright-core";

import { Cluster, MASTER_KEY, callApi, waitUntil } from "./cluster.js";

const MARKUP = "<img src=x onerror=document.title=1>";
const LONG_TEXT = "x".repeat(300);
const VEHICLES = [
  { make: "Honda", model: "Civic", yearFrom: 2010, yearTo: 2011 },
  { make: "Honda", model: "Civic", yearFrom: 2015, yearTo: 2015 },
  { make: "Ford", model: "Focus", yearFrom: 2012, yearTo: 2020 },
];

/** The two largest brands come after 150 others in the alphabet. */
function generatePart(id) {
  const brand = id < 150 ? `Brand ${id}` : id < 1000 ? "Zenith" : `Z"O'Neil`;
  const fits = id % 2 ? [VEHICLES[0], VEHICLES[2]] : [VEHICLES[1]];
  return { id, name: id ? "brake pad" : `oil filter ${MARKUP}`, brand, price: id, fits };
}

let cluster, browser, failedTask;

before(async () => {
  cluster = await Cluster.create();
  await cluster.start();
  const settings = {
    filterableAttributes: ["brand", "price", "fits"],
    sortableAttributes: ["price"],
  };
  await cluster.runTask("PATCH", "/indexes/parts/settings", settings);
  const parts = Array.from({ length: 1500 }, (_, id) => generatePart(id));
  await cluster.runTask("POST", "/indexes/parts/documents", parts);
  const wideDocument = { id: 1, [LONG_TEXT]: LONG_TEXT };
  await cluster.runTask("PATCH", "/indexes/wide/settings", { filterableAttributes: [LONG_TEXT] });
  await cluster.runTask("POST", "/indexes/wide/documents", [wideDocument]);
  failedTask = await cluster.runTask("POST", "/indexes/wide/documents/delete", {
    filter: `y${LONG_TEXT} = 1`,
  });
  const attributes = Array.from({ length: 14 }, (_, number) => `size${number + 10}`);
  await cluster.runTask("PATCH", "/indexes/rich/settings", {
    filterableAttributes: ["line", "fits", ...attributes],
  });
  const richPart = {
    ...Object.fromEntries(attributes.map((name) => [name, "large"])),
    text: `${"before ".repeat(200)}gasket ${"after ".repeat(200)}ending`,
    references: Array.from({ length: 30 }, (_, number) =>
      number === 20 ? "gasket" : `item${number}`,
    ),
    fits: Array.from({ length: 230 }, (_, number) => ({ ...VEHICLES[0], model: `Type ${number}` })),
  };
  const lines = ["911", ..."ABCDEFGHIJ"].map((line, index) => ({ id: index + 1, line }));
  await cluster.runTask("POST", "/indexes/rich/documents", [{ id: 0, ...richPart }, ...lines]);
  await cluster.runTask("PATCH", "/indexes/rows/settings", {
    priceListFormat: { attribute: "price" },
  });
  await cluster.runTask("POST", "/indexes/rows/documents", [{ id: 1, list: "north", factor: 0.5 }]);
  await cluster.runTask("PATCH", "/indexes/shop/settings", { priceListIndex: "rows" });
  await fetch(`${cluster.url}/indexes/shop/documents`, {
    method: "POST",
    headers: { authorization: `Bearer ${MASTER_KEY}`, "content-type": "application/json" },
    body: '[{"id": 9007199254740992, "price": 10}, {"id": 9007199254740993, "price": 30}]',
  });
  browser = await chromium.launch({
    executablePath: execSync("command -v chromium", { encoding: "utf8" }).trim(),
  });
});

after(async () => {
  await browser?.close();
  cluster.destroy();
});

const expectText = (page, selector, pattern) =>
  waitUntil(async () => assert.match(await page.locator(selector).innerText(), pattern));

async function expectNoOutput(page, errorPattern) {
  await expectText(page, "#error", errorPattern);
  assert.equal((await page.locator("[data-output]").allTextContents()).join(""), "");
}

/** Checks that neither the page nor a card scrolls sideways. */
async function expectFit(page, screenshotName) {
  const overflowing = await page.evaluate(() =>
    [document.documentElement, ...document.querySelectorAll(".card")]
      .filter((element) => element.scrollWidth > element.clientWidth)
      .map((element) => element.textContent.slice(0, 40)),
  );
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory)
    await page.screenshot({
      path: join(directory, `${screenshotName}-${page.viewportSize().width}.png`),
    });
  assert.deepEqual(overflowing, []);
}

/** Returns the WCAG contrast ratio of each legend's text against its card. */
const measureLegendContrast = (page) =>
  page.locator(".legend").evaluateAll((legends) => {
    const computeLuminance = (color) => {
      const [red, green, blue] = color.match(/\d+/g).map((value) => (value / 255) ** 2.2);
      return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
    };
    return legends.map((legend) => {
      const background = getComputedStyle(legend.closest(".card")).backgroundColor;
      const ratio = computeLuminance(getComputedStyle(legend).color) / computeLuminance(background);
      return Math.max(ratio, 1 / ratio);
    });
  });

for (const [name, viewport, usesProxy] of [
  ["on a desktop, from a node", { width: 1280, height: 800 }, false],
  ["on a phone, through HAProxy", { width: 375, height: 700 }, true],
]) {
  describe(name, () => {
    async function openConsole(context, target = "", key = MASTER_KEY, url = undefined) {
      const page = await browser.newPage({ viewport });
      const scriptErrors = [];
      page.on("pageerror", (error) => scriptErrors.push(error));
      context.after(() => page.close().then(() => assert.deepEqual(scriptErrors, [])));
      await page.goto(`${url ?? (usesProxy ? cluster.url : cluster.nodes[0].url)}/${target}`);
      await expectNoOutput(page, /Enter an API key/);
      await page.getByLabel("API key").fill(key);
      return page;
    }

    test("search has true totals, pages, readable hits and a lasting URL", async (context) => {
      const page = await openConsole(context);
      await expectText(page, "#summary", /fresh 1,500 hits/);
      await expectText(page, "#hits", /make\s+Honda\s+model\s+Civic/);
      assert.ok((await page.locator("#hits").innerText()).includes(MARKUP));
      assert.equal(await page.locator("img").count(), 0);
      await page.getByLabel("Query").pressSequentially("brak");
      await expectText(page, "#summary", /At least 1,000 hits/);
      await page.getByLabel("Sort order").selectOption("price:desc");
      await expectText(page, "#hits", /^id\s+1499\s/);
      await page.locator("mark", { hasText: "brak" }).first().waitFor();
      await expectFit(page, "search");
      await page.getByRole("button", { name: "Next" }).click();
      await expectText(page, "#hits", /^id\s+1479\s/);

      await page.getByRole("link", { name: "Settings" }).click();
      await expectText(page, "#content", /sortableAttributes\s+price/);
      await expectFit(page, "settings");
      await page.getByRole("link", { name: "Search", exact: true }).click();
      await page.reload();
      await expectText(page, "#hits", /^id\s+1479\s/);
      assert.equal(await page.getByLabel("Query").inputValue(), "brak");
      assert.ok(!page.url().includes(MASTER_KEY));
    });

    test("a changed price appears without any input", async (context) => {
      const page = await openConsole(context, "?q=oil");
      await expectText(page, "#hits", /price\s+0\s/);
      for (const price of [0.25, 0]) {
        await cluster.runTask("PUT", "/indexes/parts/documents", [{ id: 0, price }]);
        await expectText(page, "#hits", new RegExp(`price\\s+${price}\\s`));
      }
    });

    test("facets show the largest values, combine choices and can be searched", async (context) => {
      const page = await openConsole(context);
      await expectText(page, "#facets", /brand\s+Zenith\s+850\s+Z"O'Neil\s+500/);
      await page.getByLabel("Zenith").check();
      await expectText(page, "#summary", / 850 hits/);
      await page.getByLabel(`Z"O'Neil`).check();
      await expectText(page, "#summary", / 1,350 hits/);
      await page.getByLabel("Find a value of brand").pressSequentially("brand 149");
      await page.getByLabel("Brand 149").waitFor();
      await page.getByLabel("Query").fill("oil");
      await expectText(page, "#summary", / 0 hits/);
      assert.ok(await page.getByLabel("Zenith").isChecked());
      await page.getByRole("button", { name: "Clear filters" }).click();
      await expectText(page, "#summary", / 1 hit /);
    });

    test("the vehicle selector offers only real combinations", async (context) => {
      const page = await openConsole(context);
      await page.getByLabel("Make").selectOption("Honda");
      await expectText(page, "[name=model]", /^Any model\s+Civic$/);
      await page.getByLabel("Model").selectOption("Civic");
      await expectText(page, "[name=year]", /^Any year\s+2015\s+2011\s+2010$/);
      await page.getByLabel("Year").selectOption("2015");
      await expectText(page, "#summary", / 750 hits/);
    });

    test("a search-only key searches, and other keys leave no data behind", async (context) => {
      const { key } = await cluster.createKey(["search"]);
      const page = await openConsole(context, "", key);
      await expectNoOutput(page, /Enter the name of one/);
      await page.getByLabel("Index name").fill("parts");
      await expectText(page, "#summary", /At least 1,000 hits/);
      await expectText(page, "#facets", /Zenith/);
      await page.getByLabel("Index name").fill("absent");
      await expectNoOutput(page, /`absent` not found/);
      await page.getByLabel("Index name").fill("parts");
      await expectText(page, "#summary", /hits/);
      await page.getByLabel("API key").fill("ключ");
      await expectNoOutput(page, /API key is invalid/);
      await page.getByLabel("API key").fill("");
      await expectNoOutput(page, /Enter an API key/);
    });

    test("a wrong key is called invalid", async (context) => {
      const page = await openConsole(context, "", "wrong");
      await expectNoOutput(page, /API key is invalid/);
    });

    test("one number leaves a text facet its choices, and no facet or model is hidden", async (context) => {
      const page = await openConsole(context, "?index=rich");
      await page.getByLabel("911").check();
      await expectText(page, "#summary", / 1 hit /);
      await page.getByRole("button", { name: "Clear filters" }).click();
      await page.getByRole("button", { name: "Show 3 more facets" }).click();
      await expectText(page, "#facets", /size23/);
      await page.getByLabel("Make").selectOption("Honda");
      await waitUntil(async () =>
        assert.equal(await page.locator("[name=model] option").count(), 231),
      );
    });

    test("a hit shows its matches, and opens whole", async (context) => {
      const page = await openConsole(context, "?index=rich&q=gasket");
      await expectText(
        page,
        "#hits",
        /….*before gasket after.*…\s+references\s*gasket.*and 24 more/s,
      );
      assert.doesNotMatch(await page.locator("#hits").innerText(), /ending|item29/);
      const offsets = await page
        .locator(".records dt")
        .evaluateAll((labels) =>
          labels.map(
            (label) =>
              label.nextSibling.getBoundingClientRect().top - label.getBoundingClientRect().top,
          ),
        );
      assert.deepEqual(new Set(offsets), new Set([0]));
      await page.getByRole("button", { name: "Open" }).click();
      await expectText(page, "#hits", /ending.*item29.*Type 229/s);
      await expectFit(page, "document");
      await page.getByRole("button", { name: "All hits" }).click();
      await expectText(page, "#hits", /and 24 more/);
    });

    test("a range filters, and an unfinished filter keeps the hits", async (context) => {
      const page = await openConsole(context);
      await page.getByLabel("Minimum price").pressSequentially("99.5");
      await page.getByLabel("Maximum price").pressSequentially("199");
      await expectText(page, "#summary", / 100 hits/);
      await expectFit(page, "range");
      await page.getByLabel("Filter").fill("price < 150");
      await expectText(page, "#summary", / 50 hits/);
      await page.getByLabel("Filter").fill("price < 150 AND");
      await expectText(page, "#notice", /filtered by `price < 150`/);
      await expectText(page, "#summary", / 50 hits/);
      assert.ok(await page.locator("#error").isHidden());
    });

    test("refreshes are not logged, and a slow link keeps the hits", async (context) => {
      const query = `unknown${usesProxy}`;
      const page = await openConsole(context, `?q=${query}`);
      const waitForRefreshes = async () => {
        for (let count = 0; count < 3; count++) await page.waitForResponse("**/settings");
      };
      await expectText(page, "#summary", / 0 hits/);
      await waitForRefreshes();
      const logs = await Promise.all(
        cluster.nodes.map(({ url }) => callApi(url, MASTER_KEY, "GET", "/search-log")),
      );
      assert.equal(logs.flatMap(({ empty }) => empty).filter(({ q }) => q === query).length, 1);

      await page.getByLabel("Query").fill("");
      await page.getByLabel("Make").selectOption("Honda");
      await page.getByLabel("Model").selectOption("Civic");
      await page.evaluate(() => {
        const banner = document.getElementById("error");
        new MutationObserver(
          () => (document.title = banner.hidden ? document.title : "failed"),
        ).observe(banner, { attributes: true });
      });
      await page.route("**/*", (route) => sleep(600).then(() => route.continue()));
      await waitForRefreshes();
      assert.equal(await page.title(), "Lockstep");
      await page.unrouteAll({ behavior: "ignoreErrors" });
    });

    test("an id above 2^53 opens its own document", async (context) => {
      const page = await openConsole(context, "?index=shop");
      await page.getByRole("button", { name: "Open" }).nth(1).click();
      await expectText(page, "#hits", /^id\s+9007199254740993\s+price\s+30\s+All hits$/);
    });

    test("a price list without rows is named", async (context) => {
      const page = await openConsole(context, "?index=shop&priceLists=nort,north");
      await expectText(page, "#notice", /^The price list `nort` has no rows[^`]*$/);
      await expectText(page, "#hits", /price\s+15/);
    });

    test("a bound has a decimal comma, or is refused", async (context) => {
      const page = await openConsole(context);
      await page.getByLabel("Maximum price").pressSequentially("19,90");
      await expectText(page, "#summary", / 20 hits/);
      await page.getByLabel("Maximum price").fill("1,049");
      await expectText(page, "#facets", /`1,049` is not applied/);
    });

    test("an open document follows its price to another page", async (context) => {
      const page = await openConsole(context, "?sort=price:asc&document=0");
      await expectText(page, "#hits", /oil filter.*price\s+0\s/s);
      for (const price of [500.5, 0]) {
        await cluster.runTask("PUT", "/indexes/parts/documents", [{ id: 0, price }]);
        await expectText(page, "#hits", new RegExp(`oil filter.*price\\s+${price}\\s`, "s"));
      }
    });

    test("the last page says why it is the last", async (context) => {
      const page = await openConsole(context, "?page=50");
      await expectText(page, "#summary", /1,500 hits.*`maxTotalHits` ends the pages at hit 1,000/);
    });

    test("an overdue request keeps the hits, and withdraws their freshness", async (context) => {
      const page = await openConsole(context, "?q=oil");
      await expectText(page, "#summary", /fresh/);
      await page.route("**/*", (route) => sleep(3000).then(() => route.continue()));
      await expectText(page, "#error", /Waiting for/);
      await page.waitForFunction(() => {
        const getText = (id) => document.getElementById(id).textContent;
        return getText("error") && !getText("summary") && getText("hits").includes("oil filter");
      });
      await page.unrouteAll({ behavior: "ignoreErrors" });
    });

    test("a shard shows whether its writes and searches are served", async (context) => {
      const page = await openConsole(context, "#cluster");
      let liveNames = [];
      // The shards are written into a real response. Shard 0 has the voters.
      await page.route("**/cluster", async (route) => {
        const status = await (await route.fetch()).json();
        const shardNames = [
          ["a1", "a2", "a3"],
          ["b1", "b2", "b3"],
          ["c1", "c2", "c3"],
        ];
        const replica = { ...status.members[0].replica, hasLease: true };
        status.shards = shardNames.map((members, id) => ({
          id,
          members,
          isSuspended: false,
          indexUids: [],
          documentBytes: 0,
        }));
        status.members = shardNames.flatMap((names, shard) =>
          names.map((name) => ({
            ...status.members[0],
            name,
            shard,
            role: shard ? "learner" : "follower",
            replica: liveNames.includes(name) ? replica : null,
          })),
        );
        await route.fulfill({ json: status });
      });
      const expectShards = (pattern) =>
        waitUntil(async () => {
          const badges = page.locator("#content table").first().locator(".badge");
          assert.equal((await badges.allTextContents()).join(" "), pattern);
        });
      liveNames = ["a1", "a2", "b1"];
      await expectShards("accepted fresh refused fresh refused refused");
      liveNames = ["a1", "b1", "b2", "c1", "c2", "c3"];
      await expectShards("refused fresh refused fresh refused fresh");
      await page.unrouteAll({ behavior: "ignoreErrors" });
    });

    test("a refused upload is listed beside the tasks", async (context) => {
      await assert.rejects(cluster.call("POST", "/indexes/supplier/documents", "text"));
      const page = await openConsole(context, "#tasks");
      await expectText(
        page,
        "#content",
        /error instead of a task.*POST \/indexes\/supplier\/documents/s,
      );
      await expectFit(page, "refused-writes");
      await page.getByLabel("Status").selectOption("failed");
      await expectText(page, "#summary", / 1 task$/);
      await expectText(page, "#content", /POST \/indexes\/supplier\/documents/);
    });

    test("long names and values fit the screen", async (context) => {
      const page = await openConsole(context, "?index=wide");
      await expectText(page, "#facets", /x{300}/);
      await expectFit(page, "wide");
      await page.getByLabel("Query").fill(`q${LONG_TEXT}${MARKUP}`);
      await expectText(page, "#summary", / 0 hits/);
      await page.getByRole("link", { name: "Search log" }).click();
      await expectText(page, "#content", /qxxx.*<img/);
      await expectFit(page, "search-log");
    });

    test("tasks can be found, read and selected", async (context) => {
      const page = await openConsole(context, "#tasks");
      await page.getByLabel("Index of the task").fill("wide");
      await expectText(page, "#summary", / 3 tasks/);
      await expectFit(page, "tasks");
      await page.getByLabel("Task uid").fill(String(failedTask.uid));
      await expectText(page, "#summary", / 1 task$/);
      await page.locator(".long-text").selectText();
      await expectText(page, "#summary", /paused/);
      assert.equal(await page.evaluate(() => String(getSelection())), failedTask.error.message);
      await page.getByRole("link", { name: "Batches" }).click();
      await expectText(page, "#content", /documentDeletion/);
      await expectFit(page, "batches");
    });

    test("the cluster view follows failures", async (context) => {
      const { leader } = await cluster.waitUntilFresh();
      const [observer, ...others] = cluster.nodes.toSorted(
        (left, right) => Number(left.name === leader) - Number(right.name === leader),
      );
      const page = await openConsole(
        context,
        "#cluster",
        MASTER_KEY,
        usesProxy ? cluster.url : observer.url,
      );
      await expectText(page, "#summary", /writes are accepted 5 of 5 nodes fresh/);
      for (const colorScheme of ["dark", "light"]) {
        await page.emulateMedia({ colorScheme });
        const ratios = await measureLegendContrast(page);
        assert.ok(ratios.length && ratios.every((ratio) => ratio >= 4.5), String(ratios));
      }

      // A node catches up too quickly to be observed, so this state is written into a real response.
      await page.route("**/cluster", async (route) => {
        const status = await (await route.fetch()).json();
        Object.assign(status.members[0].replica, { hasLease: false, stalenessMs: 7_200_000 });
        await route.fulfill({ json: status });
      });
      await expectText(page, "#content table", /catching up[^]*2 h/);
      await page.unrouteAll({ behavior: "wait" });

      await cluster.stopNode(others[3], "SIGKILL");
      await expectText(
        page,
        "#summary",
        new RegExp(`accepted 4 of 5 nodes fresh · leader (?!${leader})n`),
      );
      await expectText(page, "#content table", new RegExp(`${leader}\\s+voter\\s+unreachable`));
      await expectFit(page, "cluster");
      for (const node of others.slice(1, 3)) await cluster.stopNode(node, "SIGKILL");
      await expectText(page, "#summary", /no majority: writes are refused/);
      await expectText(page, "#content table", /stale: no majority/);
      for (const node of [observer, others[0]]) node.process.kill("SIGSTOP");
      await expectNoOutput(page, /Waiting for|status 50\d/);
      for (const node of [observer, others[0]]) await cluster.stopNode(node, "SIGKILL");
      await expectNoOutput(page, usesProxy ? /status 503/ : /does not answer/);
      if (!usesProxy) {
        const link = page.getByRole("link", { name: `Open ${others[0].name}` });
        assert.equal(await link.getAttribute("href"), `${others[0].url}/#cluster`);
      }
      for (const node of cluster.nodes) cluster.startNode(node);
      await expectText(page, "#summary", /writes are accepted 5 of 5 nodes fresh/);
    });
  });
}
