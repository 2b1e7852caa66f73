// The summary, the outages and the lists of problems and warnings.

import {
  createElement, formatDuration, getElement, groupBy, renderExpandableList, setText, updateChildren,
} from "./elements.js";

/**
 * @typedef {import("./dashboard.js").Overview} Overview
 * @typedef {import("./tree.js").ClusterNode} ClusterNode
 */

const RESTART_NOTICE_MS = 15 * 60 * 1000;
const MAX_LISTED_MESSAGE_COUNT = 6;

/** @param {ClusterNode} node */
export function hasRecentRestart(node) {
  return (node.restart_age_ms ?? Infinity) < RESTART_NOTICE_MS;
}

/**
 * Returns the replicas of each Raft group, by the group's name.
 * @param {ClusterNode[]} nodes
 */
export function groupReplicas(nodes) {
  const replicas = nodes.filter(({ role }) => role === "root" || role === "shard");
  return groupBy(replicas, (node) => node.id.replace(/-\d+$/, ""));
}

/**
 * Returns why a group cannot commit, or undefined if it can or may.
 * @param {string} name
 * @param {ClusterNode[]} replicas
 */
function findGroupOutage(name, replicas) {
  const readyCount = replicas.filter((node) => node.ready).length;
  if (replicas.some((node) => node.token_refused || node.raft_state === "leader")) {
    return undefined;
  }
  return 2 * readyCount > replicas.length
    ? `${name} has no leader`
    : `${name} has lost its quorum (${readyCount} of ${replicas.length} replicas ready)`;
}

/**
 * Returns a description if no replica of a shard has a connection to any root replica.
 * @param {string} name
 * @param {ClusterNode[]} replicas
 * @param {ClusterNode[]} roots
 */
function findRootPartition(name, replicas, roots) {
  const isCutOff = replicas.every(
    (node) => node.ready && roots.every(({ id }) => node.disconnected_peers?.includes(id)),
  );
  return isCutOff ? `${name} has no connection to the root` : undefined;
}

/** @param {Overview} overview */
function listOutages({ nodes, sales_error: salesError }) {
  if (nodes.every((node) => !node.reachable && !node.token_refused)) {
    return ["No node answers: the cluster is down, or the dashboard's host is cut off from it."];
  }
  if (nodes.some((node) => node.lost_commits)) {
    return ["No seats can be sold: root has lost commits."];
  }
  const groups = groupReplicas(nodes);
  const roots = groups.get("root") ?? [];
  // A gateway that lists the sales has reached the root, even if the dashboard cannot.
  const rootOutage = salesError && findGroupOutage("root", roots);
  groups.delete("root");
  const shardOutages = [...groups].flatMap(
    ([name, group]) => findGroupOutage(name, group) ?? findRootPartition(name, group, roots) ?? [],
  );
  if (rootOutage || shardOutages.length === groups.size) {
    return [`No seats can be sold: ${rootOutage || shardOutages.join("; ")}.`];
  }
  if (!nodes.some((node) => node.role === "gateway" && (node.ready || node.token_refused))) {
    return ["No seats can be sold: no gateway is ready."];
  }
  return shardOutages.map(
    (outage) => `No seats can be sold to 1 in ${groups.size} keys, and reads fail: ${outage}.`,
  );
}

/** @param {Overview} overview */
export function renderHealth(overview) {
  const { nodes, problems, warnings, sales_error: salesError, alarms_error: alarmsError } = overview;
  const refusedCount = nodes.filter((node) => node.token_refused).length;
  const readyCount = nodes.filter((node) => node.ready).length;
  setText(
    "summary",
    refusedCount === nodes.length
      ? "State unknown: the nodes refuse the dashboard's token"
      : `${readyCount} of ${nodes.length} nodes ready` +
          (refusedCount > 0 ? `, ${refusedCount} unknown` : ""),
  );
  getElement("summary").classList.toggle("unhealthy", problems.length > 0);
  getElement("summary").classList.toggle("unknown", refusedCount > 0);
  const restarts = nodes.filter(hasRecentRestart).map(
    (node) =>
      `${node.id} restarted ${formatDuration(node.restart_age_ms ?? 0)} ago` +
      (node.restart_count === 1 ? "" : `, ${node.restart_count} times in all`),
  );
  const banners = listOutages(overview).map((text) => createElement("p", "banner", text));
  updateChildren(getElement("outages"), banners);
  /** @type {(id: string, texts: string[]) => void} */
  const renderList = (id, texts) =>
    renderExpandableList(id, texts, MAX_LISTED_MESSAGE_COUNT, (text) =>
      createElement("li", "", text),
    );
  renderList("problems", problems);
  const salesWarnings = salesError ? [`the list of sales is not updating: ${salesError}`] : [];
  const alarmWarnings = alarmsError ? [`the alarms are not updating: ${alarmsError}`] : [];
  renderList("warnings", [...salesWarnings, ...alarmWarnings, ...warnings, ...restarts]);
}
