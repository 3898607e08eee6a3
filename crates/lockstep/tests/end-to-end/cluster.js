// Five nodes behind HAProxy with deploy/haproxy.cfg. `LOCKSTEP_BINARY` selects the binary.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHmac, randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const BINARY = resolve(process.env.LOCKSTEP_BINARY ?? "target/debug/lockstep");
const TIMEOUT_MS = 60_000;
export const MASTER_KEY = "end-to-end-master-key";

/** The ports are below the ephemeral range, so that no other socket gets that of a stopped node. */
async function allocateAddresses(count) {
  const addresses = [];
  for (let port = randomInt(11_000, 18_000); addresses.length < count; port++) {
    const server = createServer().listen(port, "127.0.0.1");
    try {
      await once(server, "listening");
    } catch (error) {
      if (error.code === "EADDRINUSE") continue;
      throw error;
    }
    await once(server.close(), "close");
    addresses.push(`127.0.0.1:${port}`);
  }
  return addresses;
}

/** Repeats `check` until it no longer throws, and returns its result. */
export async function waitUntil(check) {
  for (const deadline = Date.now() + TIMEOUT_MS; ; await sleep(50)) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

/** Fails unless the status is 2xx. */
export async function callApi(url, key, method, path, body) {
  const response = await fetch(url + path, {
    method,
    headers: { authorization: `Bearer ${key}`, "content-type": "application/json" },
    body: JSON.stringify(body),
  });
  const text = await response.text();
  assert.ok(response.ok, `${method} ${path}: ${response.status} ${text}`);
  return text && JSON.parse(text);
}

export function signToken(key, searchRules) {
  const message = [{ alg: "HS256" }, { apiKeyUid: key.uid, searchRules }]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  return `${message}.${createHmac("sha256", key.key).update(message).digest("base64url")}`;
}

export class Cluster {
  directory = mkdtempSync(join(tmpdir(), "lockstep-end-to-end-"));
  masterKey = MASTER_KEY;
  nodes = [];
  processes = [];

  /** Allocates addresses and directories. Each node runs in its own directory. */
  static async create() {
    const cluster = new Cluster();
    const [proxyAddress, ...addresses] = await allocateAddresses(11);
    cluster.proxyAddress = proxyAddress;
    cluster.url = `http://${proxyAddress}`;
    for (let index = 0; index < 5; index++) {
      const [name, address, peerAddress] = [`n${index + 1}`, ...addresses.splice(0, 2)];
      const directory = join(cluster.directory, name);
      mkdirSync(directory);
      writeFileSync(join(directory, "master-key"), MASTER_KEY);
      writeFileSync(join(directory, "cluster-secret"), "end-to-end-cluster-secret");
      cluster.nodes.push({ name, address, peerAddress, directory, url: `http://${address}` });
    }
    return cluster;
  }

  /** `serverOptions` are appended to HAProxy's `default-server` lines. */
  async start(nodeArguments = [], serverOptions = "") {
    this.nodeArguments = nodeArguments;
    for (const node of this.nodes) this.startNode(node);
    const configuration = readFileSync("deploy/haproxy.cfg", "utf8")
      .replace("bind :7700", `bind ${this.proxyAddress}`)
      .replace(/node(\d)\.example\.com:7700/g, (_, number) => this.nodes[number - 1].address)
      .replace(/default-server .*/g, `$& ${serverOptions}`);
    writeFileSync(join(this.directory, "haproxy.cfg"), configuration);
    this.spawnProcess("haproxy", ["-f", join(this.directory, "haproxy.cfg")], this.directory);
    await this.waitUntilFresh();
  }

  spawnProcess(program, programArguments, cwd) {
    const child = spawn(program, programArguments, { cwd, stdio: "ignore" });
    this.processes.push(child);
    return child;
  }

  startNode(node) {
    const secrets = ["master-key", "cluster-secret"].flatMap((name) => [name, `previous-${name}`]);
    const nodeArguments = [
      "serve",
      `--name=${node.name}`,
      `--http-addr=${node.address}`,
      `--peers=${this.nodes.map(({ name, peerAddress }) => `${name}=${peerAddress}`)}`,
      "--runtime-dir=run",
      ...secrets.map((name) => `--${name}-file=${name}`),
      ...this.nodeArguments,
    ];
    node.process = this.spawnProcess(BINARY, nodeArguments, node.directory);
  }

  async stopNode(node, signal) {
    node.process.kill(signal);
    await once(node.process, "exit");
  }

  /** Returns the status of the cluster. */
  waitUntilFresh() {
    return waitUntil(async () => {
      const status = await this.call("GET", "/cluster");
      assert.equal(status.members.filter(({ replica }) => replica?.hasLease).length, 5);
      return status;
    });
  }

  /** Calls the API through HAProxy, with the master key. */
  call(method, path, body) {
    return callApi(this.url, this.masterKey, method, path, body);
  }

  /** Returns the finished task. */
  async runTask(method, path, body) {
    const { taskUid } = await this.call(method, path, body);
    return waitUntil(async () => {
      const task = await this.call("GET", `/tasks/${taskUid}`);
      assert.ok(task.finishedAt);
      return task;
    });
  }

  createKey(actions) {
    return this.call("POST", "/keys", { actions, indexes: ["*"], expiresAt: null });
  }

  destroy() {
    for (const child of this.processes) child.kill("SIGKILL");
    rmSync(this.directory, { recursive: true, maxRetries: 10 });
  }
}
