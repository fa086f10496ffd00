// A facet: its aggregation, the values that are ticked, and its list of buttons.

/** @import { SearchResponse } from "./types.js" */
import { button, element } from "./dom.js";
import { number } from "./format.js";

/** @typedef {{key: string, from?: number, to?: number}} Range */

export class Facet {
  /** @type {Set<string>} */
  #ticked = new Set();

  /**
   * @param {string} label
   * @param {string} field
   * @param {number | Range[]} buckets How many of the commonest values to list, or which ranges.
   */
  constructor(label, field, buckets) {
    this.label = label;
    this.field = field;
    this.buckets = buckets;
    /** The name of its aggregation, which cannot have every character that a field's can. */
    this.name = encodeURIComponent(field);
  }

  aggregation() {
    const { field, buckets } = this;
    return Array.isArray(buckets) ? { range: { field, ranges: buckets } } : { terms: { field, size: buckets } };
  }

  /** @returns {object[]} One query for the ticked values, if there are any. */
  filters() {
    if (this.#ticked.size === 0) return [];
    if (!Array.isArray(this.buckets)) return [{ terms: { [this.field]: [...this.#ticked] } }];
    const ranges = this.buckets.filter(({ key }) => this.#ticked.has(key));
    return [{ bool: { should: ranges.map(({ from, to }) => ({ range: { [this.field]: { gte: from, lt: to } } })) } }];
  }

  /**
   * @param {SearchResponse} response
   * @param {() => void} onChange
   * @param {SearchResponse} [baseline] Counts that differ from its own are marked.
   */
  render(response, onChange, baseline = response) {
    const counts = this.#counts(response);
    const baselineCounts = this.#counts(baseline);
    // A ticked value stays in the list when it is no longer among the commonest, so it can be unticked.
    const options = [...new Set([...counts.keys(), ...this.#ticked])].map((value) => {
      const toggle = () => {
        if (!this.#ticked.delete(value)) this.#ticked.add(value);
        onChange();
      };
      const count = counts.get(value);
      const differs = count !== (baselineCounts.get(value) ?? count);
      const figure = count !== undefined && element("span", differs ? "count differs" : "count", number(count));
      const option = button(`${this.field}=${value}`, toggle, element("span", "value", value || "(empty)"), figure);
      option.ariaPressed = String(this.#ticked.has(value));
      option.title = value;
      return option;
    });
    return options.length > 0 && element("fieldset", "facet", element("legend", "", this.label), ...options);
  }

  /** @param {SearchResponse} response */
  #counts(response) {
    const { buckets } = response.aggregations[this.name].values;
    return new Map(buckets.map((bucket) => [bucket.key_as_string ?? String(bucket.key), bucket.doc_count]));
  }
}

/**
 * The ranges below, between and above some numbers.
 * @param {number[]} edges
 * @param {(edge: number) => string} format
 * @returns {Range[]}
 */
export function rangesAround(edges, format) {
  const closed = edges.map((to, at) => {
    const from = edges[at - 1];
    return { key: at === 0 ? `Under ${format(to)}` : `${format(from)} to ${format(to)}`, from, to };
  });
  const from = edges[edges.length - 1];
  return [...closed, { key: `${format(from)} and up`, from }];
}
