// The live cluster view.

import { fetchJson, ignoreForbidden, sendRequest } from "./api.js";
import {
  createBadge,
  createCard,
  createElement,
  createFreshnessBadge,
  createTable,
  setContent,
} from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";
import { findLatencyBoundsMs } from "./latency.js";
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
 * @typedef {{name: string, role: string, shard: number | null, zone: string | null, safeToStop: boolean, storageError: string | null, replica: Replica | null}} Member
 * @typedef {{id: number, members: string[], isSuspended: boolean, indexUids: string[], documentBytes: number}} Shard
 * @typedef {{name: string, stopsAllWrites: boolean, suspendedShards: number[], lostShards: number[]}} CriticalZone
 * @typedef {{spare: string, member: string, isComplete: boolean}} Replacement
 * @typedef {{idleSpares: string[], replacements: Replacement[], silentMembers: {name: string, blocker: string | null}[], irreplaceableVoters: string[]}} Repair
 * @typedef {{indexUids: string[], type: string, payloadBytes: number, node: string, queuedMs: number}} QueuedWrite
 *
 * @typedef {object} Cluster
 * @property {string} name
 * @property {string | null} leader
 * @property {number} term
 * @property {number | null} lastRegisteredTaskUid
 * @property {string | null} membershipBlocker
 * @property {string | null} forkedHistory
 * @property {{waitingFor: string | null, isOneRebootFromOutage: boolean}} quorum
 * @property {Member[]} members
 * @property {Shard[]} shards
 * @property {{id: number, members: string[], waitingFor: string}[]} pendingShards
 * @property {CriticalZone[]} criticalZones
 * @property {Repair} repair
 * @property {QueuedWrite[]} writeQueue
 * @property {{retainedBytes: number, retentionBudgetBytes: number, blockers: Record<"batch" | "retentionFloor", string | null>}} replication
 */

const lagPlot = new TimePlot("Replica lag (tasks)", (count) => count.toLocaleString("en"));
const stalenessPlot = new TimePlot("Staleness", formatDuration);
const latencyPlot = new TimePlot("Search latency", formatDuration);

/** @type {(ids: number[]) => string} */
const formatShards = (ids) => `${ids.length === 1 ? "shard" : "shards"} ${ids.join(", ")}`;

/** @type {(cluster: Cluster) => boolean} */
function hasMajority({ members }) {
  const voters = members.filter(({ role }) => role !== "learner");
  return voters.filter(({ replica }) => replica).length > voters.length / 2;
}

/** @type {(cluster: Cluster) => HTMLElement} */
function createWriteState(cluster) {
  const { members, leader, quorum } = cluster;
  if (!members.length) return createBadge("warning", "this node has not joined a cluster");
  if (!hasMajority(cluster)) return createBadge("failure", "no majority: writes are refused");
  if (quorum.waitingFor) return createBadge("failure", "no verified majority: writes wait");
  const suspendedIds = cluster.shards
    .filter((shard) => refusesWrites(cluster, shard))
    .map(({ id }) => id);
  if (suspendedIds.length) {
    return createBadge("failure", `writes to ${formatShards(suspendedIds)} are refused`);
  }
  return members.some(({ name, replica }) => name === leader && replica)
    ? createBadge("success", "writes are accepted")
    : createBadge("warning", "electing a leader: writes wait");
}

/** @type {(cluster: Cluster, member: Member) => HTMLElement} */
function createMemberState(cluster, { name, replica, storageError }) {
  const error = storageError ?? replica?.error;
  if (error) return createElement("div", "long-text failure", error);
  if (!replica) return createBadge("failure", "unreachable");
  if (cluster.repair.idleSpares.includes(name)) return createBadge("success", "spare");
  if (replica.transfer) {
    const { completedBytes, totalBytes, remainingSeconds } = replica.transfer;
    const progress = `copied ${formatBytes(completedBytes)} of ${formatBytes(totalBytes)}`;
    const estimate = remainingSeconds ? `, ${formatDuration(remainingSeconds * 1000)} left` : "";
    return createBadge("warning", `catching up: ${progress}${estimate}`);
  }
  if (replica.hasLease) return createBadge("success", "fresh");
  if (!hasMajority(cluster)) return createBadge("warning", "stale: no majority");
  if (replica.phase !== "applying") return createBadge("warning", replica.phase);
  return createBadge("warning", cluster.leader ? "catching up" : "stale: no leader");
}

