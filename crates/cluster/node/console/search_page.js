// The page that searches any index, by words and facets or with JSON.

/** @import { Hit, Status } from "./types.js" */
/** @import { IndexForm } from "./mapping.js" */
import { newestOnly, send } from "./api.js";
import { button, byId, element, show } from "./dom.js";
import { count, reason } from "./format.js";
import { searchFormOf } from "./mapping.js";
import { MAX_HITS, chosenSort, highlighted, search, searchBody } from "./search.js";

const HITS_PER_PAGE = 10;

const indexes = byId("index", HTMLSelectElement);
const words = byId("words", HTMLInputElement);
const sort = byId("sort", HTMLSelectElement);
const jsonBody = byId("json-body", HTMLTextAreaElement);
/** @type {IndexForm | undefined} */
let form;
let isChoosingFacets = false;
let lastBody = {};
let size = HITS_PER_PAGE;

const refresh = newestOnly(
  byId("results"),
  () => results().catch((error) => [element("p", "error", reason(error))]),
  (children) => show(byId("results"), ...children),
);

export function openSearchPage() {
  size = HITS_PER_PAGE;
  if (indexes.value) refresh();
}

/** @param {Status} status */
export function listIndexes(status) {
  const names = [...new Set(status.indexes.map(({ name }) => name))].sort();
  const chosen = indexes.value;
  show(indexes, ...names.map((name) => new Option(name, name)));
  byId("no-index").hidden = names.length > 0;
  byId("searcher").hidden = names.length === 0;
  if (names.includes(chosen)) indexes.value = chosen;
  // This also tries again while the index is being built.
  if (form?.index !== indexes.value && !isChoosingFacets && !byId("search-page").hidden) openSearchPage();
}

/** Reads the mapping for each search, since a column may have been renamed or the index rebuilt. */
async function currentForm() {
  isChoosingFacets = true;
  const read = await searchFormOf(indexes.value, form).finally(() => (isChoosingFacets = false));
  // An overlapping search may have made the same form, whose facets are on the page by now.
  if (form?.index === read.index && form.mappingJson === read.mappingJson) return form;
  if (read.index !== indexes.value) return read;
  form = read;
  const orders = read.sortable.flatMap((field) => [
    new Option(`${field}, ascending`, JSON.stringify({ [field]: "asc" })),
    new Option(`${field}, descending`, JSON.stringify({ [field]: "desc" })),
  ]);
  show(sort, new Option("Best match", ""), ...orders);
  return read;
}

async function results() {
  const current = await currentForm();
  const body = { size, sort: chosenSort(sort), ...(await searchBody(current, words.value)) };
  lastBody = body;
  const response = await search(current.index, body);
  const { total, hits } = response.hits;
  const showMore = () => {
    size += HITS_PER_PAGE;
    refresh();
  };
  return [
    element("p", "summary", element("strong", "total", count(total.value, "result")), element("span", "took", `${response.took} ms`)),
    element("div", "facets", ...current.facets.map((facet) => facet.render(response, openSearchPage))),
    element(
      "div",
      "",
      element("ol", "hits", ...hits.map(renderHit)),
      hits.length === 0 && element("p", "empty", "Nothing matches."),
      hits.length < Math.min(total.value, MAX_HITS) && element("p", "empty", button("more", showMore, "Show more")),
    ),
  ];
}

/** @param {unknown} value */
function isEmpty(value) {
  return value === "" || (Array.isArray(value) && value.length === 0);
}

/** @param {Hit} hit */
function renderHit(hit) {
  const source = hit._source ?? {};
  const heading = form?.fields.find((name) => source[name]);
  const others = Object.keys(source).filter((name) => name !== heading && source[name] !== null && !isEmpty(source[name]));
  const pairs = others.map((name) => element("div", "", element("dt", "", name), element("dd", "", ...highlighted(hit, name))));
  const title = element("h3", "", ...(heading ? highlighted(hit, heading) : []));
  return element("li", "hit", title, element("span", "muted", `_id ${hit._id}`), element("dl", "", ...pairs));
}

indexes.onchange = openSearchPage;
sort.onchange = openSearchPage;
words.oninput = openSearchPage;
byId("json-copy").onclick = () => (jsonBody.value = JSON.stringify(lastBody, null, 2));
byId("json-form").onsubmit = async (event) => {
  event.preventDefault();
  const reply = send("POST", `${encodeURIComponent(indexes.value)}/_search?pretty`, jsonBody.value);
  byId("json-response").textContent = await reply.then((response) => response.text(), reason);
};
