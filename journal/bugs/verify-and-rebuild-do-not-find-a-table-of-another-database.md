# `verify` and `rebuild` need `DATABASE.TABLE` for a table outside `snapdex.database`, and do not say so

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: they work, or the error names `market.items`, which does work. Got: `rebuild` says 'relation "items" does not exist', and `verify` "there is no such index". With `--dir`, PGDATABASE is ignored. With `--http` it is heeded, but the steps do not mention it, and without it both fail alike.

**Cause,** as read from the code or the manual. `by_any_name` looks for a table in two databases at most.

**Test.** [`verify_and_rebuild_do_not_find_a_table_of_another_database`](../../tests/known-issues/operations/verify_and_rebuild_do_not_find_a_table_of_another_database.py) has the steps, and is expected to fail.