/** @type {(cluster: Cluster) => HTMLElement} */
function createMemberTable(cluster) {
  const details = ["Applied task", "Staleness", "Index", "Payloads", "Disk free"];
  const hasShards = cluster.shards.length > 0;
  const hasZones = cluster.members.some(({ zone }) => zone);
  /** @type {(shard: string, zone: string) => string[]} */
  const listLocation = (shard, zone) => [
    ...(hasShards ? [shard] : []),
    ...(hasZones ? [zone] : []),
  ];
  /** @type {(member: Member) => Content[]} */
  const createRow = (member) => {
    const { name, role, replica } = member;
    const isLeading = name === cluster.leader && replica && hasMajority(cluster);
    return [
      createElement("span", "name", name),
      isLeading ? createBadge("accent", "leader") : role === "learner" ? role : "voter",
      ...listLocation(String(member.shard ?? "–"), member.zone ?? "–"),
      createMemberState(cluster, member),
      ...(replica
        ? [
            String(replica.lastAppliedTaskUid ?? "none"),
            formatDuration(replica.stalenessMs),
            ...[replica.indexBytes, replica.payloadBytes, replica.diskFreeBytes].map(formatBytes),
          ]
        : details.map(() => "–")),
      member.safeToStop ? "yes" : createBadge("warning", "no"),
    ];
  };
  const location = listLocation("Shard", "Zone");
  const headings = ["Node", "Role", ...location, "State", ...details, "Safe to stop"];
  const members = [...cluster.members].sort(
    (left, right) => (left.shard ?? 0) - (right.shard ?? 0),
  );
  return createTable(headings, members.map(createRow));
}

/** @type {(cluster: Cluster, shard: Shard) => Member[]} */
const listLiveMembers = ({ members }, { id }) =>
  members.filter((it) => it.shard === id && it.replica);

/** @type {(cluster: Cluster, shard: Shard) => boolean} */
const refusesWrites = (cluster, shard) =>
  shard.isSuspended || listLiveMembers(cluster, shard).length < Math.min(2, shard.members.length);

/** @type {(cluster: Cluster) => HTMLElement} */
function createShardTable(cluster) {
  const hasQuorum = hasMajority(cluster) && !cluster.quorum.waitingFor;
  /** @type {(shard: Shard) => Content[]} */
  const createRow = (shard) => {
    const liveMembers = listLiveMembers(cluster, shard);
    const freshCount = liveMembers.filter(({ replica }) => replica?.hasLease).length;
    return [
      createElement("span", "name", String(shard.id)),
      hasQuorum && !refusesWrites(cluster, shard)
        ? createBadge("success", "accepted")
        : createBadge("failure", "refused"),
      liveMembers.length ? createFreshnessBadge(!freshCount) : createBadge("failure", "refused"),
      `${freshCount} of ${shard.members.length}`,
      formatBytes(shard.documentBytes),
      createElement("div", "long-text", shard.indexUids.join(", ")),
    ];
  };
  const headings = ["Shard", "Writes", "Searches", "Fresh members", "Documents", "Indexes"];
  return createTable(headings, cluster.shards.map(createRow));
}

/** @type {(zone: CriticalZone) => string} */
function describeZoneLoss({ stopsAllWrites, suspendedShards, lostShards }) {
  const writes = stopsAllWrites ? "all writes" : `writes to ${formatShards(suspendedShards)}`;
  const searches = lostShards.length ? `, and searches of ${formatShards(lostShards)}` : "";
  return `its loss would stop ${writes}${searches}`;
}

