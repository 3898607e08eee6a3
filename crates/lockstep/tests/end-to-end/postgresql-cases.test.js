// Tables, statements and faults that deploy/follow-postgresql must handle, on one node.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { after, before, test } from "node:test";

import { callApi, Cluster, MASTER_KEY, waitUntil } from "./cluster.js";
import { Follower, MANUAL_ACTIONS, MANUAL_SQL, Postgresql } from "./postgresql.js";
import { readDocuments, sortById } from "./postgresql.js";

const MAX_REQUEST_BYTES = 8 << 20;
const PARTS_SQL = `CREATE TABLE parts (id int PRIMARY KEY, price numeric); ${MANUAL_SQL}
  INSERT INTO parts SELECT n, 10 FROM generate_series(1, 100) n;`;
// Only the requests of a checkpoint have a version of 22 digits.
const CHECKPOINT_PATTERN = /version=\d{22}/;
const DROP_SLOT_SQL = "SELECT pg_drop_replication_slot('parts')";
let cluster, key;

/** A server, and a proxy that passes each write of the follower to `onWrite` first. */
class Fixture {
  postgresql = new Postgresql();
  onWrite = () => {};
  proxy = createServer((request, response) =>
    this.forwardRequest(request, response).catch(() => response.destroy()),
  );

  static async create(context, setupSql) {
    const fixture = new Fixture();
    context.after(async () => {
      await fixture.follower?.stop();
      fixture.proxy.close().closeAllConnections();
      await fixture.postgresql.destroy();
      await cluster.runTask("DELETE", "/indexes/parts");
    });
    await once(fixture.proxy.listen(0, "127.0.0.1"), "listening");
    fixture.url = `http://127.0.0.1:${fixture.proxy.address().port}`;
    await fixture.postgresql.start();
    await fixture.runSql(setupSql);
    return fixture;
  }

  /** Also starts the follower, and waits for the first load. */
  static async createLoaded(context, setupSql) {
    const fixture = await Fixture.create(context, setupSql);
    fixture.startFollower();
    await fixture.checkEqualCopy();
    return fixture;
  }

  async forwardRequest(request, response) {
    const { method, url, headers } = request;
    const body = method === "GET" ? undefined : await buffer(request);
    if (body) await this.onWrite({ method, url, body });
    delete headers.connection;
    const reply = await fetch(cluster.url + url, { method, headers, body });
    response.writeHead(reply.status).end(await reply.text());
  }

  startFollower(...flags) {
    this.follower = new Follower(this.postgresql, this.url, key, "parts", flags);
  }

  async stopFollower() {
    await this.follower.stop();
    const query = "SELECT count(*) FROM pg_replication_slots WHERE active";
    await waitUntil(async () => assert.equal(await this.runSql(query), "0"));
  }

  runSql(input) {
    return this.postgresql.runSql(input);
  }

  /** Once the slot has passed every commit, the index must equal the rows of `source`. */
  async checkEqualCopy(source = "parts") {
    await this.postgresql.waitForSlot("parts").catch(() => assert.fail(this.follower.log));
    const expected = sortById(await this.postgresql.readRows(source));
    assert.deepEqual(await readDocuments(cluster.url, "parts"), expected);
  }

  /** Runs `action`, and checks that the index equals the table before each write meanwhile. */
  async checkEqualThroughout(action) {
    const states = [];
    this.onWrite = async () => states.push(await readDocuments(cluster.url, "parts"));
    await action();
    await this.checkEqualCopy();
    const expected = sortById(await this.postgresql.readRows("parts"));
    for (const state of states) assert.deepEqual(state, expected);
  }

  /** Holds the next write of rows and its retries. Returns the function that releases them. */
  holdNextWrite() {
    let release, releaseWrite;
    this.onWrite = ({ url }) =>
      url.includes("/documents") &&
      !CHECKPOINT_PATTERN.test(url) &&
      (release ??= new Promise((it) => (releaseWrite = it)));
    return waitUntil(() => releaseWrite ?? assert.fail("no write has arrived"));
  }
}

before(async () => {
  cluster = await Cluster.create();
  const [node] = cluster.nodes;
  Object.assign(cluster, { nodes: [node], url: node.url });
  cluster.nodeArguments = [];
  cluster.startNode(node);
  await waitUntil(() => callApi(node.url, MASTER_KEY, "GET", "/health/fresh"));
  ({ key } = await cluster.createKey(MANUAL_ACTIONS));
});

after(() => cluster.destroy());

const PARTITIONED_SQL = `
  CREATE TABLE parts (id int PRIMARY KEY, cost int, price int) PARTITION BY RANGE (id);
  CREATE TABLE north PARTITION OF parts FOR VALUES FROM (0) TO (10);
  ALTER TABLE parts REPLICA IDENTITY FULL; ALTER TABLE north REPLICA IDENTITY FULL;
  INSERT INTO parts VALUES (1, 5, 10), (2, 6, 12);`;
