"""A QuerySet that searches its model's index within its own statement. It suits any model."""

from typing import Any, Self, TypeVar

from django.db import connections, models
from django.db.models import F, Func, Value

Json = dict[str, Any]
Model = TypeVar("Model", bound=models.Model)


class Keys(Func):
    """The keys of a search's hits, in order, as a subquery."""

    template = "(SELECT key::%(key_type)s FROM snapdex.hits(%(expressions)s))"


class SearchQuerySet(models.QuerySet[Model]):
    def matching(self, query: Json) -> Self:
        """Every row that matches. It can be filtered, counted, updated or deleted."""
        return self.filter(pk__in=self._keys({"query": query}))

    def ranked(self, query: Json, start: int = 0, size: int = 20) -> Self:
        """A page of the best matches, best first. It searches twice, at one snapshot."""
        if self.query.has_filters():
            raise TypeError("the index chooses the page, so put the filter in the query")
        keys = self._keys({"query": query, "from": start, "size": size})
        in_order = Func(keys, template="ARRAY%(expressions)s")
        rank = Func(
            in_order, F("pk"), function="array_position", output_field=models.IntegerField()
        )
        return self.filter(pk__in=keys).order_by(rank)

    def _keys(self, body: Json) -> Keys:
        key = self.model._meta.pk
        return Keys(
            Value(self.model._meta.db_table),
            Value(body, models.JSONField()),
            key_type=key.db_type(connections[self.db]),
            output_field=key,
        )
