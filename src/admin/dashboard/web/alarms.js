// The banner of alarms. They stay in the tab's storage until they are dismissed.

import {
  createElement, formatCount, getElement, groupBy, renderExpandableList, setText,
} from "./elements.js";

/**
 * @typedef {Pick<import("./sales.js").Sale, "sale" | "sale_id" | "state">} Alarm
 *
 * @typedef {object} AlarmState
 * @property {Alarm[]} alarms Those not dismissed, newest first.
 * @property {string[]} [seenKeys] Those of the last list of alarms. Undefined before the first.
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

/**
 * Raises the alarms that the previous list lacked. The first list raises none.
 * @param {Alarm[]} alarms Those of all sales, also of deleted ones.
 */
export function recordAlarms(alarms) {
  const getKey = (/** @type {Alarm} */ { sale, sale_id, state }) => `${sale} ${sale_id} ${state}`;
  const keys = alarms.map(getKey);
  const seenKeys = new Set(alarmState.seenKeys ?? keys);
  storeState({
    alarms: [...alarms.filter((alarm) => !seenKeys.has(getKey(alarm))), ...alarmState.alarms],
    seenKeys: keys,
  });
}

export function dismissAlarms() {
  storeState({ ...alarmState, alarms: [] });
}

export function hasAlarms() {
  return alarmState.alarms.length > 0;
}

export function renderAlarms() {
  const groups = groupBy(alarmState.alarms, ({ state }) => state);
  const failures = groups.get("failed") ?? [];
  const sellOuts = groups.get("sold_out") ?? [];
  const counts = Object.entries({ FAILED: failures, "SOLD OUT": sellOuts })
    .filter(([, alarms]) => alarms.length > 0)
    .map(([label, alarms]) => `${formatCount(alarms.length)} ${label}`);
  setText("alarm-summary", alarmState.alarms.length > MAX_LISTED_ALARM_COUNT ? counts.join(" · ") : "");
  // Hundreds of sell-outs must not hide a failure.
  renderExpandableList("alarm-list", [...failures, ...sellOuts], MAX_LISTED_ALARM_COUNT, (alarm) => {
    const button = createElement("button", "", `${alarm.sale}: ${ALARM_LABELS[alarm.state]}`);
    button.dataset.id = alarm.sale;
    return button;
  });
  getElement("alarms").hidden = !hasAlarms();
}
