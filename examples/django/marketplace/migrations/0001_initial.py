from django.db import migrations, models


class Migration(migrations.Migration):
    initial = True

    operations = [
        migrations.CreateModel(
            name="Seller",
            fields=[
                ("id", models.BigAutoField(primary_key=True, serialize=False)),
                ("name", models.CharField(max_length=100)),
                ("is_suspended", models.BooleanField(default=False)),
            ],
        ),
        migrations.CreateModel(
            name="Product",
            fields=[
                ("id", models.BigAutoField(primary_key=True, serialize=False)),
                ("title", models.CharField(max_length=200)),
                ("price", models.DecimalField(decimal_places=2, max_digits=10)),
                ("seller", models.ForeignKey("marketplace.Seller", models.SET_NULL, null=True)),
            ],
        ),
        migrations.CreateModel(
            name="Variant",
            fields=[
                ("id", models.BigAutoField(primary_key=True, serialize=False)),
                ("product", models.ForeignKey("marketplace.Product", models.CASCADE)),
                ("colour", models.CharField(max_length=30)),
                ("size", models.CharField(max_length=10)),
                ("stock", models.PositiveIntegerField()),
            ],
        ),
    ]
