"""A view that has each product's seller and variants, and its index."""

import json

from django.db import migrations

VIEW = """
    CREATE VIEW marketplace_catalogue AS
    SELECT p.id, p.title, p.price, s.name AS seller,
        (SELECT jsonb_agg(jsonb_build_object('colour', v.colour, 'size', v.size))
         FROM marketplace_variant v WHERE v.product_id = p.id AND v.stock > 0) AS variants
    FROM marketplace_product p LEFT JOIN marketplace_seller s ON s.id = p.seller_id
    WHERE s.is_suspended IS NOT TRUE
"""


INDEX = {
    "mappings": {
        "properties": {
            "title": {"type": "text", "analyzer": "english"},
            "price": {"type": "scaled_float", "scaling_factor": 100},
            "seller": {"type": "keyword"},
            "variants": {
                "type": "nested",
                "properties": {"colour": {"type": "keyword"}, "size": {"type": "keyword"}},
            },
        }
    }
}


class Migration(migrations.Migration):
    dependencies = [("marketplace", "0001_initial")]

    operations = [
        migrations.RunSQL(VIEW, reverse_sql="DROP VIEW marketplace_catalogue"),
        migrations.RunSQL(
            [("SELECT snapdex.create_index('marketplace_catalogue', %s)", [json.dumps(INDEX)])],
            reverse_sql="SELECT snapdex.drop_index('marketplace_catalogue')",
        ),
    ]
