# `/metrics` tells anybody each index's name and count of rows, even under row-level security

Harm: security
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: it does not learn that number. Got: `snapdex_live_versions{index="patients",…} 37`, though the search key gets 403 for that count.

**Cause,** as read from the code or the manual. The metrics need no key, and have a series for each index.

**Test.** [`the_metrics_count_a_row_secured_tables_rows_for_anybody`](../../tests/known-issues/access/the_metrics_count_a_row_secured_tables_rows_for_anybody.py) has the steps, and is expected to fail.
