"""Searching products by their variants and their seller."""

import json
from dataclasses import dataclass

from django.db import connection


@dataclass(frozen=True)
class Results:
    total: int
    titles: list[str]
    colours: dict[str, int]


def search_products(words: str = "", colour: str = "", size: str = "", seller: str = "") -> Results:
    """The best matches that have one variant in stock with both this colour and this size.

    It also counts the matches of each colour, whichever variant was asked for.
    """
    chosen = {"variants.colour": colour, "variants.size": size}
    variant = [{"term": {field: value}} for field, value in chosen.items() if value]
    has_variant = {"nested": {"path": "variants", "query": {"bool": {"filter": variant}}}}
    colours = {"terms": {"field": "variants.colour"}, "aggs": {"products": {"reverse_nested": {}}}}
    body = {
        "query": {
            "bool": {
                "must": [{"match": {"title": words}}] if words else [],
                "filter": [{"term": {"seller": seller}}] if seller else [],
            }
        },
        "post_filter": has_variant if variant else {"match_all": {}},
        "aggs": {"variants": {"nested": {"path": "variants"}, "aggs": {"colours": colours}}},
        "sort": ["_score", "price"],
        "_source": ["title"],
    }
    with connection.cursor() as cursor:
        cursor.execute("SELECT snapdex.search('marketplace_catalogue', %s)", [json.dumps(body)])
        (response,) = cursor.fetchone()
    buckets = response["aggregations"]["variants"]["colours"]["buckets"]
    return Results(
        total=response["hits"]["total"]["value"],
        titles=[hit["_source"]["title"] for hit in response["hits"]["hits"]],
        colours={bucket["key"]: bucket["products"]["doc_count"] for bucket in buckets},
    )