const SOUTH_SQL = `
  CREATE TABLE south (price int, id int NOT NULL, cost int); INSERT INTO south VALUES (14, 11, 7);
  ALTER TABLE south REPLICA IDENTITY FULL;
  ALTER TABLE parts ATTACH PARTITION south FOR VALUES FROM (10) TO (20);`;
const ROOT_PUBLICATION_SQL =
  "CREATE PUBLICATION parts FOR TABLE parts WITH (publish_via_partition_root);";
const ENUM_SQL = `CREATE TYPE state AS ENUM ('stocked', 'sold', 'lost');
  CREATE TABLE parts (id int PRIMARY KEY, state state, history state[]); ${MANUAL_SQL}
  INSERT INTO parts VALUES (1, 'lost'), (2, 'sold'); INSERT INTO parts VALUES (3, NULL, '{sold}');`;

// Each case is the setup, and the changes after each of which the index must equal the table.
const SQL_CASES = {
  "exchanged keys": [
    PARTS_SQL.replace("PRIMARY KEY", "PRIMARY KEY DEFERRABLE"),
    "UPDATE parts SET id = 3 - id, price = id WHERE id < 3; UPDATE parts SET id = id + 1 WHERE id > 50",
  ],
  "a truncated partition": [
    PARTITIONED_SQL + "CREATE PUBLICATION parts FOR TABLE parts",
    SOUTH_SQL + "TRUNCATE south; INSERT INTO parts VALUES (12, 1, 2)",
  ],
  "a truncated partition of a published root": [
    PARTITIONED_SQL + SOUTH_SQL + ROOT_PUBLICATION_SQL,
    "TRUNCATE south",
  ],
  "a partition with another column order": [
    PARTITIONED_SQL + SOUTH_SQL + ROOT_PUBLICATION_SQL,
    "UPDATE south SET price = 15; UPDATE north SET price = 11",
  ],
  "an attached and a detached partition": [
    PARTITIONED_SQL + ROOT_PUBLICATION_SQL,
    SOUTH_SQL,
    "ALTER TABLE parts DETACH PARTITION north",
  ],
  "a new partition with the default replica identity": [
    PARTITIONED_SQL + ROOT_PUBLICATION_SQL,
    "CREATE TABLE east PARTITION OF parts DEFAULT; INSERT INTO parts VALUES (30, 1, 2), (31, 1, 2)",
    "UPDATE parts SET id = 32 WHERE id = 30; UPDATE parts SET price = 3; DELETE FROM parts WHERE id = 31",
  ],
  "a replaced enum type": [
    ENUM_SQL,
    `BEGIN; UPDATE parts SET state = 'sold' WHERE state = 'lost'; ALTER TABLE parts DROP history;
      ALTER TYPE state RENAME TO old_state; CREATE TYPE state AS ENUM ('stocked', 'sold');
      ALTER TABLE parts ALTER state TYPE state USING state::text::state; DROP TYPE old_state; COMMIT;
      DELETE FROM parts WHERE id = 2`,
  ],
  "a renamed enum value": [ENUM_SQL, "ALTER TYPE state RENAME VALUE 'sold' TO 'shipped'"],
  "changes that the stream omits": [
    PARTS_SQL,
    "ALTER TABLE parts ALTER price TYPE numeric USING price * 2",
    "ALTER TABLE parts ADD stock int DEFAULT 5",
    "ALTER TABLE parts RENAME stock TO quantity",
    `BEGIN; ALTER PUBLICATION parts DROP TABLE parts; DELETE FROM parts WHERE id < 5;
      ALTER PUBLICATION parts ADD TABLE parts; COMMIT`,
  ],
  "a table that left the published schema meanwhile": [
    PARTS_SQL.replace("FOR TABLE parts", "FOR TABLES IN SCHEMA public") + "CREATE SCHEMA other",
    `BEGIN; ALTER TABLE parts SET SCHEMA other; DELETE FROM other.parts WHERE id = 1;
      ALTER TABLE other.parts SET SCHEMA public; COMMIT`,
  ],
  "a partition whose replica identity lacked the key meanwhile": [
    `CREATE TABLE parts (number int, id int) PARTITION BY RANGE (number);
      CREATE TABLE north PARTITION OF parts (PRIMARY KEY (number)) DEFAULT;
      ALTER TABLE parts REPLICA IDENTITY FULL; ALTER TABLE north REPLICA IDENTITY FULL;
      INSERT INTO parts VALUES (1, 1), (2, 2); ${ROOT_PUBLICATION_SQL}`,
    `BEGIN; ALTER TABLE north REPLICA IDENTITY DEFAULT; UPDATE parts SET id = 3 WHERE id = 1;
      ALTER TABLE north REPLICA IDENTITY FULL; COMMIT`,
  ],
  "a recreated publication": [
    PARTS_SQL,
    `DROP PUBLICATION parts; DELETE FROM parts WHERE id < 5; ${MANUAL_SQL}`,
  ],
  "a key that no longer has its type": [
    PARTS_SQL.replace("id int", "id text"),
    `BEGIN; INSERT INTO parts VALUES ('A', 1); DELETE FROM parts WHERE id IN ('A', '1');
      ALTER TABLE parts ALTER id TYPE int USING id::int; COMMIT`,
  ],
  "a key that was renamed meanwhile": [
    PARTS_SQL,
    `BEGIN; ALTER TABLE parts RENAME id TO code; DELETE FROM parts WHERE code = 1;
      ALTER TABLE parts RENAME code TO id; COMMIT`,
  ],
  "keys and values with escapes and padding": [
    String.raw`CREATE DOMAIN code AS char(6); CREATE TABLE parts (id code PRIMARY KEY, "a%s'""" json);
      ${MANUAL_SQL} INSERT INTO parts VALUES ('\N', E'[\n\t"\\\\n"]'), ('ü"''{,', '1'), ('NULL', '2')`,
    String.raw`UPDATE parts SET id = id || '\'`,
  ],
  "a column named lsn": [
    `CREATE TABLE parts (id int PRIMARY KEY, lsn text); ${MANUAL_SQL} INSERT INTO parts VALUES (1, 'a')`,
    "INSERT INTO parts VALUES (2, '0/16B3748'), (3, NULL)",
  ],
};

