// deploy/follow-postgresql against a real PostgreSQL, with the setup that docs/integration.md shows.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { chownSync, mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Cluster, waitUntil } from "./cluster.js";

const VERSIONS_DIRECTORY = "/usr/lib/postgresql";
const directory = mkdtempSync(join(tmpdir(), "lockstep-postgresql-"));
const env = { ...process.env, PGHOST: directory, PGUSER: "postgres", PGDATABASE: "postgres" };
let cluster, server, follower, isFollowerStopped;

function getProgramPath(name) {
  return join(VERSIONS_DIRECTORY, readdirSync(VERSIONS_DIRECTORY).sort().at(-1), "bin", name);
}

function runSql(input) {
  const options = { env, input, encoding: "utf8", maxBuffer: 1 << 28, stdio: "pipe" };
  return execFileSync(getProgramPath("psql"), ["-qAtX", "-v", "ON_ERROR_STOP=1"], options).trim();
}

/** The server listens only on a socket in `directory`. It refuses to run as root. */
async function startPostgresql() {
  const options = { cwd: directory };
  if (process.getuid() === 0) {
    const readId = (flag) => Number(execFileSync("id", [flag, "postgres"]));
    Object.assign(options, { uid: readId("-u"), gid: readId("-g") });
    chownSync(directory, options.uid, options.gid);
  }
  const initOptions = [
    "--username=postgres",
    "--auth=trust",
    "--no-sync",
    "--no-locale",
    "--encoding=UTF8",
  ];
  execFileSync(getProgramPath("initdb"), [...initOptions, "data"], options);
  const settings = ["--wal_level=logical", "--listen_addresses=", "-k", directory, "-D", "data"];
  server = spawn(getProgramPath("postgres"), settings, { ...options, stdio: "ignore" });
  await waitUntil(() => runSql("SELECT 1"));
}

/** Restarts the script whenever it ends, as a service manager does. */
function startFollower(key) {
  const flags = ["--publication=parts", "--slot=parts", "--index=parts", `--url=${cluster.url}`];
  const options = {
    env: { ...env, LOCKSTEP_API_KEY: key },
    stdio: ["ignore", "ignore", "inherit"],
  };
  follower = spawn("deploy/follow-postgresql", flags, options);
  follower.on("exit", () => isFollowerStopped || startFollower(key));
}

/** Waits until the index equals the table, and the slot has passed its last change. */
function waitForEqualCopy() {
  const expected = JSON.parse(
    runSql("SELECT coalesce(json_agg(parts ORDER BY id), '[]') FROM parts"),
  );
  const lsn = runSql("SELECT pg_current_wal_flush_lsn()");
  return waitUntil(async () => {
    assert.equal(
      runSql(
        `SELECT confirmed_flush_lsn >= '${lsn}' FROM pg_replication_slots WHERE slot_name = 'parts'`,
      ),
      "t",
    );
    const { results } = await cluster.call("GET", "/indexes/parts/documents?limit=100000");
    assert.deepEqual(
      results.sort((left, right) => left.id - right.id),
      expected,
    );
  });
}

function insertParts(firstId, lastId) {
  runSql(`INSERT INTO parts SELECT id, 'Bremsbelag "ü" ' || id, id / 7.0, id % 2 = 0, ARRAY['a,b', NULL],
    '{"size": {"width": 1.5}}', '2025-01-02 03:04:05+02' FROM generate_series(${firstId}, ${lastId}) id`);
}

before(async () => {
  cluster = await Cluster.create();
  await Promise.all([cluster.start(), startPostgresql()]);
});

after(async () => {
  isFollowerStopped = true;
  follower?.kill("SIGKILL");
  cluster.destroy();
  if (server?.kill("SIGINT")) await once(server, "exit");
  rmSync(directory, { recursive: true });
});

