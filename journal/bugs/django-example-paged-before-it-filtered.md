# The Django example paged before it filtered

Harm: wrong answer
State: fixed
Found by: an independent tester (a model)

**How it showed.** `filter(seller=2).ranked(query, 0, 10)` gave 3 rows of thousands.

**Cause.** The index chose the page, and SQL then filtered that.

**Fix.** `ranked` refuses a filtered `QuerySet`, and says to put the filter in the query.

**Test.** `test_does_not_page_before_it_filters` in `examples/django/shop/tests.py`.
