"""An ordinary migration. The index follows it, and its field is called `title` afterwards."""

from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("shop", "0002_search_index")]

    operations = [
        migrations.RenameField("product", "name", "title"),
        migrations.AlterField("product", "title", models.CharField(max_length=200)),
    ]
