// Search UI's driver, with its connector for Elasticsearch.
import assert from "node:assert/strict";
import { createRequire } from "node:module";
import Connector from "@elastic/search-ui-elasticsearch-connector";
import { key, nodes } from "./cluster.js";

const { SearchDriver } = createRequire(import.meta.url)("@elastic/search-ui");

const fields = {
  search_fields: { name: { weight: 3 }, description: {} },
  result_fields: { name: { snippet: {} }, price: { raw: {} } },
};
const ranges = [
  { name: "cheap", to: 50 },
  { name: "dear", from: 50 },
];
const facets = { brand: { type: "value" }, price: { type: "range", ranges } };
const driver = new SearchDriver({
  apiConnector: new Connector({ host: nodes[0], index: "products", apiKey: key }),
  searchQuery: { ...fields, facets, disjunctiveFacets: ["brand"] },
  autocompleteQuery: { results: fields },
  // There is no address bar here.
  trackUrlState: false,
});

/** The driver's state once `act` has made it replace the list called `name`. */
function after(name, act) {
  const before = driver.getState()[name];
  return new Promise((resolve, reject) => {
    driver.subscribeToStateChanges((state) => {
      if (state.error) reject(new Error(state.error));
      if (state[name] !== before) resolve(state);
    });
    act(driver.getActions());
  });
}

const snippets = (results) => results.map((result) => result.name.snippet[0]);
const counts = ([facet]) => facet.data.map(({ value, count }) => `${value.name ?? value} ${count}`);

let state = await after("results", (it) => it.setSearchTerm(""));
assert.equal(state.totalResults, 2500);
assert.deepEqual(counts(state.facets.price), ["cheap 2497", "dear 2"]);

state = await after("results", (it) => it.setSearchTerm("boot"));
assert.deepEqual(snippets(state.results), ["Leather <em>boots</em>", "Rubber <em>boots</em>"]);

state = await after("results", (it) => it.setSort("price", "asc"));
assert.deepEqual(state.results.map((result) => result.price.raw), [35.5, 120]);

state = await after("results", (it) => it.addFilter("brand", "Birch", "any"));
assert.deepEqual(state.results.map((result) => result.id.raw), ["2"]);
assert.deepEqual(counts(state.facets.brand), ["Acme 1", "Birch 1"]);
assert.deepEqual(counts(state.facets.price), ["cheap 1", "dear 0"]);

const typing = { autocompleteResults: true, refresh: false };
state = await after("autocompletedResults", (it) => it.setSearchTerm("cafe ta", typing));
assert.deepEqual(snippets(state.autocompletedResults), ["<em>Café</em> <em>table</em>"]);
