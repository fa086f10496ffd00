# `/_status` counts a row-secured table's rows for the search key

Harm: security
State: open
Found by: a model, while it fixed the same in the metrics

**How it showed.** A replica's `live_versions` is the table's number of rows, where that key gets 403 for the count.

**Cause.** The status is one document for every caller who may read it.

**Test.** [`the_status_counts_a_row_secured_tables_rows_for_the_search_key`](../../tests/known-issues/access/the_status_counts_a_row_secured_tables_rows_for_the_search_key.py) has the steps, and is expected to fail.
