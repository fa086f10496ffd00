# A table that only a view's unmapped column reads took no write while the map was down

Harm: hang
State: fixed
Found by: an independent tester of the failover fixes (a model)

**How it showed.** A view's index mapped `name`, and another of its columns counted `orders`. With two nodes of three dead, `INSERT INTO orders` failed with 57014. So did a transaction that ran `EXPLAIN UPDATE` on the view and wrote an unindexed table.

**Cause.** [An earlier fix](tables-without-triggers-took-writes-unconfirmed.md) took a view, and every relation that it selects from, for an indexed table that lacks triggers.

**Fix.** A view never counts, since it has no rows. While its generation matches it, only the tables of that generation count.

**Test.** `a_table_that_only_an_unmapped_column_reads_takes_writes_without_the_cluster`.

**Cost.** Until a restored or altered view has been built, every table that it selects from still needs the epoch. Only a build finds out which of them the mapping uses.
