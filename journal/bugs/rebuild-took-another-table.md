# `snapdex rebuild` could rebuild another table's index

Harm: broken promise
State: fixed
Found by: an independent tester of [the fix that let it take an index's name](verify-compared-the-wrong-table.md), which caused it

**How it showed.** On PostgreSQL, `snapdex rebuild shop.items --body FILE` gave that mapping to another role's table called `"shop.items"`, and reported success.
`snapdex rebuild t` did the same to a table that had been renamed from `t` after a restore from a dump.

**Cause.** The command took the first row of `snapdex.indexes` with that name.

**Fix.** A name with a dot or a quote is left to SQL's rules. Any other must also be the table's present name.

**Test.** `rebuild_takes_no_table_with_a_dot_in_its_name_for_one_in_a_schema` in `tests/suite/postgres/dev.rs`. The renamed table was checked only by hand.

**Cost.** None.
