# Under the connector, a report's SQL and search differed after a new unique index or `NOT NULL`

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A migration deleted duplicates and created a unique index. An older REPEATABLE READ report's join then counted 500 rows, and its search 1,000. On PostgreSQL 18, validating a `NOT NULL` constraint did the same to `IS NULL`.

**Cause.** The planner relies on these too, whatever the snapshot, but [the rule](connectors-report-differed-after-a-new-check.md) covered only `CHECK`. Neither command changes a column of the indexed table, and nor does `SET NOT NULL` on one partition.

**Fix.** The catalogue lists all three. A unique index is known by its keys, so that rebuilding it refuses nothing. Another tester showed that `NULLS NOT DISTINCT` must be part of that, since PostgreSQL 18 drops columns from a `GROUP BY` by it.

**Test.** `managed::open_transactions::a_snapshot_from_before_a_unique_index_or_a_not_null_cannot_search`.

**Cost.** Such a report must begin again. Each snapshot also reads the indexes of each indexed table, and the columns of its partitions.
