// The demo: one search at three snapshots. The seller's is that of an open transaction, which the
// node holds. The shopper's is fresh each time, and the report's is pinned.

/** @import { Hit, SearchResponse } from "./types.js" */
import { HttpError, newestOnly, poll, request } from "./api.js";
import { renderActions, renderListing } from "./demo_listing.js";
import { byId, element, show } from "./dom.js";
import { Facet, rangesAround } from "./facets.js";
import { count, dollars, duration, number, reason } from "./format.js";
import { MAX_HITS, chosenSort, search, searchBody } from "./search.js";

/**
 * @typedef {object} Seller
 * @property {{token: string, statements: {sql: string, rows: number}[], updated_ids: number[]} | null} transaction
 * @property {"committed" | "rolled_back" | "abandoned" | "in_doubt" | null} last_end
 * @property {number} idle_seconds
 *
 * @typedef {SearchResponse & {differences: Map<string, string>}} PaneResult
 */

export const SELLER_PATH = "_demo/seller";
const HITS = 4;
const PIN_ITEM = "snapdex-report";

const words = byId("demo-words", HTMLInputElement);
const sort = byId("demo-sort", HTMLSelectElement);
const form = {
  index: "",
  fields: ["title^3", "title.unstemmed^2", "description", "brand.text", "category.text", "seller.text", "colours.text", "tags"],
  keywords: ["tags"],
  facets: [
    new Facet("Price", "price", rangesAround([5000, 10_000, 20_000], dollars)),
    new Facet("Brand", "brand", 4),
    new Facet("Colour", "colours", 4),
  ],
};
/** @type {Promise<string> | undefined} The token of the report's snapshot. */
let pin;
/** It counts from 0, and all three panes show it. */
let page = 0;
let hasTransaction = false;
let lastAction = Promise.resolve();

const refresh = newestOnly(
  byId("panes"),
  async () => {
    /** @type {Promise<Seller>} */
    const seller = request("GET", SELLER_PATH);
    pin ??= reportPin();
    return Promise.allSettled([seller, seller.then((it) => searchAt(it.transaction?.token, it.transaction?.updated_ids)), searchAt(), pin.then(searchReport)]);
  },
  ([state, seller, shopper, report]) => {
    if (state.status === "fulfilled") showTransaction(state.value);
    const baseline = shopper.status === "fulfilled" ? shopper.value : undefined;
    showPane("seller", seller, baseline);
    showPane("shopper", shopper, baseline);
    showPane("report", report, baseline);
    showPager([seller, shopper, report].flatMap((it) => (it.status === "fulfilled" ? [it.value.hits.total.value] : [])));
  },
);

function searchAnew() {
  turnTo(0);
}

/** @param {number} wanted */
function turnTo(wanted) {
  page = Math.max(0, Math.min(wanted, MAX_HITS / HITS - 1));
  refresh();
}

/** @param {number[]} totals Those of the panes that have an answer. */
function showPager(totals) {
  if (totals.length === 0) return;
  const pages = Math.max(1, Math.ceil(Math.min(Math.max(...totals), MAX_HITS) / HITS));
  // The last page's rows may have been deleted.
  if (page >= pages) return turnTo(pages - 1);
  show(byId("page-number"), `Page ${number(page + 1)} of ${number(pages)}`);
  byId("previous", HTMLButtonElement).disabled = page === 0;
  byId("next", HTMLButtonElement).disabled = page + 1 === pages;
}

/** @param {string} index The view's if there is one, or else the table's. */
export function openDemoPage(index) {
  if (form.index) return;
  form.index = index;
  show(byId("shopper-request"), element("code", "", `POST /${index}/_search`));
  show(byId("report-request"), element("code", "", `POST /${index}/_search {"pit": {"id": …}}`));
  words.oninput = searchAnew;
  sort.onchange = searchAnew;
  byId("previous").onclick = () => turnTo(page - 1);
  byId("next").onclick = () => turnTo(page + 1);
  byId("halve").onclick = () => act(halvePrices);
  byId("commit").onclick = () => act(() => command("commit"));
  byId("rollback").onclick = () => act(() => command("rollback"));
  byId("pin").onclick = () => act(unpin);
  ignoreRepeatedPresses(byId("seller"));
  // Commits from elsewhere, such as psql, show up too.
  poll(async () => (byId("demo-page").hidden ? undefined : refresh()));
}

/**
 * Makes a double click or a held key press a button once. By the second click, another row's button may be under the pointer.
 * @param {HTMLElement} pane
 */
function ignoreRepeatedPresses(pane) {
  /** @param {Event} event */
  const isOnControl = ({ target }) => target instanceof Element && target.closest(".controls, .actions");
  pane.addEventListener("click", (event) => event.detail > 1 && isOnControl(event) && event.stopPropagation(), { capture: true });
  pane.addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && isOnControl(event) && event.preventDefault());
}

/**
 * Runs what a button does, and shows the outcome. Actions take turns, so that a commit follows its edits.
 * @param {() => Promise<void>} action
 */
async function act(action) {
  show(byId("demo-error"));
  lastAction = lastAction.then(action).catch((error) => show(byId("demo-error"), reason(error)));
  await lastAction;
  await refresh();
}

/** @param {string | object} body */
async function command(body) {
  await request("POST", SELLER_PATH, body);
  show(byId("demo-error"));
}

/** @param {object} statement */
function write(statement) {
  act(() => command({ write: statement }));
}

