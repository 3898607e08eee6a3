// deploy/follow-postgresql against a real PostgreSQL, with the setup that docs/integration.md shows.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Cluster, waitUntil } from "./cluster.js";
import { Follower, MANUAL_ACTIONS, MANUAL_SQL, Postgresql } from "./postgresql.js";

const postgresql = new Postgresql();
const runSql = (input) => postgresql.runSql(input);
let cluster;

/** Waits until the index equals the table, and the slot has passed its last change. */
async function waitForEqualCopy() {
  const expected = await postgresql.readRows("(SELECT * FROM parts ORDER BY id)");
  await postgresql.waitForSlot("parts");
  return waitUntil(async () => {
    const { results } = await cluster.call("GET", "/indexes/parts/documents?limit=100000");
    assert.deepEqual(
      results.sort((left, right) => left.id - right.id),
      expected,
    );
  });
}

function insertParts(firstId, lastId) {
  return runSql(`INSERT INTO parts SELECT id, 'Bremsbelag "ü" ' || id, id / 7.0, id % 2 = 0, ARRAY['a,b', NULL],
    '{"size": {"width": 1.5}}', '2025-01-02 03:04:05+02' FROM generate_series(${firstId}, ${lastId}) id`);
}

before(async () => {
  cluster = await Cluster.create();
  await Promise.all([cluster.start(), postgresql.start()]);
});

after(async () => {
  cluster.destroy();
  await postgresql.destroy();
});

test("the index equals the table, although the script and the leader are killed", async (context) => {
  await runSql(`CREATE TABLE parts (id int PRIMARY KEY, name text, price numeric(10, 2), active boolean,
    tags text[], spec jsonb, changed timestamptz, manual text)`);
  await runSql(MANUAL_SQL);
  await insertParts(1, 500);
  // This value is stored outside its row, so the stream omits it from later updates.
  await runSql(
    `UPDATE parts SET manual = (SELECT string_agg(md5(n::text), ' ') FROM generate_series(1, 400) n) WHERE id < 4`,
  );
  const { key } = await cluster.createKey(MANUAL_ACTIONS);
  const follower = new Follower(postgresql, cluster.url, key, "parts");
  context.after(() => follower.stop());
  await runSql("UPDATE parts SET price = price + 1 WHERE id % 3 = 0");
  await waitForEqualCopy();

  await runSql(`UPDATE parts SET price = NULL WHERE id = 1;
    UPDATE parts SET id = -2 WHERE id = 2;
    DELETE FROM parts WHERE id BETWEEN 10 AND 19;
    BEGIN; DELETE FROM parts; ROLLBACK;
    BEGIN; DELETE FROM parts WHERE id = 20; INSERT INTO parts (id) VALUES (20), (11); COMMIT;
    ALTER TABLE parts ADD COLUMN stock int;
    UPDATE parts SET stock = id;`);
  await waitForEqualCopy();

  // A write that the running process began now would have at least this version.
  const { results } = await cluster.call("GET", "/tasks?indexUids=parts&limit=1");
  const oldVersion = results[0].customMetadata.split(" ")[1];
  const { leader } = await cluster.call("GET", "/cluster");
  await insertParts(1000, 22_000);
  await cluster.stopNode(
    cluster.nodes.find((node) => node.name === leader),
    "SIGKILL",
  );
  for (let round = 0; round < 3; round++) {
    await runSql(
      `UPDATE parts SET stock = ${round} WHERE id % 50 = 0; DELETE FROM parts WHERE id % 40 = ${round}`,
    );
    const readLastTask = () => cluster.call("GET", "/tasks?limit=1");
    const { from } = await waitUntil(readLastTask);
    await runSql(`UPDATE parts SET stock = ${round} WHERE id = 3`);
    await waitUntil(async () => assert.ok((await readLastTask()).from > from));
    follower.process.kill("SIGKILL");
  }
  await waitForEqualCopy();
  // A request of a killed process can arrive at any later time.
  const path = `/indexes/parts/documents?version=${oldVersion}`;
  // Only the row 51 has no later write, so its outcome shows that the version is a real one.
  const unchangedRows = await postgresql.readRows("(SELECT * FROM parts WHERE id = 51)");
  const task = await cluster.runTask("POST", path, [{ id: 40 }, { id: 50 }, ...unchangedRows]);
  assert.deepEqual([task.details.outdatedDocuments, task.details.receivedDocuments], [2, 3]);
  await waitForEqualCopy();

  await runSql("TRUNCATE parts");
  await insertParts(35, 45);
  await waitForEqualCopy();
});

test("a row whose key is no document id blocks no other change", async (context) => {
  const invalidRows = String.raw`('A#1'), (''), ('a/../b'), ('a\.'), (E'a\n'), (repeat('ü', 256))`;
  await runSql(`CREATE TABLE codes (id text PRIMARY KEY);
    ALTER TABLE codes REPLICA IDENTITY FULL;
    CREATE PUBLICATION codes FOR TABLE codes;
    INSERT INTO codes VALUES ('first'), ${invalidRows}`);
  await waitUntil(() => cluster.runTask("POST", "/indexes", { uid: "codes" }));
  const { key } = await cluster.createKey(["*"]);
  const follower = new Follower(postgresql, cluster.url, key, "codes");
  const firstProcess = follower.process;
  context.after(() => follower.stop());
  const waitForIds = (expected) =>
    waitUntil(async () => {
      const { results } = await cluster.call("GET", "/indexes/codes/documents");
      assert.deepEqual(
        results,
        expected.map((id) => ({ id })),
      );
    });
  await waitForIds(["first"]);
  await runSql("DELETE FROM codes");
  await waitForIds([]);
  await runSql(`INSERT INTO codes VALUES ('a/.b'), ${invalidRows}`);
  await waitForIds(["a/.b"]);
  assert.equal(follower.process, firstProcess);
});
