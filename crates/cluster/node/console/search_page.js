// The page that searches any index, by words and facets or with JSON.

/** @import { Hit, Status } from "./types.js" */
/** @import { SearchForm } from "./search.js" */
import { newestOnly, send } from "./api.js";
import { button, byId, element, show } from "./dom.js";
import { count, reason } from "./format.js";
import { searchFormOf } from "./mapping.js";
import { highlighted, search, searchBody } from "./search.js";

const HITS_PER_PAGE = 10;

const indexes = byId("index", HTMLSelectElement);
const words = byId("words", HTMLInputElement);
const jsonBody = byId("json-body", HTMLTextAreaElement);
/** @type {SearchForm | undefined} */
let form;
let isChoosingFacets = false;
let lastBody = {};
let size = HITS_PER_PAGE;

const refresh = newestOnly(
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

async function results() {
  if (form?.index !== indexes.value) {
    isChoosingFacets = true;
    form = await searchFormOf(indexes.value).finally(() => (isChoosingFacets = false));
  }
  const { index, facets } = form;
  lastBody = { size, ...(await searchBody(form, words.value)) };
  const response = await search(index, lastBody);
  const { total, hits } = response.hits;
  const showMore = () => {
    size += HITS_PER_PAGE;
    refresh();
  };
  return [
    element("p", "summary", element("strong", "total", count(total.value, "result")), element("span", "took", `${response.took} ms`)),
    element("div", "facets", ...facets.map((facet) => facet.render(response, openSearchPage))),
    element(
      "div",
      "",
      element("ol", "hits", ...hits.map(renderHit)),
      hits.length === 0 && element("p", "empty", "Nothing matches."),
      hits.length < total.value && element("p", "empty", button("more", showMore, "Show more")),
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
words.oninput = openSearchPage;
byId("json-copy").onclick = () => (jsonBody.value = JSON.stringify(lastBody, null, 2));
byId("json-form").onsubmit = async (event) => {
  event.preventDefault();
  const reply = send("POST", `${encodeURIComponent(indexes.value)}/_search?pretty`, jsonBody.value);
  byId("json-response").textContent = await reply.then((response) => response.text(), reason);
};
