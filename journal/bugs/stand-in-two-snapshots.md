# One statement read at two snapshots while a table was reloaded

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `one_statement_uses_two_snapshots`.

**Cause.** Opening a table that was newer than the snapshot renewed the snapshot, and the `snapdex.*` functions opened theirs after the statement had begun to read.

**Fix.** The snapshot is renewed only before anything is read. The tables that a statement searches are locked then too, if their names are known.

**Test.** `a_statement_that_waits_for_a_reloaded_table_reads_at_one_snapshot`.

**Cost.** A search whose table's name comes from a subquery gets 42P01 in that race.
