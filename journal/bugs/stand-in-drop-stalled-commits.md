# Dropping a large table stalled all other commits

Harm: hang
State: fixed

**How it showed.** It was found by reading the code.

**Cause.** The last holder of a table freed all its rows in one step. That was usually the thread that applies commits, while it held the catalogue's lock.

**Fix.** A table of over 10,000 keys and old versions is freed by a thread of its own.

**Test.** `the_commit_that_drops_a_large_table_leaves_its_rows_to_another_thread`.

**Cost.** `--max-tables` stops counting the table a moment before its memory is free.
