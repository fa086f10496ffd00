// OpenSearch's JavaScript client.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@opensearch-project/opensearch";
import { key, nodes, sql } from "./cluster.js";

const client = new Client({ nodes, auth: { username: "shop", password: key } });
const index = "products";
const ids = (response) => response.hits.hits.map((hit) => hit._id);

test("it describes the cluster", async () => {
  assert.equal((await client.info()).body.version.distribution, "opensearch");
  assert.equal((await client.indices.exists({ index })).body, true);
  assert.deepEqual((await client.cat.indices({ format: "json", h: "index" })).body, [{ index }]);
});

test("it searches", async () => {
  const body = { query: { match: { name: "boot" } } };
  assert.deepEqual(ids((await client.search({ index, body })).body), ["1", "2"]);
  assert.deepEqual(ids((await client.search({ q: "cafe AND brand:Birch" })).body), ["3"]);
  assert.equal((await client.count({ index, body })).body.count, 2);
  const { responses } = (await client.msearch({ body: [{ index }, body, { index: "no" }, {}] })).body;
  assert.deepEqual([ids(responses[0]), responses[1].status], [["1", "2"], 404]);
  await assert.rejects(client.index({ index, id: 1, body: {} }), /SQL/);
});

test("it reads rows by their keys", async () => {
  assert.equal((await client.get({ index, id: 2 })).body._source.price, 35.5);
  const { docs } = (await client.mget({ index, body: { ids: [0, 1] } })).body;
  assert.deepEqual(docs.map((doc) => doc.found), [false, true]);
  await assert.rejects(client.get({ index, id: 9999 }), { statusCode: 404 });
});

test("it scrolls through one snapshot", async () => {
  const brands = [];
  for await (const row of client.helpers.scrollDocuments({ index, size: 500 })) {
    if (brands.push(row.brand) === 1) sql("UPDATE products SET brand = 'Dune' WHERE id > 4");
  }
  assert.deepEqual(brands, ["Acme", "Birch", "Birch", null, ...Array(2496).fill("Cobble")]);
});
