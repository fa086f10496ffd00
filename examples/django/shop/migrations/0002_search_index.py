import json

from django.db import migrations

INDEX = {
    "mappings": {
        "properties": {
            "name": {"type": "text", "analyzer": "english"},
            "price": {"type": "scaled_float", "scaling_factor": 100},
            "attributes": {"properties": {"colour": {"type": "keyword"}}},
        }
    }
}


class Migration(migrations.Migration):
    dependencies = [("shop", "0001_initial")]

    operations = [
        migrations.RunSQL(
            [("SELECT snapdex.create_index('shop_product', %s)", [json.dumps(INDEX)])],
            reverse_sql="SELECT snapdex.drop_index('shop_product')",
        ),
    ]
