// The sale cards, with their filter and pages.

import { ALARM_LABELS } from "./alarms.js";
import {
  createBar, createElement, createField, formatCount, formatDuration, getElement, getInput,
  getViewSetting, setFraction, setText, setViewSetting, updateChildren,
} from "./elements.js";
import { renderSeats } from "./seats.js";

/**
 * @typedef {object} Sale
 * @property {string} sale
 * @property {number} sale_id
 * @property {string} state
 * @property {number} capacity
 * @property {string | null} opens_at
 * @property {string | null} closes_at
 * @property {number} [hold_seconds] Present in a sale with holds.
 * @property {string | null} [paused_at]
 * @property {string} [tour]
 *
 * @typedef {object} Reading
 * @property {string} sale
 * @property {string} [state]
 * @property {number} [remaining]
 * @property {number} [added]
 * @property {number} [count]
 * @property {number} [granted]
 * @property {number} [gaps]
 * @property {number} [unconfirmed]
 * @property {number} [voided]
 * @property {number} [held]
 * @property {number} [confirmed]
 * @property {number} [offered]
 * @property {number} [returned]
 * @property {number} [waiting]
 * @property {number} [age_ms]
 * @property {string} [error]
 */

const PAGE_SIZE = 48;
/** @type {Record<string, number>} */
const STATE_RANKS = { open: 0, paused: 0, failed: 1, scheduled: 2, sold_out: 3, closed: 3 };
const HOLD_FIELDS = /** @type {const} */ (
  ["held", "confirmed", "offered", "returned", "voided", "waiting"]
);
const NAME_COLLATOR = new Intl.Collator("en", { numeric: true });

/**
 * @param {string} label
 * @param {string} time
 */
function describeTime(label, time) {
  const date = new Date(time);
  const text = date.toLocaleString(undefined, { dateStyle: "medium", timeStyle: "long" });
  const remainingTime = date.getTime() - Date.now();
  return `${label} ${text}${remainingTime > 0 ? `, in ${formatDuration(remainingTime)}` : ""}`;
}

/**
 * Returns true for a sold-out sale that can still offer seats, because it has not been closed.
 * @param {Sale} sale
 */
function continuesAfterSellOut(sale) {
  return sale.state === "sold_out" && sale.hold_seconds !== undefined;
}

/**
 * A sale that is paused after its last seat or its close has that state too.
 * @param {Sale} sale
 * @param {string} state
 */
function hasState(sale, state) {
  return sale.state === state || (state === "paused" && Boolean(sale.paused_at));
}

/**
 * @param {Reading} reading
 * @param {number} age
 */
function createFigures(reading, age) {
  const { count, gaps, unconfirmed, voided, held } = reading;
  const voids = held === undefined && voided ? ` · ${formatCount(voided)} voided` : "";
  const delivery = createElement(
    "small",
    "",
    `count ${formatCount(count)}${voids} · delivery: ${formatCount(gaps)} failed (gaps), ` +
      `${formatCount(unconfirmed)} unknown · ${formatDuration(age)} ago`,
  );
  if (held === undefined) {
    return [delivery];
  }
  const fields = HOLD_FIELDS.map((name) => createField(name, formatCount(reading[name])));
  return [createElement("dl", "holds", ...fields), delivery];
}

/**
 * @param {Sale} sale
 * @param {Reading | undefined} reading
 * @param {number} elapsedTime The milliseconds since `reading` arrived.
 */
