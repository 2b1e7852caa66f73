// The nodes, and the details of the selected one.

import {
  createBar, createElement, createField, formatCount, formatDuration, getElement, getViewSetting,
  groupBy, setFraction, setText, setViewSetting, updateChildren,
} from "./elements.js";
import { groupReplicas, hasRecentRestart } from "./health.js";

/**
 * @typedef {object} ClusterNode
 * @property {string} id
 * @property {"root" | "shard" | "combiner" | "gateway"} role
 * @property {string} host
 * @property {boolean} reachable
 * @property {boolean} ready
 * @property {boolean} [token_refused]
 * @property {string[]} parents
 * @property {string[]} [active_parents]
 * @property {string[]} [disconnected_peers]
 * @property {boolean | null} [lost_commits]
 * @property {string | null} [raft_state]
 * @property {number | null} [term]
 * @property {number} [messages_per_second]
 * @property {number} [peak_messages_per_second]
 * @property {number} [pending_claims]
 * @property {number} [client_connections]
 * @property {number} [resident_bytes]
 * @property {number} [certificate_seconds_left]
 * @property {number | null} [clock_skew_seconds]
 * @property {number} [restart_count]
 * @property {number} [restart_age_ms]
 * @property {string} [error]
 */

/** @type {Record<string, number | undefined>} */
const ARROW_STEPS = { ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1 };

/**
 * @param {ClusterNode} node
 * @param {number} limit
 */
function findFault(node, limit) {
  const isOverLimit = (node.messages_per_second ?? 0) > limit;
  return [
    { applies: node.token_refused, className: "refused", symbol: "–", label: "unknown" },
    { applies: !node.reachable, className: "unreachable", symbol: "×", label: "down" },
    { applies: node.raft_state === "fenced", className: "unready", symbol: "?", label: "fenced" },
    { applies: !node.ready, className: "unready", symbol: "?", label: "not ready" },
    { applies: isOverLimit, className: "over-limit", symbol: "!", label: "over limit" },
  ].find(({ applies }) => applies);
}

/**
 * Returns a small cell for a gateway, and a labelled bar for any other node.
 * @param {ClusterNode} node
 * @param {number} limit
 */
function createNodeElement(node, limit) {
  const rate = node.messages_per_second;
  const fault = findFault(node, limit);
  const isLeader = node.raft_state === "leader";
  const restartMark = hasRecentRestart(node) ? "↻" : "";
  const label = `${node.id}${isLeader ? " ★" : ""} ${restartMark}`;
  const element =
    node.role === "gateway"
      ? createElement("button", "cell", fault?.symbol ?? restartMark)
      : createBar("button", label, fault?.label ?? formatCount(rate));
  element.classList.add("node", fault?.className ?? "ready");
  element.classList.toggle("leader", isLeader);
  element.dataset.id = node.id;
  element.title = element.ariaLabel = `${node.id} on ${node.host}: ${fault?.label ?? "ready"}`;
  element.ariaPressed = String(node.id === getViewSetting("node"));
  element.tabIndex = -1;
  return setFraction(element, (rate ?? 0) / limit);
}

/**
 * @param {string} title
 * @param {ClusterNode[]} nodes
 * @param {HTMLElement[]} cards
 */
function createLevel(title, nodes, cards) {
  const rates = nodes.flatMap((node) => node.messages_per_second ?? []);
  const busiest = formatCount(rates.length > 0 ? Math.max(...rates) : undefined);
  return [
    createElement("h3", "", `${title} `, createElement("small", "", `busiest ${busiest}/s`)),
    createElement("div", "level", ...cards),
  ];
}

/**
 * @param {ClusterNode[]} nodes
 * @param {number} limit
 */
function createTree(nodes, limit) {
  const nodesById = new Map(nodes.map((node) => [node.id, node]));
  const nodesByRole = groupBy(nodes, (node) => node.role);
  /** @type {(node: ClusterNode | undefined) => number} */
  const getDepth = (node) => (node ? 1 + getDepth(nodesById.get(node.parents[0])) : 0);
  /** @param {ClusterNode[]} members */
  const createElements = (members) => members.map((node) => createNodeElement(node, limit));

  const groups = [...groupReplicas(nodes).values()];
  const groupCards = groups.map((group) => createElement("div", "card", ...createElements(group)));
  const replicaLevel = createLevel("Root and shards", groups.flat(), groupCards);
  const gateways = nodesByRole.get("gateway") ?? [];
  /** @type {(heading: HTMLElement, members: ClusterNode[]) => HTMLElement} */
  const createGatewayCard = (heading, members) =>
    createElement("div", "card", heading, createElement("div", "cells", ...createElements(members)));
  if (!nodesByRole.has("combiner")) {
    const cards = [...groupBy(gateways, (node) => node.host)].map(([host, members]) =>
      createGatewayCard(createElement("small", "", host), members),
    );
    return [...replicaLevel, ...createLevel("Gateways, by host", gateways, cards)];
  }
  const gatewaysByParent = groupBy(
    gateways,
    (node) => node.active_parents?.find((id) => nodesById.has(id)) ?? node.parents[0],
  );
  const levels = [...groupBy(nodesByRole.get("combiner") ?? [], getDepth)].sort(
    ([left], [right]) => left - right,
  );
  const combinerLevels = levels.flatMap(([, combiners], index) => {
    const cards = combiners.map((combiner) =>
      createGatewayCard(createNodeElement(combiner, limit), gatewaysByParent.get(combiner.id) ?? []),
    );
    const isLowest = index === levels.length - 1;
    const title = isLowest ? "Combiners, each with the gateways that use it" : "Upper combiners";
    return createLevel(title, combiners, cards);
  });
  return [...replicaLevel, ...combinerLevels];
}

