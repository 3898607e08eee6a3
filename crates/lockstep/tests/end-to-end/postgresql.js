// A private PostgreSQL server, and deploy/follow-postgresql under a supervisor.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { chownSync, mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";

import { MASTER_KEY, waitUntil } from "./cluster.js";

const VERSIONS_DIRECTORY = "/usr/lib/postgresql";
const MANUAL = readFileSync("docs/integration.md", "utf8");
export const MANUAL_SQL = MANUAL.match(/```sql\n(.*?)```/s)[1];
export const MANUAL_ACTIONS = MANUAL.match(/LOCKSTEP_API_KEY=.*# (.*)/)[1].split(", ");

function getProgramPath(name) {
  return join(VERSIONS_DIRECTORY, readdirSync(VERSIONS_DIRECTORY).sort().at(-1), "bin", name);
}

/** The server listens only on a socket in `directory`. It refuses to run as root. */
export class Postgresql {
  directory = mkdtempSync(join(tmpdir(), "lockstep-postgresql-"));
  env = { ...process.env, PGHOST: this.directory, PGUSER: "postgres", PGDATABASE: "postgres" };
  options = { cwd: this.directory, stdio: "ignore" };

  /** Creates the files of an empty server, or of a standby of `primary`. */
  constructor(primary) {
    if (process.getuid() === 0) {
      const readId = (flag) => Number(execFileSync("id", [flag, "postgres"]));
      Object.assign(this.options, { uid: readId("-u"), gid: readId("-g") });
      chownSync(this.directory, this.options.uid, this.options.gid);
    }
    const [program, ...flags] = primary
      ? ["pg_basebackup", `--host=${primary.directory}`, "--write-recovery-conf", "-c", "fast"]
      : ["initdb", "--auth=trust", "--no-locale", "--encoding=UTF8"];
    flags.push("--username=postgres", "--no-sync", "--pgdata=data");
    execFileSync(getProgramPath(program), flags, this.options);
  }

  async start() {
    const flags = ["--wal_level=logical", "--listen_addresses=", "-k", this.directory];
    this.process = spawn(getProgramPath("postgres"), [...flags, "-D", "data"], this.options);
    await waitUntil(() => this.runSql("SELECT 1"));
  }

  /** SIGINT is a clean shutdown, and SIGQUIT a crash. */
  async stop(signal) {
    if (this.process?.kill(signal)) await once(this.process, "exit");
  }

  async destroy() {
    await this.stop("SIGQUIT");
    rmSync(this.directory, { recursive: true });
  }

  /** Returns a psql that reads statements from its standard input. */
  openSession() {
    return spawn(getProgramPath("psql"), ["-qAtX", "-v", "ON_ERROR_STOP=1"], { env: this.env });
  }

  async runSql(input) {
    const session = this.openSession();
    session.stdin.on("error", () => {}).end(input);
    const results = [text(session.stdout), text(session.stderr), once(session, "exit")];
    const [output, errors, [status]] = await Promise.all(results);
    assert.equal(status, 0, `${input}: ${errors}`);
    return output.trim();
  }

  async readRows(source) {
    return JSON.parse(await this.runSql(`SELECT coalesce(json_agg(t), '[]') FROM ${source} t`));
  }

  /** Waits until the slot is in use, and has passed every commit. */
  async waitForSlot(slot) {
    // This commit flushes the asynchronous ones, and follows the moment at which all became visible.
    const lsn = await this.runSql("SELECT pg_logical_emit_message(true, 'test', '')");
    const query = `SELECT active AND confirmed_flush_lsn >= '${lsn}'
      FROM pg_replication_slots WHERE slot_name = '${slot}'`;
    await waitUntil(async () => assert.equal(await this.runSql(query), "t"));
  }
}

/** Restarts the script whenever it ends, as a service manager does. */
export class Follower {
  log = "";

  /** `name` is that of the publication, the slot and the index. */
  constructor(postgresql, url, key, name, flags = []) {
    this.env = { ...postgresql.env, LOCKSTEP_API_KEY: key };
    this.flags = ["publication", "slot", "index"].map((flag) => `--${flag}=${name}`);
    this.flags.push(`--url=${url}`, ...flags);
    this.start();
  }

  start() {
    this.isStopped = false;
    const options = { env: this.env, stdio: ["ignore", "ignore", "pipe"] };
    this.process = spawn("deploy/follow-postgresql", this.flags, options);
    this.process.stderr.on("data", (chunk) => (this.log += chunk));
    this.process.on("exit", () => this.isStopped || this.start());
  }

  async stop() {
    this.isStopped = true;
    if (this.process.kill("SIGKILL")) await once(this.process, "exit");
  }

  waitForMessage(pattern) {
    return waitUntil(() => assert.match(this.log, pattern));
  }
}

export function sortById(rows) {
  return rows.sort((left, right) => (left.id < right.id ? -1 : 1));
}

/** Returns all documents of one fresh state, and its last task. An error has the `status`. */
export async function readState(url, index, minTaskUid) {
  const headers = { authorization: `Bearer ${MASTER_KEY}`, "lockstep-read": "fresh" };
  const query = `limit=100000${minTaskUid === undefined ? "" : `&minTaskUid=${minTaskUid}`}`;
  const response = await fetch(`${url}/indexes/${index}/documents?${query}`, { headers });
  const { status } = response;
  if (!response.ok) throw Object.assign(new Error(await response.text()), { status });
  const page = await response.json();
  const taskUid = Number(response.headers.get("lockstep-last-applied-task-uid"));
  return { documents: sortById(page.results), taskUid };
}

export async function readDocuments(url, index) {
  return (await readState(url, index)).documents;
}
