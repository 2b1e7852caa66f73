// Signs in, polls the dashboard's server and renders the page.

import { dismissAlarms, hasAlarms, recordAlarms, renderAlarms } from "./alarms.js";
import { formatDuration, getElement, getInput, setText } from "./elements.js";
import { renderHealth } from "./health.js";
import { SaleView } from "./sales.js";
import { recordSeats } from "./seats.js";
import { addTreeListeners, renderTree } from "./tree.js";

/**
 * @typedef {object} Overview
 * @property {string} cluster_id
 * @property {string[]} problems
 * @property {string[]} warnings
 * @property {number} message_limit
 * @property {import("./tree.js").ClusterNode[]} nodes
 * @property {number} nodes_age_ms
 * @property {import("./sales.js").Reading[]} sales
 * @property {number} sales_version
 * @property {number} [sales_age_ms]
 * @property {string} [sales_error]
 * @property {number} alarms_version
 * @property {number} seats_version
 * @property {string} [alarms_error]
 */

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const TOKEN_STORAGE_KEY = "token";
const LOGIN_MESSAGE_KEY = "login-message";

/** @type {{overview: Overview, receiveTime: number} | undefined} */
let latest;
const saleView = new SaleView(renderPage);

function renderPage() {
  if (latest === undefined) {
    return;
  }
  const { overview, receiveTime } = latest;
  const elapsedTime = Date.now() - receiveTime;
  /** @param {number | undefined} age */
  const describeAge = (age) =>
    age === undefined ? "unknown" : `as of ${formatDuration(age + elapsedTime)} ago`;
  // Without a shard, the list is renewed but no reading is.
  const failedAges = overview.sales.map(({ age_ms, error }) => (error ? (age_ms ?? 0) : 0));
  const salesAge = overview.sales_age_ms === undefined
    ? undefined
    : Math.max(overview.sales_age_ms, ...failedAges);
  setText("age", `nodes ${describeAge(overview.nodes_age_ms)} · sales ${describeAge(salesAge)}`);
  document.title = `${hasAlarms() ? "ALARM · " : ""}tallytree ${overview.cluster_id}`;
  renderAlarms();
  renderHealth(overview);
  saleView.renderSales(overview.sales, elapsedTime);
  renderTree(overview.nodes, overview.message_limit);
  getElement("overview").hidden = false;
}

/** @param {string} message An empty message clears the error. */
function showError(message) {
  setText("error", message);
  getElement("error").hidden = message === "";
  for (const id of ["summary", "outages", "overview", "details"]) {
    getElement(id).classList.toggle("stale", message !== "");
  }
}

/**
 * Reloads the page, so that neither the token nor any data stays in it.
 * @param {string} message
 */
function signOut(message) {
  sessionStorage.removeItem(TOKEN_STORAGE_KEY);
  sessionStorage.setItem(LOGIN_MESSAGE_KEY, message);
  location.reload();
}

/**
 * Returns the parsed body. Never settles if the server refuses `token`.
 * @param {string} path
 * @param {string} token
 */
async function fetchDocument(path, token) {
  const response = await fetch(path, {
    // Escapes what a header cannot hold, so that the server refuses such a token like any other.
    headers: { Authorization: `Bearer ${token.trim().replace(/[^!-~]/g, "?")}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => {
    throw new Error("the dashboard's server does not answer");
  });
  if (response.status === 401 || response.status === 403) {
    signOut("The token was refused; expected a monitor or admin token.");
    return new Promise(() => {});
  }
  // A proxy's error page is not JSON.
  const body = await response.json().catch(() => undefined);
  if (!response.ok || body === undefined) {
    throw new Error(body?.detail ?? `the dashboard's reply is invalid (status ${response.status})`);
  }
  return body;
}

/** @param {string} token */
async function watchCluster(token) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
  getElement("login").hidden = true;
  getElement("sign-out").hidden = false;
  for (let salesVersion = 0, alarmsVersion = 0, seatsVersion = 0; ; ) {
    try {
      const names = saleView.listVisibleSales().map(({ sale }) => sale);
      /** @type {Overview} */
      const overview = await fetchDocument(`v1/overview?sales=${names.join()}`, token);
      latest = { overview, receiveTime: Date.now() };
      if (overview.alarms_version !== 0 && overview.alarms_version !== alarmsVersion) {
        recordAlarms((await fetchDocument("v1/alarms", token)).alarms);
        alarmsVersion = overview.alarms_version;
      }
      // The first list of alarms raises none, so no sale may be shown as open before it.
      if (alarmsVersion !== 0 && overview.sales_version !== 0 && overview.sales_version !== salesVersion) {
        saleView.replaceSales((await fetchDocument("v1/sales", token)).sales);
        salesVersion = overview.sales_version;
      }
      if (overview.seats_version !== 0 && overview.seats_version !== seatsVersion) {
        recordSeats((await fetchDocument("v1/seats", token)).granted);
        seatsVersion = overview.seats_version;
      }
      showError("");
    } catch (error) {
      showError(`Not updating: ${error instanceof Error ? error.message : error}`);
    }
    renderPage();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

addTreeListeners(renderPage);
getElement("dismiss-alarms").addEventListener("click", () => {
  dismissAlarms();
  renderPage();
});
getElement("sign-out").addEventListener("click", () => {
  sessionStorage.clear();
  signOut("");
});
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  void watchCluster(getInput("token").value);
  getInput("token").value = "";
});

const storedToken = sessionStorage.getItem(TOKEN_STORAGE_KEY);
if (storedToken === null) {
  setText("login-error", sessionStorage.getItem(LOGIN_MESSAGE_KEY) ?? "");
  sessionStorage.removeItem(LOGIN_MESSAGE_KEY);
  getElement("login").hidden = false;
  getElement("token").focus();
} else {
  void watchCluster(storedToken);
}
