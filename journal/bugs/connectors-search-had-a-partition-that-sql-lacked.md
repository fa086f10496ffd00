# Under the connector, a search had a partition that its statement's plan lacked

Harm: wrong answer
State: partly fixed
Found by: an independent tester of clients (a model)

**How it showed.** In an open transaction, a prepared statement counted 100 rows in SQL and 150 in its search, after another had attached a partition.

**Cause.** The reader had all its locks already, so it never heard of the change and kept its plan. The rebuild waits for readers only if the partition lacks `REPLICA IDENTITY FULL`.

**Fix.** The rule for [renamed labels](connectors-search-and-sql-have-different-labels.md) covers partitions too, for a transaction that has locked their table. If partitions change after the search has returned, a function that the same statement then calls can still see that. The search was right, and nothing of ours runs that could refuse.

**Test.** `managed::open_transactions::a_reader_whose_plan_may_lack_a_partition_cannot_search`. `a_function_reads_a_partition_that_was_attached_after_its_statements_search` in `tests/known-issues` is expected to fail.

**Cost.** Such a transaction must begin again.