/**
 * @param {ClusterNode} node
 * @param {number} limit
 */
function createDetails(node, limit) {
  const { certificate_seconds_left: validity, resident_bytes: memory } = node;
  const restartAge = formatDuration(node.restart_age_ms ?? 0);
  const fields = {
    Host: node.host,
    State: findFault(node, limit)?.label ?? "ready",
    Error: node.error,
    Raft: node.raft_state && `${node.raft_state} in term ${node.term}`,
    Parents: node.active_parents?.join(", ") || undefined,
    "Messages/s": node.messages_per_second,
    "Peak messages/s": node.peak_messages_per_second,
    "Pending claims": node.pending_claims,
    Connections: node.client_connections,
    Memory: memory && `${formatCount(Math.round(memory / 2 ** 20))} MiB`,
    "Clock skew": node.clock_skew_seconds?.toFixed(3).concat(" s"),
    Certificate: validity && (validity > 0 ? `${formatDuration(1000 * validity)} left` : "expired"),
    Restarts: node.restart_count && `${node.restart_count}, the last ${restartAge} ago`,
  };
  return Object.entries(fields).flatMap(([name, value]) => {
    if (value === undefined || value === null) {
      return [];
    }
    return createField(name, typeof value === "number" ? formatCount(value) : value);
  });
}

function listNodeElements() {
  return [...getElement("tree").querySelectorAll("button")];
}

/**
 * @param {ClusterNode[]} nodes
 * @param {number} limit
 */
export function renderTree(nodes, limit) {
  setText(
    "tree-note",
    `messages/s, filled up to the limit of ${formatCount(limit)} · ★ leader · × down · ` +
      "? not ready · ! over the limit · ↻ restarted · select a node for its details",
  );
  const focusedId = listNodeElements().find((node) => node === document.activeElement)?.dataset.id;
  updateChildren(getElement("tree"), createTree(nodes, limit));
  const selectedNode = nodes.find((node) => node.id === getViewSetting("node"));
  // The tree is one tab stop. A gateway that has changed its parent has a new element.
  const elements = listNodeElements();
  const currentId = focusedId ?? selectedNode?.id;
  const current = elements.find((element) => element.dataset.id === currentId) ?? elements[0];
  current.tabIndex = 0;
  if (focusedId !== undefined) {
    current.focus({ preventScroll: true });
  }
  getElement("details").hidden = selectedNode === undefined;
  setText("details-title", selectedNode?.id ?? "");
  updateChildren(getElement("details-list"), selectedNode ? createDetails(selectedNode, limit) : []);
}

/** @param {() => void} handleChange Called when the operator changes the selected node. */
export function addTreeListeners(handleChange) {
  const selectNode = (/** @type {HTMLElement | undefined} */ element) => {
    setViewSetting("node", element?.dataset.id ?? "");
    handleChange();
    // The details take their height from the tree's viewport.
    element?.scrollIntoView({ block: "nearest" });
  };
  getElement("tree").addEventListener("click", (event) => {
    const element = listNodeElements().find((node) => event.composedPath().includes(node));
    if (element) {
      selectNode(element);
    }
  });
  getElement("tree").addEventListener("keydown", (event) => {
    const elements = listNodeElements();
    const index = elements.findIndex((element) => element === event.target);
    const next = elements[index + (ARROW_STEPS[event.key] ?? NaN)];
    if (next) {
      event.preventDefault();
      next.focus();
      selectNode(next);
    } else if (event.key === "Escape") {
      selectNode(undefined);
    }
  });
  getElement("close-details").addEventListener("click", () => {
    listNodeElements().find((element) => element.tabIndex === 0)?.focus({ preventScroll: true });
    selectNode(undefined);
  });
}
