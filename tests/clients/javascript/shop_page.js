// A search page that talks to a node from the browser. `connection` has the node and the key.
/* global connection, instantsearch, Searchkit, SearchkitInstantsearchClient */
const searchkit = new Searchkit({
  connection,
  search_settings: {
    search_attributes: [{ field: "name", weight: 3 }, "description"],
    result_attributes: ["name", "price"],
    highlight_attributes: ["name"],
    snippet_attributes: ["description"],
    facet_attributes: ["brand", { attribute: "price", field: "price", type: "numeric" }],
    sorting: { _cheapest: { field: "price", order: "asc" } },
  },
});
const { widgets } = instantsearch;
const orders = [
  { label: "Best", value: "products" },
  { label: "Cheapest", value: "products_cheapest" },
];
const item = (hit, { components }) => components.Highlight({ hit, attribute: "name" });

instantsearch({ indexName: "products", searchClient: SearchkitInstantsearchClient(searchkit) })
  .addWidgets([
    widgets.searchBox({ container: "#box" }),
    widgets.sortBy({ container: "#order", items: orders }),
    widgets.refinementList({ container: "#brands", attribute: "brand", searchable: true }),
    widgets.rangeInput({ container: "#price", attribute: "price" }),
    widgets.hits({ container: "#hits", templates: { item } }),
  ])
  .start();
