// Chooses the fields to search and the facets to offer, from an index's mapping and its values.

/** @import { Mapping } from "./types.js" */
/** @import { SearchForm } from "./search.js" */
import { request } from "./api.js";
import { Facet, rangesAround } from "./facets.js";
import { search } from "./search.js";

const MAX_SEARCHED_FIELDS = 20;
const MAX_CANDIDATES = 16;
const VALUES_PER_FACET = 5;
const TERM_TYPES = ["keyword", "boolean"];
const NUMBER_TYPES = ["long", "integer", "short", "byte", "double", "float", "scaled_float"];
const TEXT_TYPES = ["text", "match_only_text", "search_as_you_type"];
const SORTABLE_TYPES = [...NUMBER_TYPES, "date", "keyword"];

/** @typedef {Mapping & {name: string, type: string}} Field */

/** @typedef {SearchForm & {mappingJson: string, sortable: string[]}} IndexForm */

/**
 * @param {string} index
 * @param {IndexForm} [known] It is kept, with its ticks, unless the index or its mapping differs.
 * @returns {Promise<IndexForm>}
 */
export async function searchFormOf(index, known) {
  /** @type {Record<string, {mappings: Mapping}>} */
  const reply = await request("GET", `${encodeURIComponent(index)}/_mapping`);
  const { mappings } = Object.values(reply)[0];
  const mappingJson = JSON.stringify(mappings);
  if (known?.index === index && known.mappingJson === mappingJson) return known;
  const fields = fieldsOf(mappings, "").filter((field) => field.index !== false);
  const searched = [TEXT_TYPES, ["keyword"]].flatMap((types) => fields.filter(({ type }) => types.includes(type)));
  const names = searched.slice(0, MAX_SEARCHED_FIELDS).map(({ name }) => name);
  const facets = await facetsOf(index, fields);
  const keywords = fields.filter(({ name, type }) => type === "keyword" && facets.some(({ field }) => field === name));
  const sortable = fields.filter(({ type, doc_values }) => doc_values !== false && SORTABLE_TYPES.includes(type));
  return {
    index,
    mappingJson,
    fields: names.length ? names : ["*"],
    keywords: keywords.map(({ name }) => name),
    sortable: sortable.map(({ name }) => name),
    facets,
    lacksSource: mappings._source?.enabled === false,
  };
}

/**
 * Nested fields are left out, because only a `nested` query can name them.
 * @param {Mapping} mapping
 * @param {string} prefix
 * @returns {Field[]}
 */
function fieldsOf(mapping, prefix) {
  return Object.entries({ ...mapping.properties, ...mapping.fields }).flatMap(([name, field]) => {
    if (field.type === "nested") return [];
    return [{ type: "object", ...field, name: prefix + name }, ...fieldsOf(field, `${prefix}${name}.`)];
  });
}

/**
 * Offers each keyword whose values repeat, and ranges around the mean of each number but ids.
 * @param {string} index
 * @param {Field[]} fields
 */
async function facetsOf(index, fields) {
  /** @param {Field} field */
  const isQuantity = ({ name, type }) => NUMBER_TYPES.includes(type) && !/(^|[._])id$/i.test(name);
  const candidates = fields
    .filter((field) => field.doc_values !== false && (TERM_TYPES.includes(field.type) || isQuantity(field)))
    .slice(0, MAX_CANDIDATES);
  const probes = candidates.map((field) =>
    isQuantity(field)
      ? { filter: finiteValues(field), aggs: { mean: { avg: { field: field.name } } } }
      : { filter: { match_all: {} }, aggs: { values: { terms: { field: field.name, size: 1 } } } },
  );
  const { aggregations, hits } = await search(index, { size: 0, aggs: { ...probes } });
  return candidates.flatMap((field, at) => {
    const { mean, values } = aggregations[at];
    if (isQuantity(field)) return Number(mean.value) ? [new Facet(field.name, field.name, rangesNear(Number(mean.value)))] : [];
    const isUnique = values.buckets[0]?.doc_count === 1 && hits.total.value > VALUES_PER_FACET;
    return isUnique ? [] : [new Facet(field.name, field.name, VALUES_PER_FACET)];
  });
}

/**
 * One NaN or infinity would leave a field without a mean.
 * @param {Field} field
 */
function finiteValues({ name, type }) {
  return type === "double" || type === "float" ? { range: { [name]: { gte: -1e38, lte: 1e38 } } } : { match_all: {} };
}

/** @param {number} mean */
function rangesNear(mean) {
  const edges = [mean / 2, mean, mean * 2].map((edge) => Number(edge.toPrecision(1))).sort((a, b) => a - b);
  return rangesAround([...new Set(edges)], (edge) => edge.toLocaleString("en", { maximumSignificantDigits: 1 }));
}
