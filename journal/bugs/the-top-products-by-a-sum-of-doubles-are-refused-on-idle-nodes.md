# The top 100 of a million groups by a sum of doubles get 429 on idle nodes

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: SQL's answer, however slowly. Got: most get 429: "the request needs at least 182 MiB of memory … try again shortly", while other requests hold nothing.

**Cause,** as read from the code or the manual. The reducer probably sizes a round by 128 bytes for each group, and an exact sum of doubles takes more.

**Test.** [`the_top_products_by_a_sum_of_doubles_are_refused_on_idle_nodes`](../../tests/known-issues/search/the_top_products_by_a_sum_of_doubles_are_refused_on_idle_nodes.py) has the steps, and is expected to fail.
