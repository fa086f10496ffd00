"""opensearch-py's FacetedSearch, Document and helpers.scan, on the shop in products.sql."""

import os
import unittest
from typing import ClassVar

import psycopg
from opensearchpy import (
    DateHistogramFacet,
    Document,
    FacetedSearch,
    RangeFacet,
    TermsFacet,
    connections,
    helpers,
)

CLIENT = connections.create_connection(
    hosts=os.environ["SNAPDEX_HTTP"].split(","),
    http_auth=("shop", os.environ["SNAPDEX_SEARCH_KEY"]),
    timeout=120,
)


class Product(Document):
    class Index:
        name = "products"


class ProductSearch(FacetedSearch):
    index = "products"
    fields = ("name^3", "description")
    facets: ClassVar = {
        "brand": TermsFacet(field="brand"),
        "price": RangeFacet(field="price", ranges=[("cheap", (None, 50)), ("dear", (50, None))]),
        "month": DateHistogramFacet(field="listed", calendar_interval="month"),
    }


class Helpers(unittest.TestCase):
    def test_a_faceted_search(self):
        response = ProductSearch("boot", {"brand": "Birch"}).execute()
        found = [(hit.meta.id, hit.meta.highlight.name[0]) for hit in response]
        self.assertEqual(found, [("2", "Rubber <em>boots</em>")])
        facets = response.facets.to_dict()
        self.assertEqual(facets["brand"], [("Acme", 1, False), ("Birch", 1, True)])
        self.assertEqual(facets["price"], [("cheap", 1, False), ("dear", 0, False)])
        self.assertEqual([(day.month, count) for day, count, _ in facets["month"]], [(2, 1)])

    def test_a_faceted_search_with_no_words(self):
        response = ProductSearch().execute()
        self.assertEqual(response.hits.total.value, 2500)
        self.assertEqual(response.facets.brand[0], ("Cobble", 2496, False))

    def test_documents_by_key(self):
        self.assertEqual(Product.get(3).name, "Café table")
        self.assertEqual([it and it.brand for it in Product.mget([2, 0])], ["Birch", None])
        self.assertFalse(Product.exists(0))

    def test_a_scan_reads_one_snapshot(self):
        hits = helpers.scan(CLIENT, index="products")
        first = next(hits)
        with psycopg.connect(os.environ["SNAPDEX_SQL"]) as db:
            db.execute("UPDATE products SET id = -id WHERE id > 2000")
        self.assertEqual([int(hit["_id"]) for hit in [first, *hits]], list(range(1, 2501)))
        self.assertEqual(next(Product.search().scan()).meta.id, "-2500")


unittest.main()
