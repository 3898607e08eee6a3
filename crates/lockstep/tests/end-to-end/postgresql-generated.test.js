// deploy/follow-postgresql under generated SQL, while PostgreSQL, the script and nodes restart.
// `FOLLOWER_SEED` selects another sequence of statements and faults.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster, waitUntil } from "./cluster.js";
import { Follower, MANUAL_ACTIONS, MANUAL_SQL, Postgresql } from "./postgresql.js";
import { readDocuments, readState, sortById } from "./postgresql.js";

const SEED = process.env.FOLLOWER_SEED ?? "1";
const ROUND_COUNT = 24;
const STEPS_PER_ROUND = 8;
// The ids of `parts_fixed` are negative, and exist after every commit.
const FIXED_ROW_COUNT = 50;
// The ids of `parts_low` are below this, and those of `parts_high` below twice this.
const PARTITION_SIZE = 200;
const LARGE_ROW_COUNT = 21_000;
const MIN_READ_COUNT = ROUND_COUNT * STEPS_PER_ROUND;

const postgresql = new Postgresql();
let cluster, follower;
let drawCount = 0;
// Each statement stores a higher `revision`. A negative price is never committed.
let revision = 0;

function drawInteger(limit) {
  return createHash("sha256").update(`${SEED} ${drawCount++}`).digest().readUInt32BE() % limit;
}

function drawRange() {
  const firstId = drawInteger(2 * PARTITION_SIZE + 50);
  return [firstId, firstId + drawInteger(40)];
}

const drawCondition = () => `id BETWEEN ${drawRange().join(" AND ")}`;

/** Returns a function that yields every item once in each cycle, in a drawn order. */
function createCycle(items) {
  let remaining = [];
  return () => {
    if (!remaining.length) remaining = [...items];
    return remaining.splice(drawInteger(remaining.length), 1)[0];
  };
}

function buildInsertion(table, firstId, lastId) {
  return `INSERT INTO ${table} (id, revision, price, cost) SELECT n, ${revision}, n * n, ${revision}.5
    FROM generate_series(${firstId}, ${lastId}) n WHERE n NOT IN (SELECT id FROM ${table})`;
}

function buildUpdate(assignment, condition) {
  return `UPDATE parts SET ${assignment}, revision = ${revision} WHERE ${condition}`;
}

/** The new partition has another column order than its table. */
function buildAttachment() {
  return `SELECT format('CREATE TABLE parts_high (%s)', string_agg(format('%I %s %s', attname,
        format_type(atttypid, atttypmod), CASE WHEN attnotnull THEN 'NOT NULL' END), ', ' ORDER BY attnum DESC))
      FROM pg_attribute WHERE attrelid = 'parts'::regclass AND attnum > 0 AND NOT attisdropped \\gexec
    ALTER TABLE parts_high REPLICA IDENTITY FULL;
    ${buildInsertion("parts_high", PARTITION_SIZE + drawInteger(100), 2 * PARTITION_SIZE - 1)};
    ALTER TABLE parts ATTACH PARTITION parts_high FOR VALUES FROM (${PARTITION_SIZE}) TO (${2 * PARTITION_SIZE})`;
}

const drawRowChange = createCycle([
  () => buildInsertion("parts", ...drawRange()),
  () => buildInsertion("parts", ...drawRange()),
  () => `DELETE FROM parts WHERE ${drawCondition()}`,
  () => buildUpdate("price = price + 1", `abs(id) % 7 = ${drawInteger(7)}`),
  () => `${buildUpdate("price = -1", drawCondition())}; ${buildUpdate("price = 1", "price < 0")}`,
  () => buildUpdate("id = id + 1", `id >= ${drawRange()[0]} AND id < 1000`),
  () => {
    const [firstId, lastId] = drawRange();
    return buildUpdate(`id = ${firstId + lastId} - id`, `id BETWEEN ${firstId} AND ${lastId}`);
  },
  () => `SAVEPOINT first; ${buildUpdate("price = -1", drawCondition())}; ROLLBACK TO first`,
  () =>
    buildUpdate(
      "manual = (SELECT string_agg(md5(n::text), ' ') FROM generate_series(1, 200) n)",
      `id = ${drawRange()[0]}`,
    ),
]);

const drawMajorChange = createCycle([
  () => `TRUNCATE parts_low; ${buildInsertion("parts", ...drawRange())}`,
  () => `TRUNCATE parts; ${buildInsertion("parts", -FIXED_ROW_COUNT, 300)}`,
  () => `DROP TABLE parts_high; ${buildAttachment()}`,
  () => `ALTER TABLE parts ADD COLUMN "Column ${revision}" int DEFAULT ${revision}`,
  () => `ALTER TABLE parts DROP COLUMN manual; ALTER TABLE parts ADD COLUMN manual text`,
  () => `ALTER TABLE parts ALTER revision TYPE int USING ${revision}`,
  () => `ALTER PUBLICATION parts SET (publish_via_partition_root = ${drawInteger(2) === 0})`,
]);

async function restartPostgresql(signal) {
  await postgresql.stop(signal);
  await postgresql.start();
}

async function restartNode(isLeader) {
  const { leader } = await cluster.waitUntilFresh();
  const node = cluster.nodes.find(({ name }) => (name === leader) === isLeader);
  await cluster.stopNode(node, "SIGKILL");
  cluster.startNode(node);
}

const drawFault = createCycle([
  () => follower.process.kill("SIGKILL"),
  () => follower.process.kill("SIGKILL"),
  () => restartPostgresql("SIGINT"),
  () => restartPostgresql("SIGQUIT"),
  () => restartNode(true),
  () => restartNode(false),
]);