async function halvePrices() {
  /** @type {Seller} */
  const { transaction } = await request("GET", SELLER_PATH);
  const { pit, query, post_filter } = await searchBody(form, words.value, transaction?.token);
  const { hits } = await search(form.index, { pit, query, post_filter, size: MAX_HITS, _source: false });
  const ids = hits.hits.map((hit) => Number(hit._id)).filter(Number.isSafeInteger);
  await command({ write: { halve_prices: { ids } } });
}

/** The tab remembers the report's pin, so that a reload shows the same report. */
async function reportPin() {
  const saved = sessionStorage.getItem(PIN_ITEM);
  /** @type {{token: string, time: string}} */
  const report = saved ? JSON.parse(saved) : await pinPresent();
  sessionStorage.setItem(PIN_ITEM, JSON.stringify(report));
  show(byId("report-state"), `pinned at ${report.time}`);
  return report.token;
}

async function pinPresent() {
  const { pit_id } = await request("POST", `${form.index}/_search/point_in_time?keep_alive=30m`);
  return { token: pit_id, time: new Date().toLocaleTimeString("en-GB") };
}

async function unpin() {
  const pit_id = await pin?.catch(() => undefined);
  sessionStorage.removeItem(PIN_ITEM);
  pin = undefined;
  // If this fails, the pin has expired or soon will.
  if (pit_id) request("DELETE", "_search/point_in_time", { pit_id }).catch(() => {});
}

/** @param {string} token */
function searchReport(token) {
  return searchAt(token).catch((error) => {
    const hasEnded = error instanceof HttpError && error.status === 404;
    throw hasEnded ? new Error("This report's snapshot has ended. Pin the present to start another.") : error;
  });
}

/**
 * @param {string} [token]
 * @param {number[]} [ownIds] The rows that the token's transaction has updated.
 * @returns {Promise<PaneResult>}
 */
async function searchAt(token, ownIds = []) {
  const body = await searchBody(form, words.value, token);
  const aggs = { ...body.aggs, results: { filter: body.post_filter, aggs: { mean: { avg: { field: "price" } } } } };
  const response = await search(form.index, { ...body, aggs, sort: chosenSort(sort), from: page * HITS, size: HITS });
  return { ...response, differences: token ? await compareWithPresent(response.hits.hits, ownIds) : new Map() };
}

/**
 * Labels each hit that differs from its row at a fresh snapshot.
 * @param {Hit[]} hits
 * @param {number[]} ownIds
 */
async function compareWithPresent(hits, ownIds) {
  const present = await search(form.index, { query: { ids: { values: hits.map((hit) => hit._id) } } });
  /** @type {PaneResult["differences"]} */
  const differences = new Map();
  for (const { _id, _source } of hits) {
    const now = present.hits.hits.find((hit) => hit._id === _id);
    if (ownIds.includes(Number(_id))) differences.set(_id, "uncommitted");
    else if (!now) differences.set(_id, "since removed");
    else if (JSON.stringify(now._source) !== JSON.stringify(_source)) differences.set(_id, "since changed");
  }
  return differences;
}

/** @param {Seller} seller */
function showTransaction({ transaction, last_end, idle_seconds }) {
  if (hasTransaction && last_end === "abandoned") {
    show(byId("demo-error"), `The seller's transaction was rolled back, as it is after ${duration(idle_seconds)} without an edit.`);
  } else if (hasTransaction && last_end === "in_doubt") {
    show(byId("demo-error"), "The commit was not confirmed. The shopper's results show whether it succeeded.");
  }
  hasTransaction = transaction !== null;
  for (const id of ["commit", "rollback"]) byId(id, HTMLButtonElement).disabled = !transaction;
  show(byId("seller-state"), transaction ? "open transaction" : "nothing uncommitted");
  const statements = transaction?.statements.map(({ sql, rows }) => `${sql}; -- ${count(rows, "row")}`);
  show(byId("statements"), element("code", "", statements ? ["BEGIN;", ...statements].join("\n") : "-- The first edit begins a transaction."));
}

/**
 * @param {"seller" | "shopper" | "report"} pane
 * @param {PromiseSettledResult<PaneResult>} outcome
 * @param {SearchResponse} [baseline] The shopper's response. Figures that differ from it are marked.
 */
function showPane(pane, outcome, baseline) {
  const results = byId(`${pane}-results`);
  if (outcome.status === "rejected") return show(results, element("p", "error", reason(outcome.reason)));
  const response = outcome.value;
  /** @type {(className: string, text: (of: SearchResponse) => string) => HTMLElement} */
  const figure = (className, text) =>
    element("strong", text(response) === text(baseline ?? response) ? className : `${className} differs`, text(response));
  const total = figure("total", (of) => count(of.hits.total.value, "result"));
  const mean = figure("mean", (of) => dollars(of.aggregations.results.mean.value));
  const listings = response.hits.hits.map((hit) => {
    const actions = pane === "seller" && renderActions(hit, form.index === "catalogue", write);
    return renderListing(hit, response.differences.get(hit._id), actions);
  });
  show(
    results,
    element("p", "summary", total, listings.length > 0 && element("span", "", "average price ", mean)),
    element("div", "facets", ...form.facets.map((facet) => facet.render(response, searchAnew, baseline))),
    listings.length ? element("ol", "hits", ...listings) : element("p", "empty", `Nothing ${response.hits.total.value ? "more " : ""}matches at this snapshot.`),
  );
}