for (const [name, [setupSql, ...changes]] of Object.entries(SQL_CASES)) {
  for (const isStopped of [false, true]) {
    test(`the index follows ${name}${isStopped ? " after a stop" : ""}`, async (context) => {
      const fixture = await Fixture.createLoaded(context, setupSql);
      for (const change of changes) {
        if (isStopped) await fixture.stopFollower();
        await fixture.runSql(change);
        if (isStopped) fixture.follower.start();
        await fixture.checkEqualCopy();
      }
    });
  }
}

test("the load has only the published rows and columns", async (context) => {
  const fixture = await Fixture.create(
    context,
    `CREATE TABLE parts (id int PRIMARY KEY, price int, cost int, gross int GENERATED ALWAYS AS (price * 2) STORED);
    CREATE TABLE history () INHERITS (parts);
    CREATE PUBLICATION parts FOR TABLE ONLY parts (id, price) WHERE (id % 2 = 1);
    INSERT INTO parts VALUES (1, 12, 5), (2, 12, 5); INSERT INTO history VALUES (1, 10, 5), (3, 20, 5)`,
  );
  const source = "(SELECT id, price FROM ONLY parts WHERE id % 2 = 1)";
  fixture.startFollower();
  await fixture.checkEqualCopy(source);
  await fixture.runSql("UPDATE ONLY parts SET id = id + 3");
  await fixture.checkEqualCopy(source);
});

const REFUSED_CASES = {
  "row-level security": "ALTER TABLE parts ENABLE ROW LEVEL SECURITY",
  "a missing privilege": "REVOKE SELECT ON parts FROM follower",
  "a publication without deletions": "ALTER PUBLICATION parts SET (publish = 'insert, update')",
  "a replica identity without the key": `ALTER TABLE parts DROP CONSTRAINT parts_pkey,
    ADD number serial, ADD PRIMARY KEY (number) INCLUDE (id), REPLICA IDENTITY DEFAULT`,
  "a replica identity without the key, under a column list and a row filter": `ALTER TABLE parts
    DROP CONSTRAINT parts_pkey, ADD number serial PRIMARY KEY, REPLICA IDENTITY DEFAULT;
    ALTER PUBLICATION parts SET TABLE parts (id, price, number) WHERE (number > 0)`,
};

for (const [name, change] of Object.entries(REFUSED_CASES)) {
  test(`${name} is refused with the SQL that corrects it`, async (context) => {
    const roleSql = "CREATE ROLE follower LOGIN REPLICATION; GRANT SELECT ON parts TO follower;";
    const fixture = await Fixture.create(context, PARTS_SQL + roleSql + change);
    let writeCount = 0;
    fixture.onWrite = () => writeCount++;
    fixture.startFollower("--database=user=follower");
    await fixture.follower.waitForMessage(/Run: .*;/);
    assert.equal(writeCount, 0);
    assert.equal(await fixture.runSql("SELECT count(*) FROM pg_replication_slots"), "0");
    await fixture.runSql(fixture.follower.log.match(/Run: (.*;)/)[1]);
    await fixture.runSql("UPDATE parts SET price = 11");
    await fixture.checkEqualCopy();
  });
}

