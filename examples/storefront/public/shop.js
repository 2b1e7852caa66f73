// Shows the availability, and takes one order at a time from its claim to its payment.

import { claimBestSeats, readAvailability, sendKeyRequest, session } from "./gateway.js";

/** @import { Reply, Show } from "./gateway.js" */
/**
 * @typedef {object} Order Stored before its first attempt, so that a reload repeats the same claim.
 * @property {string} key
 * @property {Parameters<typeof claimBestSeats>[1]} request
 * @property {Reply} [state] The last lookup, or the claim's refusal.
 */

const POLL_INTERVAL_MS = 1000;
const STORAGE_KEY = `order:${session.customer}`;
const PENDING_STATUSES = ["held", "offered", "waiting"];
/** @type {Record<string, string>} By status or code. */
const HEADINGS = {
  claiming: "Finding your seats…",
  held: "Your seats are held",
  offered: "Seats have come back for you",
  waiting: "You are on the waitlist",
  confirmed: "You're going!",
  released: "You have cancelled this order",
  expired: "The time to pay has run out",
  sold_out: "These seats have just sold out",
  customer_limit: "That is more than the limit per fan",
  not_open: "The sale is not open",
};
const money = new Intl.NumberFormat("en", {
  style: "currency",
  currency: "EUR",
  maximumFractionDigits: 0,
});

/** @type {Order | null} */
let order = JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "null");
/** @type {Map<string, Awaited<ReturnType<typeof readAvailability>>[number]>} */
let counts = new Map();
/** The requests for the order run one after another, so that no reply replaces a later one. */
let orderQueue = Promise.resolve();

/**
 * @param {string} selector
 * @param {ParentNode} parent
 * @returns {HTMLElement}
 */
function findElement(selector, parent = document) {
  return /** @type {HTMLElement} */ (parent.querySelector(selector));
}

/** @param {string} id */
function cloneTemplate(id) {
  const template = /** @type {HTMLTemplateElement} */ (findElement(id));
  return /** @type {HTMLElement} */ (template.content.children[0].cloneNode(true));
}

function getQuantity() {
  return Number(/** @type {HTMLInputElement} */ (findElement("[name=quantity]:checked")).value);
}

/** @param {Show} show */
function hasSeats(show) {
  return show.sections.some(({ sale }) => (counts.get(sale)?.remaining ?? 0) > 0);
}

/** @param {Order | null} newOrder */
function storeOrder(newOrder) {
  order = newOrder;
  localStorage.setItem(STORAGE_KEY, JSON.stringify(order));
  renderOrder();
}

/** @param {(order: Order) => Promise<Reply | undefined>} readState */
function updateOrder(readState) {
  const key = order?.key;
  orderQueue = orderQueue.then(async () => {
    const state = order && order.key === key ? await readState(order) : undefined;
    if (state && order && order.key === key) {
      storeOrder({ ...order, state });
    }
  });
  return orderQueue;
}

/** @param {Order} order */
async function advanceOrder({ key, request, state }) {
  if (state && !PENDING_STATUSES.includes(state.status ?? "")) {
    return undefined;
  }
  // A repeated claim gets its first reply, so only a lookup has the current status.
  const claim = state ?? (await claimBestSeats(key, request));
  return claim.sale ? sendKeyRequest("lookup", claim.sale, key) : claim;
}

/** @param {Order} order */
async function payForOrder({ key, state }) {
  const sale = state?.sale ?? "";
  const response = await fetch(`/api/pay?${new URLSearchParams({ sale, key })}`, {
    method: "POST",
  }).catch(() => null);
  findElement("#error").hidden = response?.ok ?? false;
  return sendKeyRequest("lookup", sale, key);
}

/** @param {Order} order */
async function releaseOrder({ key, state }) {
  await sendKeyRequest("release", state?.sale ?? "", key);
  return sendKeyRequest("lookup", state?.sale ?? "", key);
}

