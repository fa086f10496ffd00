# `snapdex verify` could not check wide rows

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** In `verify_fails_on_large_rows`, rows of 8 kB were refused by a node with `--request-memory 256`.

**Cause.** It always asked for pages of 10,000 hits.

**Fix.** It halves the page whenever a node refuses it.

**Test.** `verify_asks_for_fewer_rows_when_they_are_too_wide_for_a_node`.

**Cost.** None.
