// Runs the shell examples of the manual against one node, which reflects every finished task.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { promisify } from "node:util";

import { callApi, Cluster, MASTER_KEY, waitUntil } from "./cluster.js";

const REFERENCE_PAGES = ["api", "documents", "search", "filters", "search-rules", "vehicles"];
const AUTHORIZATION_HEADER = `Authorization: Bearer ${MASTER_KEY}`;
let cluster, node;

/** Runs a page's `sh` blocks, except the one that starts a cluster. Returns the JSON responses. */
async function runExamples(page, curlArguments = "") {
  const blocks = [...readFileSync(`docs/${page}.md`, "utf8").matchAll(/```sh\n(.*?)```/gs)];
  assert.ok(blocks.length > 0, page);
  const examples = blocks
    .map(([, block]) => block)
    .filter((block) => !block.startsWith("lockstep dev"))
    .join("")
    .replace(/localhost:770\d/g, node.address)
    .replace(/guide-master-key-\d+/, MASTER_KEY);
  // A reader enters an import after the earlier tasks have finished.
  const script = `set -eo pipefail
    curl() { command curl -sS --noproxy '*' --fail -w '\\n' ${curlArguments} "$@"; }
    count_pending_tasks() {
      curl -H '${AUTHORIZATION_HEADER}' '${node.url}/tasks?statuses=enqueued,processing' | jq .total
    }
    lockstep() {
      until [ "$(count_pending_tasks)" = 0 ]; do sleep 0.05; done
      '${node.process.spawnfile}' "$@" >&2
    }
    ${examples}`;
  const env = { ...process.env, LOCKSTEP_URL: node.url };
  const options = { cwd: cluster.directory, env, timeout: 300_000 };
  const { stdout } = await promisify(execFile)("bash", ["-c", script], options);
  return stdout.split("\n").flatMap((line) => (line ? [JSON.parse(line)] : []));
}

async function countTasks(statuses) {
  return (await callApi(node.url, MASTER_KEY, "GET", `/tasks?statuses=${statuses}`)).total;
}

before(async () => {
  cluster = await Cluster.create();
  cluster.nodes.splice(1);
  cluster.nodeArguments = [];
  [node] = cluster.nodes;
  cluster.startNode(node);
  await waitUntil(() => callApi(node.url, MASTER_KEY, "GET", "/health/fresh"));
});

after(() => cluster.destroy());

test("the catalog guide gives the results that it describes", async () => {
  const responses = await runExamples("catalog");
  const [vehicle, models, shop, partial, fetched] = responses.filter(
    (body) => !("taskUid" in body),
  );
  assert.deepEqual(
    vehicle.hits.map(({ id }) => id),
    ["BP-1001"],
  );
  assert.deepEqual(models.facetDistribution["fits.model"], { Accord: 1, Civic: 1 });
  assert.deepEqual(shop.hits, [
    { id: "BR-2001", price: 19.9 },
    { id: "BP-1002", price: 22.43 },
  ]);
  const { matchingWords, maxMatchingWords } = partial.hits[0]._rankingScoreDetails.words;
  assert.deepEqual([matchingWords, maxMatchingWords], [3, 4]);
  assert.deepEqual(fetched.results, [
    { id: "W 712/52", price: 8.25 },
    { id: "BP-1001", price: 36.5 },
    { id: "BP-1002", price: 29.9 },
    { id: "BR-2001", price: 1049 },
  ]);
});

test("the examples of the reference pages succeed on the guide's catalog", async () => {
  for (const page of REFERENCE_PAGES) {
    await runExamples(page, `-H '${AUTHORIZATION_HEADER}'`);
  }
  await waitUntil(async () => assert.equal(await countTasks("enqueued,processing"), 0));
  assert.equal(await countTasks("failed"), 0);
  const exportedLines = readFileSync(join(cluster.directory, "parts.ndjson"), "utf8").trim();
  assert.equal(exportedLines.split("\n").length, 5);
});