function createCard(sale, reading, elapsedTime) {
  // Seats that are added after the last one are offered, not granted.
  const capacity = reading?.remaining === 0 ? (reading.granted ?? 0) : sale.capacity;
  const granted =
    sale.state === "sold_out" && !continuesAfterSellOut(sale) ? capacity : reading?.granted;
  const additions = reading?.added ? `, ${formatCount(reading.added)} added` : "";
  const bar = createBar(
    "div",
    `${formatCount(granted)} of ${formatCount(capacity)} granted${additions}`,
    granted === undefined ? "" : `${Math.floor((100 * granted) / capacity)}%`,
  );
  const figures =
    reading?.age_ms === undefined
      ? [createElement("small", "", "not read yet")]
      : createFigures(reading, reading.age_ms + elapsedTime);
  const openCount = (reading?.held ?? 0) + (reading?.offered ?? 0);
  const isUnfinished = continuesAfterSellOut(sale) || (sale.state === "closed" && openCount > 0);
  const card = createElement(
    "div",
    `card sale ${sale.state}`,
    createElement(
      "div",
      "heading",
      createElement("span", "name", sale.sale),
      createElement("span", "state", ALARM_LABELS[sale.state] ?? sale.state),
    ),
    setFraction(bar, (granted ?? 0) / capacity),
    ...figures,
  );
  card.classList.toggle("unfinished", isUnfinished);
  if (isUnfinished) {
    const cause =
      openCount > 0 ? `${formatCount(openCount)} held or offered` : "it has not been closed";
    card.append(createElement("small", "notice", `Not finished: ${cause}`));
  }
  if (sale.paused_at) {
    card.append(createElement("small", "notice", describeTime("expiry paused", sale.paused_at)));
  }
  if (sale.opens_at && sale.state === "scheduled") {
    card.append(createElement("small", "", describeTime("opens", sale.opens_at)));
  }
  if (sale.closes_at &&
      (["scheduled", "open", "paused"].includes(sale.state) || continuesAfterSellOut(sale))) {
    card.append(createElement("small", "", describeTime("closes", sale.closes_at)));
  }
  if (sale.state === "failed") {
    card.append(createElement("small", "error", "Stopped. Its surviving seats can be exported."));
  } else if (reading?.error) {
    card.append(createElement("small", "error", `Read failed: ${reading.error}`));
  }
  card.dataset.id = sale.sale;
  return card;
}

export class SaleView {
  /** @type {Map<string, Sale> | undefined} */
  #sales;
  /**
   * The best rank of each sale that has matched the filter since the last sort. A sale that ends
   * therefore keeps its position.
   * @type {Map<string, number>}
   */
  #ranks = new Map();
  /** @type {Sale[]} */
  #matches = [];
  #pageIndex = Math.max(0, Number.parseInt(getViewSetting("page")) || 0);

