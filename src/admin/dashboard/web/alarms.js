// The banner of alarms. They stay in the tab's storage until they are dismissed.

import { createElement, getElement, renderExpandableList } from "./elements.js";

/**
 * @typedef {Pick<import("./sales.js").Sale, "sale" | "sale_id" | "state">} Alarm
 *
 * @typedef {object} AlarmState
 * @property {Alarm[]} alarms Those not dismissed, newest first.
 * @property {string[]} [seenKeys] Those of the last list of sales. Undefined before the first.
 */

const STORAGE_KEY = "alarms";
const MAX_LISTED_ALARM_COUNT = 3;
/** @type {Record<string, string | undefined>} */
export const ALARM_LABELS = { sold_out: "SOLD OUT · alarm fired", failed: "FAILED · data loss" };

/** @type {AlarmState} */
let alarmState = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "null") ?? { alarms: [] };

/** @param {AlarmState} state */
function storeState(state) {
  alarmState = state;
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(state));
}

/** @param {Alarm[]} sales The list of all sales. The first list raises no alarm. */
export function recordAlarms(sales) {
  const getKey = (/** @type {Alarm} */ sale) => `${sale.sale_id} ${sale.state}`;
  const current = sales
    .filter(({ state }) => state in ALARM_LABELS)
    .map(({ sale, sale_id, state }) => ({ sale, sale_id, state }));
  const seenKeys = new Set(alarmState.seenKeys ?? current.map(getKey));
  storeState({
    alarms: [...current.filter((alarm) => !seenKeys.has(getKey(alarm))), ...alarmState.alarms],
    seenKeys: current.map(getKey),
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
