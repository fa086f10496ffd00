// Shows the cluster's status: its health, members, shards, builds and open snapshots.

/** @import { Index, Member, Replica, ReplicaReport, Status } from "./types.js" */
import { byId, element, show, table } from "./dom.js";
import { bytes, count, duration } from "./format.js";

const MAX_SNAPSHOTS = 20;
const MEANINGS = {
  green: "Every replica is caught up and voting.",
  yellow: "Everything works, but some replica is away, behind or being moved. Wait for green before you stop another member.",
  red: "Some requests wait and then fail. None gets a partial or stale answer.",
};

/** @param {Status} status */
export function showCluster(status) {
  show(
    byId("problems"),
    element("h1", `state ${status.health}`, `Cluster ${status.cluster} is ${status.health}`),
    element("p", "muted", MEANINGS[status.health]),
    ...status.problems.map(({ health, message }) => element("p", health === "red" ? "problem red" : "problem yellow", ...withCode(message))),
  );
  show(
    byId("shards"),
    ...status.indexes.map((index) => renderIndex(index, status)),
    status.indexes.length === 0 && element("p", "empty", "There is no index yet."),
    ...status.moves.map(({ index, shard, stage, from, to }) => {
      const what = index === null ? "the map" : `${index}, shard ${shard},`;
      return element("p", "muted", `A replica of ${what} is moving`, from && ` from ${from}`, to && ` to ${to}`, `: ${stage}.`);
    }),
  );
  const members = [...status.stores.map((it) => memberRow(it, "database")), ...status.nodes.map((it) => memberRow(it, "map"))];
  show(byId("members"), table(["Name", "State", "Role", "Peer address", "Free disk"], members));
  show(byId("snapshots"), ...renderSnapshots(status));
}

/** @param {string} message One that has its commands in backticks. */
function withCode(message) {
  return message.split("`").map((part, at) => (at % 2 ? element("code", "", part) : part));
}

/**
 * @param {Member} member
 * @param {string} groupName
 */
function memberRow({ name, zone, up, state, group, address, disk }, groupName) {
  return [
    zone ? `${name} (${zone})` : name,
    element("span", up ? "state green" : "state red", up ? "up" : "down", state && state !== "serving" && `, ${state}`),
    group && `${groupName} ${group.leading ? "leader" : group.voting ? "follower" : "non-voter"}`,
    address,
    disk && bytes(disk.free_bytes),
  ];
}

/**
 * Adds a figure up over an index's shards, taking each one's largest replica.
 * @param {Index} index
 * @param {(report: ReplicaReport) => number} figure
 */
function total(index, figure) {
  const ofShards = index.shards.map(({ replicas }) => Math.max(0, ...replicas.map(({ report }) => (report ? figure(report) : 0))));
  return ofShards.reduce((sum, value) => sum + value, 0);
}

/**
 * @param {Index} index
 * @param {Status} status
 */
function renderIndex(index, status) {
  const rows = count(total(index, (it) => it.live_versions), "row");
  const facts = `${rows} · ${count(index.shards.length, "shard")} · ${bytes(total(index, (it) => it.disk_bytes))} per copy`;
  const placements = status.nodes.map(({ name }) => [
    name,
    ...index.shards.map(({ replicas }) => renderReplica(replicas.find(({ node }) => node === name))),
  ]);
  return element(
    "div",
    "index scrolls",
    element("h3", "", index.name, " ", renderBuild(index) ?? element("span", "muted", facts)),
    table(["Node", ...index.shards.map((shard) => `Shard ${shard.number}`)], placements.filter((row) => row.slice(1).some(Boolean))),
  );
}

/** @param {Index} index */
function renderBuild({ name, build }) {
  if (!build) return undefined;
  const bar = Object.assign(element("progress", ""), { ariaLabel: `Building ${name}`, value: build.scanned });
  return element("span", "muted", bar, ` building: ${Math.floor(100 * build.scanned)}% read, ${count(build.rows, "row")}`);
}

/** @param {Replica | undefined} replica */
function renderReplica(replica) {
  if (!replica) return undefined;
  const { report, lag } = replica;
  if (!report || report.failed) return element("span", "replica red", report ? "failed" : "away");
  if (!report.ready || !report.group.voting) return element("span", "replica yellow", report.ready ? "catching up" : "building");
  const role = report.group.leading ? "leader" : "follower";
  return element("span", `replica green ${role}`, role, Boolean(lag) && `, lag ${lag}`);
}

/** @param {Status} status */
function renderSnapshots({ snapshots, cleanup, indexes }) {
  const off = cleanup?.automatic === false && element("p", "problem yellow", ...withCode("Cleanup is off. `snapdex cleanup --on` turns it on."));
  if (snapshots.length === 0) return [element("p", "empty", "No snapshot is open."), off];
  const oldest = snapshots.toSorted((a, b) => b.age_seconds - a.age_seconds).slice(0, MAX_SNAPSHOTS);
  const rows = oldest.map(({ holder, age_seconds, position }) => [
    holder,
    duration(age_seconds),
    position === cleanup?.held_by?.position && element("span", "state yellow", "held back by it"),
  ]);
  const held = indexes.flatMap((index) => {
    const versions = total(index, (it) => it.pinned_versions);
    return versions ? [`${count(versions, "old row version")} in ${index.name}`] : [];
  });
  return [
    table(["Held by", "Open for", "Cleanup"], rows),
    snapshots.length > oldest.length && element("p", "note", `These are the oldest of ${snapshots.length}.`),
    element("p", "note", `Snapshots keep ${held.join(", ") || "no old row versions"}.`),
    off,
  ];
}