test("a slot that cannot be used is refused before any write", async (context) => {
  const fixture = await Fixture.create(
    context,
    `${PARTS_SQL} CREATE ROLE reader LOGIN; GRANT SELECT ON parts TO reader;
    SELECT pg_create_physical_replication_slot('other' || n) FROM generate_series(1, 9) n`,
  );
  let writeCount = 0;
  fixture.onWrite = () => writeCount++;
  for (const [flag, message] of [
    ["--database=user=reader", /replication role|REPLICATION attribute/],
    ["--slot=parts-index", /--slot is 'parts-index'/],
    ["--slot=other1", /physical replication slot|slot "other1"/],
    ["--slot=parts", /two free replication slots/],
  ]) {
    fixture.startFollower(flag);
    await fixture.follower.waitForMessage(message);
    await fixture.follower.stop();
    assert.equal(writeCount, 0, flag);
  }
});

test("a row that a price index refuses blocks no other", async (context) => {
  await cluster.runTask("PATCH", "/indexes/parts/settings", {
    priceListFormat: { attribute: "price" },
  });
  const fixture = await Fixture.createLoaded(
    context,
    `CREATE TABLE parts (id int PRIMARY KEY, list text, "documentId" text, price int); ${MANUAL_SQL}
    INSERT INTO parts VALUES (1, 'north', 'P1', 10)`,
  );
  await fixture.runSql(
    "INSERT INTO parts VALUES (2, 'south', 'P1'); UPDATE parts SET price = 11 WHERE id = 1",
  );
  await fixture.checkEqualCopy("(SELECT * FROM parts WHERE id = 1)");
});

test("a price row moves to another list", async (context) => {
  await cluster.runTask("PATCH", "/indexes/parts/settings", {
    priceListFormat: { attribute: "price" },
  });
  const fixture = await Fixture.createLoaded(
    context,
    `CREATE TABLE parts (id int PRIMARY KEY, list text, "documentId" text, price int); ${MANUAL_SQL}
    INSERT INTO parts VALUES (1, 'north', 'P1', 10), (2, 'south', 'P2', 20)`,
  );
  const seenRows = [];
  fixture.onWrite = async () => {
    seenRows.push(...(await readDocuments(cluster.url, "parts")));
  };
  await fixture.runSql(
    "UPDATE parts SET list = 'west', price = 11; INSERT INTO parts VALUES (3, 'west', 'P3', 30)",
  );
  await fixture.checkEqualCopy("parts");
  const isMixed = (row) => row.list === "west" && [10, 20].includes(row.price);
  assert.ok(seenRows.length > 0);
  assert.deepEqual(seenRows.filter(isMixed), []);
});

// The byte 0x81 has no UTF-8 form in either encoding.
for (const [encoding, umlaut] of [
  ["SQL_ASCII", "\\303\\274"],
  ["WIN1252", "\\374"],
]) {
  test(`a byte that ${encoding} cannot convert blocks no other row`, async (context) => {
    const fixture = await Fixture.create(
      context,
      `CREATE DATABASE shop ENCODING '${encoding}' TEMPLATE template0`,
    );
    Object.assign(fixture.postgresql.env, { PGDATABASE: "shop", PGCLIENTENCODING: "UTF8" });
    await fixture.runSql(String.raw`CREATE TABLE parts (id text PRIMARY KEY, name text); ${MANUAL_SQL}
      INSERT INTO parts VALUES ('a', 'pad'), (E'${umlaut}', 'pad'), (E'x\201', 'pad'), ('y', E'\201')`);
    const source = "(SELECT * FROM parts WHERE name = 'pad' AND id NOT LIKE 'x%')";
    fixture.startFollower();
    await fixture.checkEqualCopy(source);
    await fixture.runSql(String.raw`UPDATE parts SET name = E'\201' WHERE id = 'a';
      UPDATE parts SET id = id || '2', name = 'pad' WHERE id <> 'a'`);
    await fixture.checkEqualCopy(source);
    assert.match(fixture.follower.log, /skipped the row with the key b'a'/);
  });
}

test("a row that Lockstep refuses loses its document, and blocks no other", async (context) => {
  const fixture = await Fixture.createLoaded(
    context,
    `CREATE TABLE parts (id numeric PRIMARY KEY, spec json); ${MANUAL_SQL}
    INSERT INTO parts SELECT n, '1' FROM generate_series(1, 9) n`,
  );
  await fixture.runSql(`BEGIN; UPDATE parts SET spec = '2';
    UPDATE parts SET spec = '1e400' WHERE id = 1; UPDATE parts SET id = 2.0 WHERE id = 2;
    UPDATE parts SET spec = (repeat('[', 70) || repeat(']', 70))::json WHERE id = 3; COMMIT`);
  await fixture.checkEqualCopy("(SELECT * FROM parts WHERE id > 3)");
  for (const id of ["'1'", "2.0", "'3'"]) assert.ok(fixture.follower.log.includes(`key ${id}`));

  // Without the proxy, the node closes the connection while the request is being sent.
  await fixture.stopFollower();
  fixture.startFollower(`--url=${cluster.url}`);
  await fixture.runSql("UPDATE parts SET spec = to_json(repeat('a ', 15000000)) WHERE id = 4");
  await fixture.checkEqualCopy("(SELECT * FROM parts WHERE id > 4)");
});

