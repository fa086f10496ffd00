// Plots rates, latencies and lag. Nodes keep no history, so the plots begin when the page opens.

/** @import { Histogram } from "./metrics.js" */
/** @import { Status } from "./types.js" */
import { send } from "./api.js";
import { byId, element, show } from "./dom.js";
import { duration, number } from "./format.js";
import { between, readHistogram } from "./metrics.js";

const MIN_SPAN_SECONDS = 30;
const MAX_SPAN_SECONDS = 300;

/** @typedef {ReturnType<typeof between>} Events */
/** @typedef {{seconds: number, searches: Events, commits: Events, lag: number}} Sample */

/** @type {{title: string, unit: string, lines: Record<string, (sample: Sample) => number>}[]} */
const PLOTS = [
  { title: "Searches on this node", unit: "", lines: { "per second": (it) => it.searches.rate } },
  { title: "Their latency", unit: " ms", lines: { p50: (it) => it.searches.p50, p99: (it) => it.searches.p99 } },
  { title: "Commits to indexes", unit: "", lines: { "per second": (it) => it.commits.rate } },
  { title: "Their wait for the shards", unit: " ms", lines: { p50: (it) => it.commits.p50, p99: (it) => it.commits.p99 } },
  { title: "Lag of the slowest replica", unit: "", lines: { positions: (it) => it.lag } },
];

/** @type {Sample[]} */
let samples = [];
/** @type {{seconds: number, searches: Histogram, commits: Histogram}} */
let previous = { seconds: 0, searches: new Map(), commits: new Map() };

/**
 * Takes a sample, and draws the plots again.
 * @param {Status} status
 */
export async function updatePlots(status) {
  const [node, stores] = await Promise.all(["metrics", "metrics/stores"].map(scrape));
  const seconds = performance.now() / 1000;
  const searches = readHistogram(node, "snapdex_search_seconds");
  const commits = readHistogram(stores, "snapdex_commit_stage_seconds", 'stage="shards"');
  const replicas = status.indexes.flatMap((index) => index.shards).flatMap((shard) => shard.replicas);
  samples = samples.filter((sample) => sample.seconds > seconds - MAX_SPAN_SECONDS);
  samples.push({
    seconds,
    searches: between(previous.searches, searches, seconds - previous.seconds),
    commits: between(previous.commits, commits, seconds - previous.seconds),
    lag: replicas.reduce((most, replica) => Math.max(most, replica.lag ?? 0), 0),
  });
  previous = { seconds, searches, commits };
  show(byId("plots"), ...PLOTS.map(renderPlot));
}

/**
 * A failure leaves a gap in the plots.
 * @param {string} path
 */
function scrape(path) {
  return send("GET", path).then((response) => response.text()).catch(() => "");
}

/** @param {(typeof PLOTS)[number]} plot */
function renderPlot({ title, unit, lines }) {
  const latest = samples[samples.length - 1];
  const span = Math.max(MIN_SPAN_SECONDS, latest.seconds - samples[0].seconds);
  const top = roundUp(Math.max(1, ...Object.values(lines).flatMap((value) => samples.map(value).filter(Number.isFinite))));
  const chart = svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" });
  const legend = Object.entries(lines).map(([name, value], line) => {
    const steps = samples.map((sample, at) => {
      if (Number.isNaN(value(sample))) return "";
      const point = `${100 - (100 * (latest.seconds - sample.seconds)) / span} ${100 - (100 * value(sample)) / top}`;
      return at > 0 && !Number.isNaN(value(samples[at - 1])) ? `L${point}` : `M${point}h0`;
    });
    chart.append(svg("path", { d: steps.join(""), class: `line-${line}` }));
    const figure = Number.isNaN(value(latest)) ? "–" : number(value(latest)) + unit;
    return element("span", "", element("strong", `line-${line}`, figure), ` ${name}`);
  });
  return element(
    "figure",
    "card padded plot",
    element("figcaption", "", title),
    element("p", "legend", ...legend),
    element("p", "axis", number(top) + unit),
    chart,
    element("p", "axis", element("span", "", `${duration(Math.round(span))} ago`), element("span", "", "now")),
  );
}

/** @param {number} value */
function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return Math.ceil(value / magnitude) * magnitude;
}

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 */
function svg(tag, attributes) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  return made;
}
