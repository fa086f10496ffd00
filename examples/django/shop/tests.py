from decimal import Decimal

from django.core.management import call_command
from django.db import transaction
from django.db.models import F
from django.test import TestCase, TransactionTestCase

from shop.models import Product
from shop.search import search_products


def add(title: str, price: str, colour: str) -> Product:
    return Product.objects.create(title=title, price=Decimal(price), attributes={"colour": colour})


class SearchTests(TestCase):
    """A TestCase never commits, so every row that these find is uncommitted."""

    def test_finds_new_products_cheapest_first(self) -> None:
        floor = add("Floor lamp", "80.00", "black")
        desk = add("Desk lamp", "24.90", "red")
        add("Oak desk", "310.00", "brown")
        self.assertEqual(search_products("lamps").products, [desk, floor])

    def test_follows_updates_and_deletes(self) -> None:
        lamp = add("Desk lamp", "24.90", "red")
        Product.objects.update(attributes={"colour": "green"})
        self.assertEqual(search_products().colours, {"green": 1})
        lamp.delete()
        self.assertEqual(search_products().total, 0)

    def test_forgets_what_a_savepoint_rolls_back(self) -> None:
        with transaction.atomic():
            add("Desk lamp", "24.90", "red")
            self.assertEqual(search_products("lamp").total, 1)
            transaction.set_rollback(True)
        self.assertEqual(search_products("lamp").total, 0)


class QuerySetTests(TestCase):
    lamps = {"match": {"title": "lamps"}}

    @classmethod
    def setUpTestData(cls) -> None:
        Product.objects.bulk_create(Product(title="Tall floor lamp", price=n) for n in range(30))
        add("Brass lamp", "60.00", "yellow")
        add("Desk lamp", "24.90", "red")
        add("Oak desk", "310.00", "brown")

    def test_filters_by_every_match(self) -> None:
        self.assertEqual(Product.objects.matching(self.lamps).filter(price__lt=20).count(), 20)

    def test_ranks_a_page(self) -> None:
        query = {"match": {"title": "brass lamps"}}
        titles = ["Brass lamp", "Desk lamp", "Tall floor lamp"]
        self.assertEqual([it.title for it in Product.objects.ranked(query, size=3)], titles)
        self.assertEqual([it.title for it in Product.objects.ranked(query, 1, 2)], titles[1:])

    def test_does_not_page_before_it_filters(self) -> None:
        with self.assertRaises(TypeError):
            Product.objects.matching(self.lamps).filter(price__lt=20).ranked(self.lamps)

    def test_updates_every_match(self) -> None:
        self.assertEqual(Product.objects.matching(self.lamps).update(price=F("price") + 500), 32)
        self.assertEqual(Product.objects.get(price__lt=500).title, "Oak desk")


class ViewTests(TestCase):
    @classmethod
    def setUpTestData(cls) -> None:
        add("Desk lamp", "24.90", "red")
        add("Floor lamp", "80.00", "black")
        add("Wall lamp", "35.00", "black")

    def test_counts_every_colour_while_one_is_chosen(self) -> None:
        page = self.client.get("/products", {"q": "lamp", "colour": "red"}).json()
        self.assertEqual([product["title"] for product in page["products"]], ["Desk lamp"])
        self.assertEqual(page["colours"], {"black": 2, "red": 1})


class CommitTests(TransactionTestCase):
    """These commit, and Django truncates the table after each."""

    def test_finds_committed_products(self) -> None:
        lamp = add("Desk lamp", "24.90", "red")
        self.assertEqual(search_products().products, [lamp])

    def test_migrations_can_be_reversed(self) -> None:
        lamp = add("Desk lamp", "24.90", "red")
        call_command("migrate", "shop", "0001", verbosity=0)
        call_command("migrate", verbosity=0)
        self.assertEqual(search_products("lamp").products, [lamp])
