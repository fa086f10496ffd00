from django.test import TestCase

from marketplace.models import Product, Seller, Variant
from marketplace.search import search_products


class SearchTests(TestCase):
    @classmethod
    def setUpTestData(cls) -> None:
        seller = Seller.objects.create(name="Northwear")
        shirt = Product.objects.create(title="Wool shirt", price=40, seller=seller)
        coat = Product.objects.create(title="Wool coat", price=190)
        for product, colour, size in [
            (shirt, "red", "S"),
            (shirt, "red", "M"),
            (coat, "red", "L"),
            (coat, "black", "M"),
        ]:
            Variant.objects.create(product=product, colour=colour, size=size, stock=1)

    def test_needs_one_variant_with_the_colour_and_the_size(self) -> None:
        self.assertEqual(search_products("wool", colour="red", size="M").titles, ["Wool shirt"])

    def test_counts_the_products_that_have_a_colour_in_stock(self) -> None:
        self.assertEqual(search_products().colours, {"red": 2, "black": 1})
        Variant.objects.filter(size="M").update(stock=0)
        self.assertEqual(search_products().colours, {"red": 2})

    def test_follows_the_seller(self) -> None:
        self.assertEqual(search_products(seller="Northwear").titles, ["Wool shirt"])
        Seller.objects.update(is_suspended=True)
        self.assertEqual(search_products("wool").titles, ["Wool coat"])
