# Two searches in one statement can take over 30 s after a bulk load, until the table is analysed

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: it takes a moment, as it does with two plain subqueries, whose estimates grow with the table's pages. Got: it runs until it is cancelled after 30 s. Each search is expected to give one row, so every hit of one is compared with every hit of the other.

**Cause,** as read from the code or the manual. The estimate takes `reltuples` as it is, where PostgreSQL scales it by the table's pages, so the plan is a nested loop over both sets of hits.

**Test.** [`two_searches_in_one_statement_hang_after_a_bulk_load`](../../tests/known-issues/sql/two_searches_in_one_statement_hang_after_a_bulk_load.py) has the steps, and is expected to fail.
