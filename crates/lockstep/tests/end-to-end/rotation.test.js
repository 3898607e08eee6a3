// Rotates both secrets and the certificate as docs/security.md describes, under load.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "node:tls";

import { Cluster, MASTER_KEY, callApi, signToken, waitUntil } from "./cluster.js";

const NEW_MASTER_KEY = "rotated-master-key";
/** Nodes read the cluster secret's files every second. */
const RELOAD_DELAY_MS = 1500;

function createCertificate(directory, name, issuerArguments = []) {
  const command = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=${name}
    -addext subjectAltName=IP:127.0.0.1 -keyout ${name}.key -out ${name}.crt`.split(/\s+/);
  execFileSync("openssl", [...command, ...issuerArguments], { cwd: directory, stdio: "ignore" });
}

function installCertificate(cluster, name) {
  createCertificate(cluster.directory, name, ["-CA", "ca.crt", "-CAkey", "ca.key"]);
  for (const { directory } of cluster.nodes)
    for (const extension of ["crt", "key"])
      copyFileSync(join(directory, `../${name}.${extension}`), join(directory, `tls.${extension}`));
}

async function readCertificateName(node) {
  const [host, port] = node.address.split(":");
  const socket = connect({ host, port, ca: readFileSync(join(node.directory, "../ca.crt")) });
  await once(socket, "secureConnect");
  const name = socket.getPeerCertificate().subject.CN;
  socket.destroy();
  return name;
}

/** Changes a price, and searches with a key and a token. Any failed or stale request is an error. */
function startLoad(url, keys) {
  const load = { errors: [], requestCount: 0, isRunning: true };
  let finishedPrice = 0;
  const changePrice = async () => {
    const price = finishedPrice + 1;
    const call = (...request) => callApi(url, keys.writer.key, ...request);
    const { taskUid } = await call("PUT", "/indexes/parts/documents", [{ id: 1, price }]);
    while ((await call("GET", `/tasks/${taskUid}`)).status !== "succeeded") await sleep(5);
    finishedPrice = price;
  };
  const checkSearch = async (credential) => {
    const minimumPrice = finishedPrice;
    const { hits, stale } = await callApi(url, credential, "POST", "/indexes/parts/search", {});
    assert.ok(!stale && hits[0].price >= minimumPrice, `stale: ${stale}, price: ${hits[0].price}`);
  };
  const searches = [
    () => checkSearch(keys.shop.key),
    () => checkSearch(signToken(keys.shop, ["*"])),
  ];
  const clients = [changePrice, ...searches, ...searches].map(async (sendRequest) => {
    for (; load.isRunning; load.requestCount++, await sleep(2))
      await sendRequest().catch((error) => load.errors.push(error.message));
  });
  return Object.assign(load, { finished: Promise.all(clients) });
}

async function restartNodes(cluster, changeFiles) {
  for (const node of cluster.nodes) {
    changeFiles((name) => join(node.directory, name));
    await cluster.stopNode(node, "SIGTERM");
    cluster.startNode(node);
    await cluster.waitUntilFresh();
  }
}

test("no request fails or is stale during a rotation", { timeout: 300_000 }, async (context) => {
  const cluster = await Cluster.create();
  context.after(() => cluster.destroy());
  createCertificate(cluster.directory, "ca");
  installCertificate(cluster, "first");
  await cluster.start(["--tls-cert-file=tls.crt", "--tls-key-file=tls.key"], "ssl ca-file ca.crt");
  await cluster.runTask("POST", "/indexes/parts/documents", [{ id: 1, price: 0 }]);
  const keys = {
    shop: await cluster.createKey(["search"]),
    writer: await cluster.createKey(["*"]),
  };
  const oldShopKey = keys.shop.key;
  const load = startLoad(cluster.url, keys);
  context.after(() => (load.isRunning = false));

  installCertificate(cluster, "second");
  for (const node of cluster.nodes)
    await waitUntil(async () => assert.equal(await readCertificateName(node), "second"));

  for (const { directory } of cluster.nodes) {
    copyFileSync(join(directory, "cluster-secret"), join(directory, "previous-cluster-secret"));
    writeFileSync(join(directory, "cluster-secret"), "rotated-cluster-secret");
    await sleep(RELOAD_DELAY_MS);
  }
  for (const { directory } of cluster.nodes) rmSync(join(directory, "previous-cluster-secret"));

  await restartNodes(cluster, (getPath) => {
    renameSync(getPath("master-key"), getPath("previous-master-key"));
    writeFileSync(getPath("master-key"), NEW_MASTER_KEY);
  });
  cluster.masterKey = NEW_MASTER_KEY;
  for (const [name, { uid }] of Object.entries(keys))
    keys[name] = await cluster.call("GET", `/keys/${uid}`);
  await restartNodes(cluster, (getPath) => rmSync(getPath("previous-master-key")));

  load.isRunning = false;
  await load.finished;
  context.diagnostic(`${load.requestCount} searches and price changes`);
  assert.deepEqual(load.errors, []);
  for (const key of [oldShopKey, MASTER_KEY])
    await assert.rejects(callApi(cluster.url, key, "GET", "/indexes/parts/search"), /403/);
});