test("the requests of a load are bounded in bytes", async (context) => {
  const fixture = await Fixture.create(
    context,
    `CREATE TABLE parts (id int PRIMARY KEY, manual text); ${MANUAL_SQL}
    INSERT INTO parts SELECT n, repeat('.', 100000) FROM generate_series(1, 90) n`,
  );
  const sizes = [];
  fixture.onWrite = ({ body }) => sizes.push(body.length);
  fixture.startFollower();
  await fixture.checkEqualCopy();
  assert.ok(Math.max(...sizes) <= MAX_REQUEST_BYTES, `${sizes}`);
});

const REPLAYED_TRANSACTIONS = {
  "a deletion": `INSERT INTO parts SELECT n, 1 FROM generate_series(101, 20200) n;
    DELETE FROM parts WHERE id > 90`,
  "a truncation": "TRUNCATE parts; INSERT INTO parts VALUES (1, 11), (2, 11)",
};

for (const [name, statements] of Object.entries(REPLAYED_TRANSACTIONS)) {
  test(`a transaction with ${name} that PostgreSQL sends again reverts nothing`, async (context) => {
    const fixture = await Fixture.createLoaded(context, PARTS_SQL);
    await fixture.runSql("SELECT pg_copy_logical_replication_slot('parts', 'earlier')");
    await fixture.runSql(`BEGIN; ${statements}; COMMIT; UPDATE parts SET price = 12 WHERE id = 1`);
    await fixture.checkEqualCopy();
    await fixture.stopFollower();
    // A restart of PostgreSQL moves the slot back like this, unless it has just been saved.
    await fixture.runSql(
      `${DROP_SLOT_SQL}; SELECT pg_copy_logical_replication_slot('earlier', 'parts')`,
    );
    fixture.follower.log = "";
    await fixture.checkEqualThroughout(() => fixture.follower.start());
    assert.doesNotMatch(fixture.follower.log, /loading/);
  });
}

test("a reload keeps the documents and the settings", async (context) => {
  const fixture = await Fixture.createLoaded(context, PARTS_SQL);
  const path = "/indexes/parts/settings/filterable-attributes";
  await cluster.runTask("PUT", path, ["price"]);
  await fixture.stopFollower();
  await fixture.runSql(DROP_SLOT_SQL);
  await fixture.checkEqualThroughout(() => fixture.follower.start());
  assert.deepEqual(await cluster.call("GET", path), ["price"]);
});

test("changes arrive during a reload, and the slot waits for its end", async (context) => {
  const fixture = await Fixture.createLoaded(context, PARTS_SQL);
  await fixture.runSql("INSERT INTO parts SELECT n, 10 FROM generate_series(101, 5000) n");
  await fixture.checkEqualCopy();
  const heldWrite = fixture.holdNextWrite();
  await fixture.runSql("ALTER TABLE parts ADD stock int DEFAULT 1");
  const releaseWrite = await heldWrite;
  await fixture.runSql("UPDATE parts SET price = 11 WHERE id = 1");
  const lsn = await fixture.runSql("SELECT pg_current_wal_flush_lsn()");
  const query = `SELECT sent_lsn >= '${lsn}' FROM pg_stat_replication`;
  await waitUntil(async () => assert.equal(await fixture.runSql(query), "t"));
  const bodies = [];
  const slotQuery = `SELECT confirmed_flush_lsn < '${lsn}' FROM pg_replication_slots`;
  fixture.onWrite = async ({ body }) => bodies.push([`${body}`, await fixture.runSql(slotQuery)]);
  releaseWrite();
  await fixture.checkEqualCopy();
  const [body, isSlotBehind] = bodies.find(([body]) => body.includes('"price":11'));
  assert.ok(!body.includes('"id":5000,'));
  assert.equal(isSlotBehind, "t");
});

test("a deleted index is loaded again", async (context) => {
  const fixture = await Fixture.createLoaded(context, PARTS_SQL);
  await cluster.runTask("DELETE", "/indexes/parts");
  await fixture.runSql("UPDATE parts SET price = 11 WHERE id = 1");
  await fixture.checkEqualCopy();
});

test("the test of the floors stores nothing in an index without versions", async (context) => {
  const fixture = await Fixture.createLoaded(context, PARTS_SQL);
  fixture.onWrite = async ({ body }) => {
    if (!body.includes("checkpoint.test")) return;
    fixture.onWrite = () => {};
    await cluster.runTask("DELETE", "/indexes/parts");
  };
  await fixture.runSql("UPDATE parts SET price = 11 WHERE id = 1");
  await fixture.postgresql.waitForSlot("parts");
  await fixture.checkEqualCopy();
});

