// Drives the console of a five-node cluster in Chromium. `LOCKSTEP_BINARY` selects the binary, and
// `SCREENSHOT_DIRECTORY` saves a screenshot of each view.

import assert from "node:assert/strict";
import { execFileSync, execSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { chromium } from "playwright-core";

const BINARY = process.env.LOCKSTEP_BINARY ?? "target/debug/lockstep";
const MASTER_KEY = "console-test-master-key";
const MARKUP = "<img src=x onerror=document.title=1>";
const env = { ...process.env, LOCKSTEP_MASTER_KEY: MASTER_KEY };

async function allocateAddresses(count) {
  const servers = Array.from({ length: count }, () => createServer().listen(0, "127.0.0.1"));
  await Promise.all(servers.map((server) => once(server, "listening")));
  const addresses = servers.map((server) => `127.0.0.1:${server.address().port}`);
  await Promise.all(servers.map((server) => once(server.close(), "close")));
  return addresses;
}

test(
  "console searches, lists tasks and follows a leader failure",
  { timeout: 180_000 },
  async (context) => {
    const directory = mkdtempSync(join(tmpdir(), "lockstep-console-"));
    const addresses = await allocateAddresses(10);
    const names = ["n1", "n2", "n3", "n4", "n5"];
    const peers = names.map((name, node) => `${name}=${addresses[5 + node]}`).join(",");
    const startNode = (node) =>
      spawn(
        BINARY,
        [
          "serve",
          `--name=${names[node]}`,
          `--data-dir=${join(directory, names[node])}`,
          `--http-addr=${addresses[node]}`,
          `--peer-addr=${addresses[5 + node]}`,
          `--peers=${peers}`,
        ],
        { env, stdio: "ignore" },
      );
    const nodes = names.map((_, node) => startNode(node));
    context.after(() => {
      for (const node of nodes) node.kill("SIGKILL");
      rmSync(directory, { recursive: true, maxRetries: 10 });
    });
    const urls = names.map((_, node) => `http://${addresses[node]}`);
    const runCommand = (...command) =>
      execFileSync(BINARY, [...command, `--url=${urls}`], { env, encoding: "utf8" });

    const file = join(directory, "parts.csv");
    writeFileSync(
      file,
      `id,name,brand\n1,brake pad ${MARKUP},Acme\n2,brake rotor,O'Neil\n3,oil filter,Acme\n`,
    );
    assert.match(runCommand("import", file, "--index=parts"), /Imported 3 documents/);
    const response = await fetch(`${urls[0]}/indexes/parts/settings`, {
      method: "PATCH",
      headers: { authorization: `Bearer ${MASTER_KEY}`, "content-type": "application/json" },
      body: JSON.stringify({ filterableAttributes: ["brand"] }),
    });
    assert.equal(response.status, 202);
    assert.match(runCommand("import", file, "--index=parts", "--update"), /as task 2/);
    assert.match(runCommand("cluster", "verify"), /Every node matches/);
    const leader = names.indexOf(JSON.parse(runCommand("cluster", "status", "--json")).leader);

    const browser = await chromium.launch({
      executablePath: execSync("command -v chromium", { encoding: "utf8" }).trim(),
    });
    context.after(() => browser.close());
    const page = await browser.newPage();
    const scriptErrors = [];
    page.on("pageerror", (error) => scriptErrors.push(error));
    const saveScreenshot = (name) =>
      process.env.SCREENSHOT_DIRECTORY &&
      page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`) });
    await page.goto(urls[(leader + 1) % 5]);
    await page.getByText("Enter an API key").waitFor();
    await page.getByLabel("API key").fill(MASTER_KEY);
    await page.getByLabel("Query").pressSequentially("brak");
    await page.locator("mark", { hasText: "brak" }).first().waitFor();
    assert.match(
      await page.locator("#search-summary").innerText(),
      /About 2 hits.*every task up to 2/,
    );
    assert.ok((await page.locator("#hits").innerText()).includes(MARKUP));
    assert.equal(await page.locator("img").count(), 0);
    await page.getByLabel("O'Neil").click();
    await page.getByText("About 1 hits").waitFor();
    await saveScreenshot("search");

    for (const [view, summary] of [
      ["Tasks", "3 tasks"],
      ["Batches", /\d batches/],
    ]) {
      await page.getByRole("link", { name: view }).click();
      await page.getByText(summary).waitFor();
      assert.match(await page.locator("#history").innerText(), /settingsUpdate/);
      await saveScreenshot(view.toLowerCase());
    }

    await page.getByRole("link", { name: "Cluster" }).click();
    await page.getByText("5 of 5 nodes fresh").waitFor();
    nodes[leader].kill("SIGKILL");
    await page
      .getByText(new RegExp(`4 of 5 nodes fresh Leader (?!${names[leader]})n\\d`))
      .waitFor();
    assert.match(runCommand("cluster", "status"), new RegExp(`${names[leader]} .* unreachable`));
    assert.match(runCommand("import", file, "--index=parts"), /as task 3/);
    await saveScreenshot("cluster");
    nodes[leader] = startNode(leader);
    await page.getByText("5 of 5 nodes fresh").waitFor();
    assert.deepEqual(scriptErrors, []);
  },
);
