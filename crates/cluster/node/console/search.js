// Turns what somebody has typed and ticked into a search, and a hit's highlights into elements.

/** @import { Hit, SearchResponse } from "./types.js" */
/** @import { Facet } from "./facets.js" */
import { request } from "./api.js";
import { element } from "./dom.js";

/** How far `from` and `size` can reach. */
export const MAX_HITS = 10_000;
const MAX_WORDS = 12;
const MAX_SHOWN_LENGTH = 300;
// These private-use characters surround each match, in place of HTML's tags.
const MARK_START = "\uE000";
const MARK_END = "\uE001";

/**
 * @typedef {object} SearchForm
 * @property {string} index
 * @property {string[]} fields Those in which to look for words, each with any boost.
 * @property {string[]} keywords Those in which to look for values of several words.
 * @property {Facet[]} facets
 * @property {boolean} [lacksSource] Whether the index has no `_source`, and so nothing to highlight.
 */

/**
 * @param {string} index
 * @param {object} body
 * @returns {Promise<SearchResponse>}
 */
export function search(index, body) {
  return request("POST", `${encodeURIComponent(index)}/_search`, body);
}

/**
 * @param {SearchForm} form
 * @param {string} text
 * @param {string} [token] The snapshot to search at, if not a fresh one.
 */
export async function searchBody(form, text, token) {
  const pit = token ? { id: token } : undefined;
  /** @param {Facet} [ignored] */
  const ticked = (ignored) => ({ bool: { filter: form.facets.flatMap((facet) => (facet === ignored ? [] : facet.filters())) } });
  // A facet ignores its own ticks, so that its other values can still be added.
  const aggs = form.facets.map((facet) => [facet.name, { filter: ticked(facet), aggs: { values: facet.aggregation() } }]);
  return {
    pit,
    query: await wordsQuery(form, text, pit),
    post_filter: ticked(),
    aggs: Object.fromEntries(aggs),
    highlight: form.lacksSource ? undefined : { pre_tags: [MARK_START], post_tags: [MARK_END], number_of_fragments: 1, fields: { "*": {} } },
  };
}

/**
 * The `sort` that a menu stands for. Its values are JSON, apart from the empty one for the best match.
 * @param {HTMLSelectElement} menu
 */
export function chosenSort(menu) {
  return menu.value ? [JSON.parse(menu.value)] : undefined;
}

/**
 * Requires every word. Each is taken as typed if some row has it, or else as the start of a word, or
 * else as a typo. So "boot" does not also find books and boats. Neighbouring words may also
 * be a keyword's value together, as "free shipping" is.
 * @param {SearchForm} form
 * @param {string} text
 * @param {object} [pit]
 */
async function wordsQuery({ index, fields, keywords }, text, pit) {
  const words = text.split(/\s+/).filter(Boolean);
  if (words.length === 0) return { match_all: {} };
  if (words.length > MAX_WORDS) throw new Error(`Search for at most ${MAX_WORDS} words.`);
  const readings = words.map((query) => {
    const exact = { query, fields, operator: "and", zero_terms_query: "all", lenient: true };
    return [exact, { ...exact, type: "bool_prefix" }, { ...exact, fuzziness: "AUTO" }].map((multi_match) => ({ multi_match }));
  });
  const counts = readings.flatMap(([exact, prefix], word) => [
    [`exact-${word}`, { filter: exact }],
    [`prefix-${word}`, { filter: prefix }],
  ]);
  const runs = keywords.length ? runsOf(words, keywords) : [];
  const aggs = Object.fromEntries([...counts, ...runs.map(({ name, filter }) => [name, { filter }])]);
  const { aggregations } = await search(index, { pit, size: 0, aggs });
  const must = readings.map(([exact, prefix, fuzzy], word) => {
    const values = runs.filter(({ name, first, end }) => first <= word && word < end && aggregations[name].doc_count > 0);
    if (values.length > 0) return { bool: { should: [exact, ...values.map(({ filter }) => filter)] } };
    if (aggregations[`exact-${word}`].doc_count > 0) return exact;
    return aggregations[`prefix-${word}`].doc_count > 0 ? prefix : fuzzy;
  });
  return { bool: { must } };
}

/**
 * Each run of two or three words, with a query for the keywords that begin with it.
 * @param {string[]} words
 * @param {string[]} keywords
 */
function runsOf(words, keywords) {
  const bounds = words.flatMap((_, first) => [first + 2, first + 3].map((end) => ({ first, end })));
  return bounds.filter(({ end }) => end <= words.length).map(({ first, end }) => {
    const prefix = { value: words.slice(first, end).join(" "), case_insensitive: true };
    const filter = { bool: { should: keywords.map((field) => ({ prefix: { [field]: prefix } })) } };
    return { name: `run-${first}-${end}`, first, end, filter };
  });
}

/**
 * A field of a hit, with its matches marked.
 * @param {Hit} hit
 * @param {string} field
 */
export function highlighted(hit, field) {
  const value = hit._source?.[field] ?? "";
  if (typeof value === "object") {
    return [[value].flat().map((item) => (typeof item === "object" ? JSON.stringify(item) : item)).join(", ")];
  }
  const highlights = Object.entries(hit.highlight ?? {}).filter(([name]) => name === field || name.startsWith(`${field}.`));
  // Of a field and its subfields, the one with the most marks has the longest fragment.
  const [fragment = ""] = highlights.flatMap(([, fragments]) => fragments).sort((a, b) => b.length - a.length);
  const parts = withFragment(String(value), fragment).split(new RegExp(`${MARK_START}(.*?)${MARK_END}`, "s"));
  return parts.map((part, at) => (at % 2 ? element("mark", "", part) : part));
}

/**
 * A short text with its marked fragment put in place, or an excerpt of a long one.
 * @param {string} text
 * @param {string} fragment
 */
function withFragment(text, fragment) {
  if (text.length > MAX_SHOWN_LENGTH) return fragment ? `… ${fragment} …` : `${text.slice(0, MAX_SHOWN_LENGTH)}…`;
  return text.replace(fragment.replaceAll(MARK_START, "").replaceAll(MARK_END, ""), () => fragment);
}