const MISSED_CHANGES_SQL =
  "UPDATE parts SET price = 20 WHERE id = 1; DELETE FROM parts WHERE id = 2;";

// In each case, the index `parts` ends without `MISSED_CHANGES_SQL`, which its slot has passed.
const INCOMPLETE_INDEX_CASES = {
  "its slot was recreated": async (fixture) => {
    await fixture.runSql(`${MISSED_CHANGES_SQL} ${DROP_SLOT_SQL};
      SELECT pg_create_logical_replication_slot('parts', 'pgoutput')`);
  },
  "its slot was used for another index": async (fixture) => {
    await fixture.runSql(MISSED_CHANGES_SQL);
    fixture.startFollower("--index=other");
    await fixture.postgresql.waitForSlot("parts");
    await fixture.stopFollower();
  },
};

for (const [name, missChanges] of Object.entries(INCOMPLETE_INDEX_CASES)) {
  test(`the index is reloaded after ${name}`, async (context) => {
    context.after(() => cluster.runTask("DELETE", "/indexes/other"));
    const fixture = await Fixture.createLoaded(context, PARTS_SQL);
    await fixture.stopFollower();
    await missChanges(fixture);
    fixture.startFollower();
    await fixture.checkEqualCopy();
  });
}

for (const isStopped of [false, true]) {
  test(`an earlier copy that is swapped in is reloaded${isStopped ? " after a stop" : ""}`, async (context) => {
    context.after(() => cluster.runTask("DELETE", "/indexes/other"));
    const fixture = await Fixture.create(context, PARTS_SQL);
    // This key cannot list the swap.
    const scope = { actions: MANUAL_ACTIONS, indexes: ["parts"], expiresAt: null };
    const { key } = await cluster.call("POST", "/keys", scope);
    const writes = [];
    fixture.onWrite = (write) => writes.push(write);
    fixture.follower = new Follower(fixture.postgresql, fixture.url, key, "parts");
    await fixture.checkEqualCopy();
    // The copy gets the same requests, as it does in `restore-index --until-task`.
    for (const { method, url, body } of writes.splice(0)) {
      await cluster.runTask(method, url.replace("/parts/", "/other/"), JSON.parse(body));
    }
    await fixture.runSql(MISSED_CHANGES_SQL);
    await fixture.checkEqualCopy();
    if (isStopped) await fixture.stopFollower();
    await cluster.runTask("POST", "/swap-indexes", [{ indexes: ["parts", "other"] }]);
    if (isStopped) fixture.follower.start();
    await fixture.checkEqualCopy();
  });
}

const DELETION_CASES = {
  "all documents": ["DELETE", "/indexes/parts/documents"],
  "one document": ["DELETE", "/indexes/parts/documents/7"],
};

for (const [name, request] of Object.entries(DELETION_CASES)) {
  test(`another client's deletion of ${name} causes one reload`, async (context) => {
    const fixture = await Fixture.createLoaded(context, PARTS_SQL);
    await cluster.runTask("PUT", "/indexes/parts/settings/filterable-attributes", ["price"]);
    await fixture.runSql("UPDATE parts SET price = 11 WHERE id = 1");
    await fixture.checkEqualCopy();
    await cluster.runTask(...request);
    await fixture.checkEqualCopy();
    await fixture.stopFollower();
    fixture.follower.start();
    await fixture.checkEqualCopy();
    assert.equal(fixture.follower.log.match(/loading/g).length, 2, fixture.follower.log);
  });
}

test("a load is repeated after a deletion of all documents", async (context) => {
  const fixture = await Fixture.create(context, PARTS_SQL);
  fixture.onWrite = async ({ url }) => {
    if (!url.includes("deleteMissing")) return;
    fixture.onWrite = () => {};
    await cluster.runTask(...DELETION_CASES["all documents"]);
  };
  fixture.startFollower();
  await fixture.checkEqualCopy();
});

/** Swaps in an index for the next write of rows, and undoes that `laterCount` requests after it. */
async function writeDuringSwap(context, laterCount) {
  context.after(() => cluster.runTask("DELETE", "/indexes/other"));
  const fixture = await Fixture.createLoaded(context, PARTS_SQL);
  await cluster.runTask("PUT", "/indexes/other/settings/version-attribute", "xmin");
  const swapIndexes = () =>
    cluster.runTask("POST", "/swap-indexes", [{ indexes: ["parts", "other"] }]);
  let requestCount = 0;
  fixture.onWrite = async ({ url, body }) => {
    if (requestCount === 0 && !body.includes('"price":20')) return;
    if (requestCount++ === 0) return swapIndexes();
    if (requestCount <= laterCount && !url.includes("delete-batch")) return;
    fixture.onWrite = () => {};
    await swapIndexes();
  };
  await fixture.runSql("UPDATE parts SET price = 20 WHERE id = 1");
  await fixture.postgresql.waitForSlot("parts");
  return fixture;
}