test("the index equals the table, although the script and the leader are killed", async () => {
  runSql(`CREATE TABLE parts (id int PRIMARY KEY, name text, price numeric(10, 2), active boolean,
    tags text[], spec jsonb, changed timestamptz, manual text)`);
  runSql(readFileSync("docs/integration.md", "utf8").match(/```sql\n(.*?)```/s)[1]);
  insertParts(1, 500);
  // This value is stored outside its row, so the stream omits it from later updates.
  runSql(
    `UPDATE parts SET manual = (SELECT string_agg(md5(n::text), ' ') FROM generate_series(1, 400) n) WHERE id < 4`,
  );
  const actions = [
    "documents.add",
    "documents.delete",
    "settings.update",
    "indexes.create",
    "tasks.get",
  ];
  startFollower((await cluster.createKey(actions)).key);
  runSql("UPDATE parts SET price = price + 1 WHERE id % 3 = 0");
  await waitForEqualCopy();

  runSql(`UPDATE parts SET price = NULL WHERE id = 1;
    UPDATE parts SET id = -2 WHERE id = 2;
    DELETE FROM parts WHERE id BETWEEN 10 AND 19;
    BEGIN; DELETE FROM parts; ROLLBACK;
    BEGIN; DELETE FROM parts WHERE id = 20; INSERT INTO parts (id) VALUES (20), (11); COMMIT;
    ALTER TABLE parts ADD COLUMN stock int;
    UPDATE parts SET stock = id;`);
  await waitForEqualCopy();

  const oldLsn = runSql("SELECT pg_current_wal_lsn() - '0/0'");
  const { leader } = await cluster.call("GET", "/cluster");
  insertParts(1000, 22_000);
  await cluster.stopNode(
    cluster.nodes.find((node) => node.name === leader),
    "SIGKILL",
  );
  for (let round = 0; round < 3; round++) {
    runSql(
      `UPDATE parts SET stock = ${round} WHERE id % 50 = 0; DELETE FROM parts WHERE id % 40 = ${round}`,
    );
    const readLastTask = () => cluster.call("GET", "/tasks?limit=1");
    const { from } = await waitUntil(readLastTask);
    runSql(`UPDATE parts SET stock = ${round} WHERE id = 3`);
    await waitUntil(async () => assert.ok((await readLastTask()).from > from));
    follower.kill("SIGKILL");
  }
  await waitForEqualCopy();
  // A request of a killed process can arrive at any later time.
  const path = `/indexes/parts/documents?version=${oldLsn}`;
  const task = await cluster.runTask("POST", path, [{ id: 40 }, { id: 50 }]);
  assert.equal(task.details.outdatedDocuments, 2);
  await waitForEqualCopy();

  runSql("TRUNCATE parts");
  insertParts(35, 45);
  await waitForEqualCopy();
});

test("a row whose key is no document id blocks no other change", async (context) => {
  const invalidRows = String.raw`('A#1'), (''), ('a/../b'), ('a\.'), (E'a\n'), (repeat('ü', 256))`;
  runSql(`CREATE TABLE codes (id text PRIMARY KEY);
    ALTER TABLE codes REPLICA IDENTITY FULL;
    CREATE PUBLICATION codes FOR TABLE codes;
    INSERT INTO codes VALUES ('first'), ${invalidRows}`);
  await waitUntil(() => cluster.runTask("POST", "/indexes", { uid: "codes" }));
  const flags = ["--publication=codes", "--slot=codes", "--index=codes", `--url=${cluster.url}`];
  const { key } = await cluster.createKey(["*"]);
  const options = { env: { ...env, LOCKSTEP_API_KEY: key }, stdio: "ignore" };
  const script = spawn("deploy/follow-postgresql", flags, options);
  context.after(() => script.kill("SIGKILL"));
  const waitForIds = (expected) =>
    waitUntil(async () => {
      const { results } = await cluster.call("GET", "/indexes/codes/documents");
      assert.deepEqual(
        results,
        expected.map((id) => ({ id })),
      );
    });
  await waitForIds(["first"]);
  runSql("DELETE FROM codes");
  await waitForIds([]);
  runSql(`INSERT INTO codes VALUES ('a/.b'), ${invalidRows}`);
  await waitForIds(["a/.b"]);
});
