// The granted seats of the sales that match the filter, now and over time.

import {
  createBar, formatCount, formatDuration, getElement, setFraction, setText, updateChildren,
} from "./elements.js";

/**
 * @typedef {object} Sample
 * @property {number} time
 * @property {Map<string, number>} increases By sale name, since the previous sample.
 */

const HISTORY_DURATION_MS = 15 * 60 * 1000;
const MIN_CHART_DURATION_MS = 30 * 1000;
const RATE_DURATION_MS = 5000;

/** @type {Map<string, number> | undefined} */
let grantedCounts;
/** @type {Sample[]} Oldest first. */
let samples = [];

/** @param {Record<string, number>} counts The granted seats, by sale name. */
export function recordSeats(counts) {
  const time = Date.now();
  const previousCounts = grantedCounts;
  grantedCounts = new Map(Object.entries(counts));
  const increases = new Map();
  for (const [sale, count] of grantedCounts) {
    const increase = previousCounts ? count - (previousCounts.get(sale) ?? 0) : 0;
    if (increase > 0) {
      increases.set(sale, increase);
    }
  }
  samples = [
    ...samples.filter((sample, index) => index === 0 || sample.time >= time - HISTORY_DURATION_MS),
    { time, increases },
  ];
}

/**
 * Returns the granted seats of `names` after each sample, given that they are `total` now.
 * @param {Set<string>} names
 * @param {number} total
 */
function listPoints(names, total) {
  let count = total;
  return [...samples].reverse().map(({ time, increases }) => {
    const point = { time, count };
    for (const [sale, increase] of increases) {
      count -= names.has(sale) ? increase : 0;
    }
    return point;
  }).reverse();
}

/**
 * @param {{time: number, count: number}[]} points
 * @param {number} capacity
 */
function renderChart(points, capacity) {
  const now = Date.now();
  const duration =
    Math.min(HISTORY_DURATION_MS, Math.max(MIN_CHART_DURATION_MS, now - points[0].time));
  const getX = (/** @type {number} */ time) => Math.max(0, 100 - (100 * (now - time)) / duration);
  const getY = (/** @type {number} */ count) => 100 - (100 * count) / capacity;
  // A count stays the same until the next sample.
  const steps = points.map(({ time, count }) => `H${getX(time)} V${getY(count)}`);
  getElement("seat-area").setAttribute("d", `M${getX(points[0].time)} 100 ${steps.join(" ")} H100 V100`);
  const count = points[points.length - 1].count;
  const earlier = points.filter(({ time }) => time <= now - RATE_DURATION_MS).pop() ?? points[0];
  const rate = Math.round((1000 * (count - earlier.count)) / RATE_DURATION_MS);
  setText("seat-note", `last ${formatDuration(duration)} · now ${formatCount(rate)} seats/s`);
}

/** @param {import("./sales.js").Sale[]} sales Those that match the filter. */
export function renderSeats(sales) {
  const counts = grantedCounts;
  getElement("seats").hidden = counts === undefined || sales.length === 0;
  if (counts === undefined || sales.length === 0) {
    return;
  }
  const capacity = sales.reduce((sum, sale) => sum + sale.capacity, 0);
  const granted = sales.reduce((sum, { sale }) => sum + (counts.get(sale) ?? 0), 0);
  const bar = createBar(
    "div",
    `${formatCount(granted)} of ${formatCount(capacity)} granted in ` +
      `${formatCount(sales.length)} ${sales.length === 1 ? "sale" : "sales"}`,
    `${Math.floor((100 * granted) / capacity)}%`,
  );
  updateChildren(getElement("seat-total"), [setFraction(bar, granted / capacity)]);
  renderChart(listPoints(new Set(sales.map(({ sale }) => sale)), granted), capacity);
}