test("a write during a swap that is undone before the next checkpoint is repeated", async (context) => {
  const fixture = await writeDuringSwap(context, 2);
  await fixture.checkEqualCopy();
});

test("a write is repeated if both swaps enclose only its batch", async (context) => {
  const fixture = await writeDuringSwap(context, 1);
  await fixture.checkEqualCopy();
});

test("the tasks of other clients cause no reload", async (context) => {
  context.after(() => cluster.runTask("DELETE", "/indexes/other"));
  const fixture = await Fixture.createLoaded(context, PARTS_SQL);
  const logLength = fixture.follower.log.length;
  fixture.onWrite = () => cluster.runTask("POST", "/indexes/other/documents", [{ id: 1 }]);
  await fixture.runSql("UPDATE parts SET price = 20 WHERE id = 1; DELETE FROM parts WHERE id = 2");
  await fixture.postgresql.waitForSlot("parts");
  await fixture.checkEqualCopy();
  assert.doesNotMatch(fixture.follower.log.slice(logLength), /reload/);
});

test("an index with another primary key is refused unchanged", async (context) => {
  const fixture = await Fixture.create(context, PARTS_SQL);
  const path = "/indexes/parts/settings/version-attribute";
  await cluster.runTask("PUT", path, "revision");
  await cluster.runTask("POST", "/indexes/parts/documents?primaryKey=code", [
    { code: 1, revision: 1 },
  ]);
  fixture.startFollower();
  await fixture.follower.waitForMessage(/index_primary_key_already_exists/);
  assert.equal(await cluster.call("GET", path), "revision");
});

test("a write that the cluster loses is repeated", async (context) => {
  const fixture = await Fixture.createLoaded(context, PARTS_SQL);
  // Before the next request, the write and its task vanish, as in a recovery of the cluster.
  fixture.onWrite = ({ body }) => {
    if (!body.includes('"price":20')) return;
    fixture.onWrite = async () => {
      fixture.onWrite = () => {};
      const { results } = await cluster.call("GET", "/tasks?limit=1");
      const path = `/indexes/parts/documents?version=${results[0].customMetadata.split(" ")[1]}`;
      const { uid } = await cluster.runTask("POST", path, [{ id: 1, price: 10 }]);
      await cluster.runTask("DELETE", `/tasks?uids=${results[0].uid},${uid}`);
    };
  };
  await fixture.runSql("UPDATE parts SET price = 20 WHERE id = 1");
  await fixture.checkEqualCopy();
  assert.match(fixture.follower.log, /was lost/);
});

test("the slot and index of release 0.4.0 are continued and repaired", async (context) => {
  const slotSql = "SELECT pg_create_logical_replication_slot('parts', 'pgoutput')";
  const fixture = await Fixture.create(context, PARTS_SQL + slotSql);
  await cluster.runTask("PUT", "/indexes/parts/settings/version-attribute", "lsn");
  const path = `/indexes/parts/documents?primaryKey=id&version=${2n ** 64n - 1n}`;
  await cluster.runTask("POST", path, [{ id: 1, price: 9 }, { id: 500 }]);
  await fixture.runSql("UPDATE parts SET price = 11 WHERE id = 2");
  fixture.startFollower();
  await fixture.checkEqualCopy();
});

test("a failover that loses transactions gives the promoted table", async (context) => {
  const fixture = await Fixture.createLoaded(context, PARTS_SQL);
  const [primary, standby] = [fixture.postgresql, new Postgresql(fixture.postgresql)];
  // The lost WAL exceeds all that the promoted server writes.
  await fixture.runSql(`CREATE TABLE filler AS SELECT generate_series(1, 10000);
    SELECT pg_switch_wal(); DROP TABLE filler; SELECT pg_switch_wal();
    UPDATE parts SET price = 11; DELETE FROM parts WHERE id <= 10; INSERT INTO parts VALUES (500, 1)`);
  await fixture.checkEqualCopy();
  await fixture.stopFollower();
  fixture.postgresql = standby;
  await primary.destroy();
  await standby.start();
  await fixture.runSql("SELECT pg_promote()");
  fixture.startFollower();
  await fixture.checkEqualCopy();
});

test("a keepalive confirms no unwritten change", async (context) => {
  const fixture = await Fixture.createLoaded(
    context,
    `${PARTS_SQL} ALTER SYSTEM SET wal_sender_timeout = '6s'; SELECT pg_reload_conf()`,
  );
  const session = fixture.postgresql.openSession();
  session.stdin.write("BEGIN; INSERT INTO parts SELECT generate_series(101, 15000); SELECT 1;\n");
  await once(session.stdout, "data");
  const heldWrite = fixture.holdNextWrite();
  await fixture.runSql("UPDATE parts SET price = 12 WHERE id = 1");
  const releaseWrite = await heldWrite;
  await fixture.runSql("DELETE FROM parts WHERE id = 3");
  session.stdin.end("COMMIT");
  await once(session, "exit");
  // The server requests a reply after half of its timeout.
  await fixture.runSql("SELECT pg_sleep(3.5)");
  const nextHeldWrite = fixture.holdNextWrite();
  releaseWrite();
  await nextHeldWrite;
  await fixture.stopFollower();
  fixture.onWrite = () => {};
  fixture.follower.start();
  await fixture.checkEqualCopy();
});

