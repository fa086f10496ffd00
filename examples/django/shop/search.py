"""Searching through Django's own connection, and so within its transaction."""

import json
from dataclasses import dataclass
from uuid import UUID

from django.db import connection

from shop.models import Product


@dataclass(frozen=True)
class Results:
    total: int
    products: list[Product]
    colours: dict[str, int]


def search_products(words: str = "", colour: str | None = None) -> Results:
    """The best matches of one colour, and how many matches each colour has."""
    body = {
        "query": {"match": {"title": words}} if words else {"match_all": {}},
        "post_filter": {"term": {"attributes.colour": colour}} if colour else {"match_all": {}},
        "aggs": {"colours": {"terms": {"field": "attributes.colour"}}},
        "sort": ["_score", "price"],
        "_source": False,
    }
    with connection.cursor() as cursor:
        cursor.execute("SELECT snapdex.search(%s, %s)", [Product._meta.db_table, json.dumps(body)])
        (response,) = cursor.fetchone()
    keys = [UUID(hit["_id"]) for hit in response["hits"]["hits"]]
    # Under READ COMMITTED this query has a later snapshot, in which a hit may have been deleted.
    products = Product.objects.in_bulk(keys)
    buckets = response["aggregations"]["colours"]["buckets"]
    return Results(
        total=response["hits"]["total"]["value"],
        products=[products[key] for key in keys if key in products],
        colours={bucket["key"]: bucket["doc_count"] for bucket in buckets},
    )
