import uuid

from django.db import models

from shop.hits import SearchQuerySet


class Product(models.Model):
    id = models.UUIDField(primary_key=True, default=uuid.uuid4)
    title = models.CharField(max_length=200)
    price = models.DecimalField(max_digits=10, decimal_places=2)
    attributes = models.JSONField(default=dict)

    objects = SearchQuerySet.as_manager()

    def __str__(self) -> str:
        return self.title
