"""opensearch-py against the nodes that $SNAPDEX_HTTP names, with rows written through SQL."""

import json
import os
import unittest

import psycopg
from opensearchpy import (
    NotFoundError, OpenSearch, Q, RequestError, RequestsHttpConnection, Search, TransportError,
)

HOSTS = os.environ["SNAPDEX_HTTP"].split(",")
OPTIONS = {"timeout": 120, "http_auth": ("shop", os.environ["SNAPDEX_SEARCH_KEY"])}
FIELDS = {"title": {"type": "text"}, "brand": {"type": "keyword"}, "price": {"type": "long"}}
BRANDS = {"aggs": {"brands": {"terms": {"field": "brand"}}}}


def keys(response):
    return [int(hit["_id"]) for hit in response["hits"]["hits"]]


class OpenSearchPy(unittest.TestCase):
    def setUp(self):
        self.client = OpenSearch(HOSTS, **OPTIONS)
        self.db = self.enterContext(psycopg.connect(os.environ["SNAPDEX_SQL"], autocommit=True))
        self.db.execute("DROP TABLE IF EXISTS shop")
        self.db.execute("CREATE TABLE shop (id bigint PRIMARY KEY, title text, brand text, price bigint)")
        rows = [(n, ["red coat", "blue hat"][n % 2], "abé"[n % 3], n // 10) for n in range(100)]
        self.db.cursor().executemany("INSERT INTO shop VALUES (%s, %s, %s, %s)", rows)
        body = {"settings": {"number_of_shards": 3}, "mappings": {"properties": FIELDS}}
        self.db.execute("SELECT snapdex.create_index('shop', %s)", [json.dumps(body)])

    def test_what_the_cluster_says_of_itself(self):
        self.assertTrue(self.client.ping())
        self.assertEqual(self.client.info()["version"]["distribution"], "opensearch")
        health = self.client.cluster.health(wait_for_status="green")
        self.assertEqual((health["status"], health["number_of_nodes"]), ("green", len(HOSTS)))
        mapping = self.client.indices.get_mapping(index="shop")
        self.assertEqual(mapping["shop"]["mappings"]["properties"], FIELDS)

    def test_search_by_each_kind_of_connection(self):
        body = {"query": {"match": {"title": "red"}}, **BRANDS}
        for options in [{}, {"http_compress": True}, {"connection_class": RequestsHttpConnection}]:
            response = OpenSearch(HOSTS, **OPTIONS, **options).search(index="shop", body=body)
            self.assertEqual(response["hits"]["total"], {"value": 50, "relation": "eq"})
            self.assertEqual(keys(response), list(range(0, 20, 2)))
            buckets = response["aggregations"]["brands"]["buckets"]
            self.assertEqual([tuple(b.values()) for b in buckets], [("a", 17), ("é", 17), ("b", 16)])

    def test_options_in_the_url(self):
        response = self.client.search(
            index=["shop"], size=2, from_=1, sort="price:desc", _source_includes=["price"],
            track_total_hits=True, allow_partial_search_results=False,
        )
        self.assertEqual(keys(response), [91, 92])
        self.assertEqual(response["hits"]["hits"][0]["_source"], {"price": 9})

    def test_the_query_builder(self):
        search = Search(using=self.client, index="shop").query("match", title="hat")
        search = search.filter("range", price={"lt": 2}).exclude(Q("term", brand="a")).sort("-_id")
        search.aggs.bucket("brands", "terms", field="brand").metric("top", "max", field="price")
        self.assertEqual(search.count(), 7)
        response = search[:2].execute()
        self.assertTrue(response.success())
        self.assertEqual([(hit.meta.id, hit.brand) for hit in response], [("19", "b"), ("17", "é")])
        self.assertEqual(response.aggregations.brands.buckets[0].top.value, 1)

    def test_count_and_msearch(self):
        self.assertEqual(self.client.count(index="shop")["count"], 100)
        cheap = {"query": {"term": {"price": 0}}}
        self.assertEqual(self.client.count(index="shop", body=cheap)["count"], 10)
        searches = [{}, cheap, {"index": "nothing"}, {}, {"index": "shop"}, {"size": 1}]
        first, second, third = self.client.msearch(index="shop", body=searches)["responses"]
        self.assertEqual((keys(first), second["status"], keys(third)), (list(range(10)), 404, [0]))

    def test_paging_through_a_point_in_time(self):
        token = self.client.create_pit(index="shop", keep_alive="10m")["pit_id"]
        self.db.execute("DELETE FROM shop WHERE id >= 50")
        body = {"pit": {"id": token, "keep_alive": "10m"}, "sort": ["price", "_id"], "size": 7}
        seen = []
        while (page := self.client.search(body=body))["hits"]["hits"]:
            seen += keys(page)
            body["search_after"] = page["hits"]["hits"][-1]["sort"]
        self.assertEqual(seen, list(range(100)))
        self.assertEqual(self.client.count(index="shop")["count"], 50)
        self.assertTrue(self.client.delete_pit(body={"pit_id": [token]})["pits"][0]["successful"])
        self.assertRaises(NotFoundError, self.client.search, body=body)

    def test_a_transaction_shares_its_view(self):
        with self.db.transaction(force_rollback=True):
            self.db.execute("UPDATE shop SET brand = 'mine' WHERE id = 42")
            (token,) = self.db.execute("SELECT snapdex.snapshot()").fetchone()
            body = {"query": {"term": {"brand": "mine"}}}
            self.assertEqual(keys(self.client.search(index="shop", body=body)), [])
            body["pit"] = {"id": token}
            self.assertEqual(keys(self.client.search(index="shop", body=body)), [42])

    def test_errors(self):
        with self.assertRaises(NotFoundError) as raised:
            self.client.search(index="nothing")
        self.assertEqual(raised.exception.error, "index_not_found_exception")
        with self.assertRaisesRegex(RequestError, "script"):
            self.client.search(index="shop", body={"query": {"script": {"script": "true"}}})
        for compress in [False, True]:
            with self.assertRaisesRegex(RequestError, "limit"):
                client = OpenSearch(HOSTS, **OPTIONS, http_compress=compress)
                client.search(index="shop", body={"query": {"match": {"title": "a" * 20_000_000}}})
        with self.assertRaisesRegex(TransportError, "SQL"):
            self.client.index(index="shop", id=1, body={"title": "not this way"})

    def test_a_dead_host_is_passed_over(self):
        client = OpenSearch(["127.0.0.1:1", *HOSTS], **OPTIONS)
        self.assertEqual({client.count(index="shop")["count"] for _ in range(8)}, {100})


unittest.main()