function runTransaction(buildStatement, setting = "on") {
  revision++;
  return postgresql.runSql(`SET synchronous_commit = ${setting};
    BEGIN; ${buildStatement()}; COMMIT`);
}

/** Repeats a read only after 503, or if a killed node has cut off the body of its response. */
async function readStateAfter(minTaskUid) {
  const result = await waitUntil(() =>
    readState(cluster.url, "parts", minTaskUid).catch((error) => {
      if (error.status === 503 || error.message === "terminated") throw error;
      return error;
    }),
  );
  if (result instanceof Error) throw result;
  return result;
}

/** Reads until `signal` is aborted, checks each result against the earlier ones, and counts them. */
async function checkReads(signal) {
  const minRevisions = new Map();
  let [previousDocuments, previousTaskUid, readCount] = [[], 0, 0];
  while (!signal.aborted) {
    await sleep(10);
    const { documents, taskUid } = await readStateAfter(previousTaskUid);
    assert.ok(taskUid >= previousTaskUid, `read task ${taskUid} after ${previousTaskUid}`);
    previousTaskUid = taskUid;
    assert.equal(documents.filter(({ id }) => id < 0).length, FIXED_ROW_COUNT);
    for (const { id, revision } of previousDocuments) minRevisions.set(id, revision + 1);
    const previousRevisions = new Map(previousDocuments.map(({ id, revision }) => [id, revision]));
    for (const { id, revision, price } of documents) {
      const minRevision = previousRevisions.get(id) ?? minRevisions.get(id) ?? 0;
      assert.ok(revision >= minRevision, `id ${id} has ${revision}, expected ${minRevision}`);
      assert.ok(price >= 0, `id ${id} has a price that was never committed`);
    }
    previousDocuments = documents;
    readCount++;
  }
  return readCount;
}

/** Once the slot has passed every commit, the first fresh read must equal the table. */
async function checkEqualCopy() {
  await postgresql.waitForSlot("parts");
  const documents = await waitUntil(() => readDocuments(cluster.url, "parts"));
  assert.deepEqual(documents, sortById(await postgresql.readRows("parts")));
}

/** Two rounds of three have no reload, which would repair an earlier fault. */
async function runRound(round) {
  const [faultStep, majorStep] = [drawInteger(STEPS_PER_ROUND), drawInteger(STEPS_PER_ROUND)];
  for (let step = 0; step < STEPS_PER_ROUND; step++) {
    await runTransaction(drawRowChange(), drawInteger(4) ? "on" : "off");
    if (step === majorStep && round % 3 === 0) await runTransaction(drawMajorChange());
    if (step === faultStep && round % 8 === 4) {
      await runTransaction(
        () => `${buildInsertion("parts", 1000, 1000 + LARGE_ROW_COUNT)};
          ${buildUpdate("price = -1", "id >= 0")}; ${buildUpdate("price = 2", "id >= 0")};
          DELETE FROM parts WHERE id >= 1000 AND id % 20 > 0`,
      );
    }
    await sleep(drawInteger(40));
    if (step === faultStep) await drawFault()();
  }
  await checkEqualCopy();
}

before(async () => {
  cluster = await Cluster.create();
  await Promise.all([cluster.start(), postgresql.start()]);
});

after(async () => {
  await follower?.stop();
  cluster.destroy();
  await postgresql.destroy();
});

test("no read shows an older row, and the index ends equal to the table", async (context) => {
  await postgresql.runSql(`
    CREATE TABLE parts (id int PRIMARY KEY DEFERRABLE, revision int, price numeric, cost numeric,
      manual text) PARTITION BY RANGE (id);
    CREATE TABLE parts_fixed PARTITION OF parts FOR VALUES FROM (MINVALUE) TO (0);
    CREATE TABLE parts_low PARTITION OF parts FOR VALUES FROM (0) TO (${PARTITION_SIZE});
    CREATE TABLE parts_other PARTITION OF parts DEFAULT;
    ALTER TABLE parts_fixed REPLICA IDENTITY FULL;
    ALTER TABLE parts_low REPLICA IDENTITY FULL;
    ALTER TABLE parts_other REPLICA IDENTITY FULL;
    ${buildAttachment()};
    ${buildInsertion("parts", -FIXED_ROW_COUNT, 300)};
    ${MANUAL_SQL}
    CREATE ROLE follower LOGIN REPLICATION;
    GRANT SELECT ON parts TO follower`);
  const { key } = await cluster.createKey(MANUAL_ACTIONS);
  follower = new Follower(postgresql, cluster.url, key, "parts", ["--database=user=follower"]);
  await checkEqualCopy();

  const controller = new AbortController();
  async function runRounds() {
    for (let round = 0; round < ROUND_COUNT && !controller.signal.aborted; round++) {
      await runRound(round);
    }
  }
  const jobs = [checkReads(controller.signal), runRounds()];
  const results = await Promise.allSettled(
    jobs.map((job) => job.finally(() => controller.abort())),
  );
  for (const { reason } of results.filter(({ status }) => status === "rejected")) {
    context.diagnostic(follower.log);
    throw reason;
  }
  assert.ok(results[0].value >= MIN_READ_COUNT, `only ${results[0].value} reads`);
  const reloadCount = follower.log.match(/loaded the index/g).length;
  context.diagnostic(`seed ${SEED}: ${results[0].value} reads, ${reloadCount} loads`);
});
