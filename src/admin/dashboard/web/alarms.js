// The banner of alarms. They stay in the tab's storage until they are dismissed.

import { createElement, getElement, renderExpandableList } from "./elements.js";

/**
 * @typedef {Pick<import("./sales.js").Sale, "sale" | "sale_id" | "state">} Alarm
 *
 * @typedef {object} AlarmState
 * @property {Alarm[]} alarms Those not dismissed, newest first.
 * @property {Alarm[]} [closedSales] Sales with holds that may have sold out before their close.
 * @property {string[]} [seenKeys] Those of the last list of sales. Undefined before the first.
 */

const STORAGE_KEY = "alarms";
const MAX_LISTED_ALARM_COUNT = 3;
/** With a page of sales, these fit into one request. */
const MAX_UNREAD_SALE_COUNT = 48;
/** @type {Record<string, string | undefined>} */
export const ALARM_LABELS = { sold_out: "SOLD OUT · alarm fired", failed: "FAILED · data loss" };

/** @type {AlarmState} */
let alarmState = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "null") ?? { alarms: [] };

/** @param {AlarmState} state */
function storeState(state) {
  alarmState = state;
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(state));
}

/**
 * The first list raises no alarm.
 * @param {import("./sales.js").Sale[]} sales All sales, also deleted ones. A name's last entry counts.
 */
export function recordAlarms(sales) {
  // A closed sale with holds has the key of its sell-out, if there was one.
  const getKey = (/** @type {Alarm} */ { sale_id, state }) =>
    `${sale_id} ${state === "closed" ? "sold_out" : state}`;
  const current = [...new Map(sales.map((sale) => [sale.sale, sale])).values()]
    .filter((sale) => sale.state in ALARM_LABELS || (sale.state === "closed" && "hold_seconds" in sale))
    .map(({ sale, sale_id, state }) => ({ sale, sale_id, state }));
  const seenKeys = new Set(alarmState.seenKeys ?? current.map(getKey));
  const unreadKeys = new Set(alarmState.closedSales?.map(getKey));
  const isNew = (/** @type {Alarm} */ alarm) =>
    !seenKeys.has(getKey(alarm)) || unreadKeys.has(getKey(alarm));
  storeState({
    alarms: [...current.filter((alarm) => alarm.state !== "closed" && isNew(alarm)), ...alarmState.alarms],
    closedSales: current.filter((alarm) => alarm.state === "closed" && isNew(alarm)),
    seenKeys: current.map(getKey),
  });
}

/** Returns the names of the closed sales whose readings recordClosedSales needs next. */
export function listUnreadSales() {
  return (alarmState.closedSales ?? []).slice(0, MAX_UNREAD_SALE_COUNT).map(({ sale }) => sale);
}

/**
 * Raises the alarm of each sale that has sold out and closed between two lists.
 * @param {import("./sales.js").Reading[]} readings
 */
export function recordClosedSales(readings) {
  const remainingCounts = new Map(
    readings.filter(({ state }) => state === "closed").map((read) => [read.sale, read.remaining]),
  );
  const closedSales = alarmState.closedSales ?? [];
  const newAlarms = closedSales
    .filter(({ sale }) => remainingCounts.get(sale) === 0)
    .map((alarm) => ({ ...alarm, state: "sold_out" }));
  storeState({
    ...alarmState,
    alarms: [...newAlarms, ...alarmState.alarms],
    closedSales: closedSales.filter(({ sale }) => !remainingCounts.has(sale)),
  });
}

export function dismissAlarms() {
  storeState({ ...alarmState, alarms: [] });
}

export function hasAlarms() {
  return alarmState.alarms.length > 0;
}

export function renderAlarms() {
  renderExpandableList("alarm-list", alarmState.alarms, MAX_LISTED_ALARM_COUNT, (alarm) => {
    const button = createElement("button", "", `${alarm.sale}: ${ALARM_LABELS[alarm.state]}`);
    button.dataset.id = alarm.sale;
    return button;
  });
  getElement("alarms").hidden = !hasAlarms();
}
