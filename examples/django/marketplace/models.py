from django.db import models


class Seller(models.Model):
    id = models.BigAutoField(primary_key=True)
    name = models.CharField(max_length=100)
    is_suspended = models.BooleanField(default=False)

    def __str__(self) -> str:
        return self.name


class Product(models.Model):
    id = models.BigAutoField(primary_key=True)
    title = models.CharField(max_length=200)
    price = models.DecimalField(max_digits=10, decimal_places=2)
    seller = models.ForeignKey(Seller, models.SET_NULL, null=True)

    def __str__(self) -> str:
        return self.title


class Variant(models.Model):
    id = models.BigAutoField(primary_key=True)
    product = models.ForeignKey(Product, models.CASCADE)
    colour = models.CharField(max_length=30)
    size = models.CharField(max_length=10)
    stock = models.PositiveIntegerField()

    def __str__(self) -> str:
        return f"{self.colour}, {self.size}"