  /** @param {() => void} handleChange Called when the operator changes the view. */
  constructor(handleChange) {
    /** @type {(id: string, type: string, listener: (event: Event) => void) => void} */
    const addListener = (id, type, listener) =>
      getElement(id).addEventListener(type, (event) => {
        listener(event);
        handleChange();
      });
    getInput("sale-name").value = getViewSetting("name");
    getInput("sale-state").value = getViewSetting("state");
    addListener("sale-name", "input", () => this.#applyFilter());
    addListener("sale-state", "change", () => this.#applyFilter());
    addListener("sale-tour", "change", () => {
      setViewSetting("tour", getInput("sale-tour").value);
      this.#applyFilter();
    });
    addListener("sort-sales", "click", () => this.#applyFilter());
    addListener("previous-page", "click", () => this.#selectPage(this.#pageIndex - 1));
    addListener("next-page", "click", () => this.#selectPage(this.#pageIndex + 1));
    addListener("alarm-list", "click", ({ target }) => {
      if (target instanceof HTMLButtonElement) {
        getInput("sale-name").value = target.dataset.id ?? "";
        getInput("sale-state").value = "";
        setViewSetting("tour", "");
        getInput("sale-tour").value = "";
        this.#applyFilter();
        getElement("sale-name").scrollIntoView();
      }
    });
  }

  /** @param {Sale[]} sales */
  replaceSales(sales) {
    this.#sales = new Map(sales.map((sale) => [sale.sale, sale]));
    renderTourOptions(sales);
    this.#updateMatches();
    this.#selectPage(this.#pageIndex);
  }

  listVisibleSales() {
    return this.#matches.slice(this.#pageIndex * PAGE_SIZE, (this.#pageIndex + 1) * PAGE_SIZE);
  }

  /**
   * @param {Reading[]} readings
   * @param {number} elapsedTime The milliseconds since `readings` arrived.
   */
  renderSales(readings, elapsedTime) {
    const readingsByName = new Map(readings.map((reading) => [reading.sale, reading]));
    const cards = this.listVisibleSales().map((sale) =>
      createCard(sale, readingsByName.get(sale.sale), elapsedTime),
    );
    updateChildren(getElement("sales"), cards);
    renderSeats(this.#matches);
    getInput("previous-page").disabled = this.#pageIndex === 0;
    getInput("next-page").disabled = (this.#pageIndex + 1) * PAGE_SIZE >= this.#matches.length;
    getInput("sort-sales").disabled = this.#matches.every(
      (sale) => this.#ranks.get(sale.sale) === findRank(sale),
    );
    setText("sales-note", this.#describePage(cards.length));
  }

  /** @param {number} cardCount */
  #describePage(cardCount) {
    if (this.#sales === undefined) {
      return "";
    }
    if (this.#sales.size === 0) {
      return "none yet; create one with `tallytree sale create`";
    }
    const firstIndex = this.#pageIndex * PAGE_SIZE;
    const range =
      `${formatCount(firstIndex + 1)}–${formatCount(firstIndex + cardCount)} ` +
      `of ${formatCount(this.#matches.length)}`;
    const totals = Object.keys(STATE_RANKS).flatMap((state) => {
      const count = [...(this.#sales?.values() ?? [])].filter((sale) => hasState(sale, state)).length;
      return count > 0 ? `${formatCount(count)} ${state.replace("_", " ")}` : [];
    });
    return `${cardCount > 0 ? range : "no match"} · in all: ${totals.join(", ")}`;
  }

  #applyFilter() {
    setViewSetting("name", getInput("sale-name").value);
    setViewSetting("state", getInput("sale-state").value);
    this.#ranks.clear();
    this.#updateMatches();
    this.#selectPage(0);
  }

  #updateMatches() {
    const sales = [...(this.#sales?.values() ?? [])];
    const getRank = (/** @type {Sale} */ { sale }) => this.#ranks.get(sale) ?? Infinity;
    this.#ranks = new Map(sales.map((sale) => [sale.sale, Math.min(getRank(sale), findRank(sale))]));
    this.#matches = sales
      .filter((sale) => getRank(sale) !== Infinity)
      .sort(
        (left, right) =>
          getRank(left) - getRank(right) || NAME_COLLATOR.compare(left.sale, right.sale),
      );
  }

  /** @param {number} index */
  #selectPage(index) {
    this.#pageIndex = Math.max(0, Math.min(index, Math.ceil(this.#matches.length / PAGE_SIZE) - 1));
    setViewSetting("page", this.#pageIndex === 0 ? "" : String(this.#pageIndex));
  }
}

/** @param {Sale[]} sales */
function renderTourOptions(sales) {
  const selectedTour = getViewSetting("tour");
  const tours = [...new Set(["", selectedTour, ...sales.map(({ tour }) => tour ?? "")])];
  const options = tours.sort(NAME_COLLATOR.compare).map((tour) => new Option(tour || "all tours", tour));
  const select = getInput("sale-tour");
  updateChildren(select, options);
  select.value = selectedTour;
  select.hidden = tours.length === 1;
}

/**
 * Returns Infinity for a sale that does not match the filter, and -1 for the exact name.
 * @param {Sale} sale
 */
function findRank(sale) {
  const name = getInput("sale-name").value.trim();
  const state = getInput("sale-state").value;
  const tour = getInput("sale-tour").value;
  if (!sale.sale.toLowerCase().includes(name.toLowerCase()) ||
      (state !== "" && !hasState(sale, state)) || (tour !== "" && sale.tour !== tour)) {
    return Infinity;
  }
  return sale.sale === name ? -1 : STATE_RANKS[continuesAfterSellOut(sale) ? "open" : sale.state];
}
