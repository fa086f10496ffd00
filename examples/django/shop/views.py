from django.http import HttpRequest, JsonResponse

from shop.search import search_products


def products(request: HttpRequest) -> JsonResponse:
    """Answers `/products?q=lamp&colour=red`."""
    results = search_products(request.GET.get("q", ""), request.GET.get("colour"))
    listed = [{"id": it.id, "title": it.title, "price": it.price} for it in results.products]
    return JsonResponse({"total": results.total, "products": listed, "colours": results.colours})