/** @param {Show} show */
function startOrder(show) {
  const quantity = getQuantity();
  const sales = show.sections.map(({ sale }) => sale);
  const waitlist = !hasSeats(show);
  if (waitlist) {
    // A claim joins the waitlist of one sale, so choose the shortest.
    const getLength = (/** @type {string} */ sale) =>
      (counts.get(sale)?.waiting ?? 0) - (counts.get(sale)?.returned ?? 0);
    sales.sort((left, right) => getLength(left) - getLength(right)).splice(1);
  }
  findElement("#error").hidden = true;
  storeOrder({
    key: `{${session.customer}}${crypto.randomUUID()}`,
    request: { sales, quantity, min_quantity: quantity, waitlist },
  });
  void updateOrder(advanceOrder);
}

/** @param {Show} show */
function createShow(show) {
  const element = cloneTemplate("#show-template");
  element.dataset.city = show.city;
  findElement("h2", element).textContent = show.city;
  findElement(".venue", element).textContent = show.venue;
  findElement("time", element).textContent = new Date(show.date).toLocaleDateString("en", {
    weekday: "short",
    month: "long",
    day: "numeric",
    timeZone: "UTC",
  });
  for (const { sale, name, price } of show.sections) {
    const row = findElement("ul", element).appendChild(cloneTemplate("#section-template"));
    row.dataset.sale = sale;
    findElement(".name", row).textContent = name;
    findElement(".price", row).textContent = money.format(price);
  }
  findElement("button", element).onclick = () => startOrder(show);
  return element;
}

function renderAvailability() {
  for (const show of session.catalog) {
    for (const { sale } of show.sections) {
      const { remaining = 0, capacity = 1 } = counts.get(sale) ?? {};
      const row = findElement(`[data-sale="${sale}"]`);
      findElement(".remaining", row).textContent = remaining
        ? `${remaining.toLocaleString("en")} left`
        : "Sold out";
      findElement(".bar div", row).style.width = `${(100 * remaining) / capacity}%`;
    }
    const button = findElement(`[data-city="${show.city}"] button`);
    button.textContent = hasSeats(show) ? "Get the best seats" : "Join the waitlist";
    button.classList.toggle("secondary", !hasSeats(show));
    button.removeAttribute("disabled");
  }
}

function renderOrder() {
  const dialog = /** @type {HTMLDialogElement} */ (findElement("dialog"));
  if (!order) {
    dialog.close();
    return;
  }
  const { sale, seats = [], position, code, detail, expires_at: expiresAt } = order.state ?? {};
  const status = code ?? order.state?.status ?? "claiming";
  const show = session.catalog.find(({ sections }) =>
    sections.some((section) => section.sale === sale),
  );
  const section = show?.sections.find((candidate) => candidate.sale === sale);
  const isPayable = status === "held" || status === "offered";
  const seconds = Math.max(0, Math.ceil((Date.parse(expiresAt ?? "") - Date.now()) / 1000));
  dialog.dataset.status = status;
  findElement("#heading").textContent = HEADINGS[status] ?? detail ?? status;
  findElement("#ticket").hidden = !isPayable && status !== "waiting" && status !== "confirmed";
  findElement("#section").textContent = `${show?.city} · ${section?.name}`;
  findElement("#seats").textContent =
    status === "waiting"
      ? `Position ${position}`
      : `${seats.length > 1 ? "Seats" : "Seat"} ${seats.join(", ")}`;
  findElement("#countdown").textContent = isPayable
    ? `Pay within ${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`
    : "";
  findElement("#pay").textContent = `Pay ${money.format(seats.length * (section?.price ?? 0))}`;
  findElement("#pay").hidden = !isPayable;
  findElement("#release").hidden = !PENDING_STATUSES.includes(status);
  findElement("#done").hidden = PENDING_STATUSES.includes(status) || status === "claiming";
  if (!dialog.open) {
    dialog.showModal();
  }
}

/** @param {() => Promise<void>} action */
async function repeatForever(action) {
  for (;;) {
    await action();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

findElement("#shows").append(...session.catalog.map(createShow));
findElement("#pay").onclick = () => updateOrder(payForOrder);
findElement("#release").onclick = () => updateOrder(releaseOrder);
findElement("#done").onclick = () => storeOrder(null);
// The Escape key must not hide an order that is in progress.
findElement("dialog").onclose = () => storeOrder(findElement("#done").hidden ? order : null);
renderOrder();
void repeatForever(() => updateOrder(advanceOrder));
void repeatForever(async () => {
  counts = new Map((await readAvailability()).map((row) => [row.sale, row]));
  renderAvailability();
});
