// The live cluster view.

import { fetchJson, sendRequest } from "./api.js";
import { createBadge, createElement, createTable, formatBytes, setContent } from "./dom.js";
import { TimePlot } from "./plot.js";

/** @import { Content } from "./dom.js" */

/**
 * @typedef {object} Replica
 * @property {string} phase
 * @property {string | null} error
 * @property {number | null} lastAppliedTaskUid
 * @property {boolean} hasLease
 * @property {number} stalenessMs
 * @property {number} indexBytes
 * @property {number} payloadBytes
 * @property {number} diskFreeBytes
 * @property {{totalBytes: number, completedBytes: number, remainingSeconds: number | null} | null} transfer
 *
 * @typedef {{name: string, role: string, safeToStop: boolean, replica: Replica | null}} Member
 *
 * @typedef {object} Cluster
 * @property {string} name
 * @property {string | null} leader
 * @property {number} term
 * @property {number | null} lastRegisteredTaskUid
 * @property {string | null} membershipBlocker
 * @property {string | null} storageError
 * @property {Member[]} members
 * @property {{retainedBytes: number, retentionBudgetBytes: number, blockers: Record<"batch" | "retentionFloor", string | null>}} replication
 */

const LATENCY_BUCKET_PATTERN = /^lockstep_http_request_duration_seconds_bucket(\S+) (\d+)/gm;

const lagPlot = new TimePlot("lag-plot");
const stalenessPlot = new TimePlot("staleness-plot");
const latencyPlot = new TimePlot("latency-plot");

/** @type {{boundMs: number, count: number}[]} */
let previousBuckets = [];

/**
 * Plots the histogram bounds that contain the median and the 99th percentile since the last call.
 * @type {(metrics: string) => void}
 */
function plotLatency(metrics) {
  /** @type {Map<number, number>} */
  const totals = new Map();
  for (const [, labels, count] of metrics.matchAll(LATENCY_BUCKET_PATTERN)) {
    if (!labels.includes('search"')) continue;
    const boundMs = Number(labels.match(/le="([\d.]+)"/)?.[1] ?? Infinity) * 1000;
    totals.set(boundMs, (totals.get(boundMs) ?? 0) + Number(count));
  }
  const buckets = [...totals].map(([boundMs, count]) => ({ boundMs, count }));
  const counts = buckets.map(
    ({ count }, index) => count - (previousBuckets[index]?.count ?? count),
  );
  previousBuckets = buckets;
  const total = counts.at(-1) ?? 0;
  /** @type {(quantile: number) => number | undefined} */
  const findBound = (quantile) => {
    const index = counts.findIndex((count) => count >= total * quantile);
    // The last bucket is unbounded.
    return total > 0 ? buckets[Math.min(index, buckets.length - 2)].boundMs : undefined;
  };
  latencyPlot.appendSample([
    ["p50", findBound(0.5)],
    ["p99", findBound(0.99)],
  ]);
}

/** @type {(replica: Replica | null) => HTMLElement} */
function createReplicaState(replica) {
  if (!replica) return createBadge("failure", "unreachable");
  if (replica.error) return createElement("span", "failure", `${replica.phase}: ${replica.error}`);
  if (replica.transfer) {
    const { completedBytes, totalBytes, remainingSeconds } = replica.transfer;
    return createBadge(
      "warning",
      `copying ${formatBytes(completedBytes)} of ${formatBytes(totalBytes)}, ${remainingSeconds ?? "?"} s remaining`,
    );
  }
  if (replica.phase !== "applying") return createBadge("warning", replica.phase);
  return replica.hasLease ? createBadge("success", "fresh") : createBadge("warning", "no lease");
}

/** @type {(cluster: Cluster) => HTMLElement} */
function createClusterState({ leader, members }) {
  const voters = members.filter(({ role }) => role !== "learner");
  if (voters.filter(({ replica }) => replica).length <= voters.length / 2)
    return createBadge("failure", "no majority: writes are refused");
  if (!leader) return createBadge("warning", "electing a leader");
  const freshCount = members.filter(({ replica }) => replica?.hasLease).length;
  return createBadge(
    freshCount === members.length ? "success" : "warning",
    `${freshCount} of ${members.length} nodes fresh`,
  );
}

/** @type {(member: Member) => Content[]} */
function createMemberRow({ name, role, safeToStop, replica }) {
  const details = replica
    ? [
        String(replica.lastAppliedTaskUid ?? "none"),
        `${replica.stalenessMs} ms`,
        ...[replica.indexBytes, replica.payloadBytes, replica.diskFreeBytes].map(formatBytes),
      ]
    : Array(5).fill("–");
  return [
    name,
    role === "leader" ? createBadge("accent", role) : role,
    createReplicaState(replica),
    ...details,
    safeToStop ? "yes" : createBadge("warning", "no"),
  ];
}

/** @type {(signal: AbortSignal) => Promise<void>} */
export async function renderCluster(signal) {
  /** @type {Cluster} */
  const cluster = await fetchJson("cluster", signal);
  const { members, replication, lastRegisteredTaskUid } = cluster;
  setContent(
    "cluster-summary",
    createClusterState(cluster),
    ` Leader ${cluster.leader ?? "none"} · term ${cluster.term} · last task ${lastRegisteredTaskUid ?? "none"} · view of ${cluster.name}`,
  );
  const headings = [
    "Node",
    "Role",
    "State",
    "Applied task",
    "Staleness",
    "Index",
    "Payloads",
    "Disk free",
    "Safe to stop",
  ];
  setContent("members", createTable(headings, members.map(createMemberRow)));
  const notes = [
    [
      "Retained payloads",
      `${formatBytes(replication.retainedBytes)} of ${formatBytes(replication.retentionBudgetBytes)}`,
    ],
    ["Oldest unfinished batch", replication.blockers.batch],
    ["Retention floor", replication.blockers.retentionFloor],
    ["Membership", cluster.membershipBlocker],
    ["Storage", cluster.storageError],
  ];
  setContent(
    "blockers",
    ...notes.filter(([, text]) => text).map((note) => createElement("li", "", note.join(": "))),
  );

  /** @type {(replica: Replica) => number} */
  const computeLag = (replica) =>
    Math.max(0, (lastRegisteredTaskUid ?? -1) - (replica.lastAppliedTaskUid ?? -1));
  lagPlot.appendSample(
    members.map(({ name, replica }) => [name, replica ? computeLag(replica) : undefined]),
  );
  stalenessPlot.appendSample(members.map(({ name, replica }) => [name, replica?.stalenessMs]));
  plotLatency(await (await sendRequest("metrics", signal)).text());
}
