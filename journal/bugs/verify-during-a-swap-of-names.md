# `verify` called a right index wrong during a swap of names

Harm: other
State: fixed
Found by: an independent tester of everyday use (a model)

**How it showed.** It waited for a migration's lock, and then compared the old table's index with the new table.

**Cause.** It took its snapshot before its lock, and went by names throughout.

**Fix.** It locks the table first. It starts again if the index's name means another table at the end than it did at the beginning.

**Test.** `postgres::finding_tables::verify_follows_a_swap_of_names_that_it_waits_for`.

**Cost.** Its role needs `SELECT` on the whole table, as `LOCK` does.