test("a request without a response is repeated, and reverts nothing later", async (context) => {
  const fixture = await Fixture.createLoaded(context, PARTS_SQL);
  const heldWrite = fixture.holdNextWrite();
  await fixture.runSql("UPDATE parts SET price = 11");
  const releaseWrite = await heldWrite;
  fixture.onWrite = () => {};
  await fixture.runSql("UPDATE parts SET price = 12");
  await fixture.checkEqualCopy();
  releaseWrite();
  await fixture.runSql("UPDATE parts SET price = 13 WHERE id = 1");
  await fixture.checkEqualCopy();
});

test("a commit that waits for a standby is read once it is visible", async (context) => {
  const fixture = await Fixture.createLoaded(context, PARTS_SQL);
  const setStandbyNames = (names) =>
    fixture.runSql(
      `ALTER SYSTEM SET synchronous_standby_names = '${names}'; SELECT pg_reload_conf()`,
    );
  await setStandbyNames("absent");
  const waitingQuery = "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
  const updates = [];
  // The setting takes effect asynchronously.
  await waitUntil(async () => {
    updates.push(fixture.runSql(`UPDATE parts SET price = 11 WHERE id = ${updates.length + 1}`));
    assert.equal(await fixture.runSql(waitingQuery), "t");
  });
  await fixture.runSql("SELECT pg_sleep(1)");
  await setStandbyNames("");
  await Promise.all(updates);
  await fixture.checkEqualCopy();

  await setStandbyNames("*");
  await fixture.follower.waitForMessage(/makes the follower a synchronous standby/);
});

test("an asynchronous commit is not indexed before a crash can no longer lose it", async (context) => {
  const fixture = await Fixture.createLoaded(
    context,
    `${PARTS_SQL} ALTER SYSTEM SET wal_writer_delay = '3s'; SELECT pg_reload_conf()`,
  );
  await fixture.stopFollower();
  await fixture.runSql(`UPDATE parts SET price = 11 WHERE id = 1; SET synchronous_commit = off;
    UPDATE parts SET price = 12 WHERE id = 1`);
  const heldWrite = fixture.holdNextWrite();
  fixture.follower.start();
  const releaseWrite = await heldWrite;
  await fixture.postgresql.stop("SIGQUIT");
  await fixture.postgresql.start();
  assert.equal(await fixture.runSql("SELECT price FROM parts WHERE id = 1"), "12");
  releaseWrite();
  await fixture.checkEqualCopy();
});

test("an unavailable cluster does not block a shutdown of PostgreSQL", async (context) => {
  const fixture = await Fixture.createLoaded(context, PARTS_SQL);
  let writeCount = 0;
  fixture.onWrite = () => assert.fail(`refused write ${++writeCount}`);
  await fixture.runSql("UPDATE parts SET price = 11");
  await waitUntil(() => assert.ok(writeCount > 0));
  await fixture.postgresql.stop("SIGINT");
  // The follower makes 120 attempts before it gives up by itself.
  assert.ok(writeCount < 120);
  fixture.onWrite = () => {};
  await fixture.postgresql.start();
  await fixture.checkEqualCopy();
});

// A known issue: the rows and the deletions of a transaction are separate tasks.
test("expected to fail: no read sees part of a transaction", async (context) => {
  const fixture = await Fixture.createLoaded(context, PARTS_SQL);
  const counts = [];
  fixture.onWrite = async () => counts.push((await readDocuments(cluster.url, "parts")).length);
  await fixture.runSql("UPDATE parts SET id = 101 WHERE id = 1");
  await fixture.checkEqualCopy();
  const checkAtomicity = () => assert.equal(Math.max(...counts), 100, "a part has two documents");
  assert.throws(checkAtomicity, /a part has two documents/);
});

test("expected to fail: another client's upload is repaired", async (context) => {
  const fixture = await Fixture.createLoaded(context, PARTS_SQL);
  await cluster.runTask("PUT", "/indexes/parts/documents", [{ id: 1, price: 99 }]);
  await fixture.runSql("UPDATE parts SET price = 11 WHERE id = 2");
  await fixture.postgresql.waitForSlot("parts");
  const { price } = (await readDocuments(cluster.url, "parts")).find(({ id }) => id === 1);
  assert.throws(() => assert.equal(price, 10, "the upload remains"), /the upload remains/);
});