/** @type {(cluster: Cluster) => HTMLElement} */
function createNotes({ quorum, repair, replication, writeQueue, ...cluster }) {
  const { retainedBytes, retentionBudgetBytes, blockers } = replication;
  const notes = [
    ["Writes wait for", quorum.waitingFor],
    ["Quorum", quorum.isOneRebootFromOutage && "one more reboot would stop writes"],
    ["Forked history", cluster.forkedHistory],
    ["Membership", cluster.membershipBlocker],
    ...cluster.pendingShards.map(({ id, members, waitingFor }) => [
      `Shard ${id} (${members.join(", ")}) is not created yet`,
      waitingFor,
    ]),
    ...cluster.criticalZones.map((zone) => [`Zone ${zone.name}`, describeZoneLoss(zone)]),
    ...repair.replacements.map(({ spare, member, isComplete }) => [
      `Spare ${spare}`,
      `${isComplete ? "has replaced" : "shares the position of"} ${member}`,
    ]),
    ...repair.silentMembers.map(({ name, blocker }) => [`${name} is not replaced`, blocker]),
    ["Irreplaceable until a founder uses --join", repair.irreplaceableVoters.join(", ")],
    ["Oldest unfinished batch", blockers.batch],
    ["Retention", blockers.retentionFloor],
    ["Retained payloads", `${formatBytes(retainedBytes)} of ${formatBytes(retentionBudgetBytes)}`],
    ...writeQueue.map((write) => [
      `Queued ${write.type} of ${write.indexUids.join(", ")}`,
      `${formatBytes(write.payloadBytes)} from ${write.node}, for ${formatDuration(write.queuedMs)}`,
    ]),
  ].filter(([, text]) => text);
  return createElement(
    "ul",
    "summary",
    ...notes.map((it) => createElement("li", "", it.join(": "))),
  );
}

/** @type {(cluster: Cluster, signal: AbortSignal) => Promise<HTMLElement>} */
async function createPlots({ members, lastRegisteredTaskUid }, signal) {
  const metrics = await ignoreForbidden(sendRequest("metrics", signal));
  const [p50, p99] = metrics
    ? findLatencyBoundsMs(metrics.headers.get("lockstep-node"), await metrics.text(), [0.5, 0.99])
    : [];
  /** @type {(replica: Replica) => number} */
  const computeLag = (replica) =>
    Math.max(0, (lastRegisteredTaskUid ?? -1) - (replica.lastAppliedTaskUid ?? -1));
  return createElement(
    "div",
    "plots",
    lagPlot.appendSample(
      members.map(({ name, replica }) => [name, replica ? computeLag(replica) : undefined]),
    ),
    stalenessPlot.appendSample(members.map(({ name, replica }) => [name, replica?.stalenessMs])),
    latencyPlot.appendSample(Object.entries({ p50, p99 })),
  );
}

/** @type {(signal: AbortSignal) => Promise<void>} */
export async function renderCluster(signal) {
  /** @type {Cluster} */
  const cluster = await fetchJson("cluster", signal);
  const plots = await createPlots(cluster, signal);
  const { members, leader } = cluster;
  const freshCount = members.filter(({ replica }) => replica?.hasLease).length;
  setContent(
    "summary",
    createWriteState(cluster),
    ` ${freshCount} of ${formatCount(members.length, "node")} fresh`,
    ` · leader ${(hasMajority(cluster) && leader) || "none"} · term ${cluster.term}`,
    ` · last task ${cluster.lastRegisteredTaskUid ?? "none"} · as seen by ${cluster.name}`,
  );
  const shardTables = cluster.shards.length ? [createShardTable(cluster)] : [];
  const cards = [...shardTables, createMemberTable(cluster)].map((table) => createCard("", table));
  setContent("content", ...cards, createNotes(cluster), plots);
}
