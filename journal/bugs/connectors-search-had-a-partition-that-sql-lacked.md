# Under the connector, a search had a partition that its statement's plan lacked

Harm: wrong answer
State: fixed
Found by: an independent tester of clients (a model)

**How it showed.** In an open transaction, a prepared statement counted 100 rows in SQL and 150 in its search, after another had attached a partition.

**Cause.** The reader had all its locks already, so it never heard of the change and kept its plan. The rebuild waits for readers only if the partition lacks `REPLICA IDENTITY FULL`.

**Fix.** The rule for [renamed labels](connectors-search-and-sql-have-different-labels.md) covers partitions too, for a transaction that has locked their table.

If partitions change after the search has returned, a function that the same statement then calls can still see that. So it can if two schemas swap their names. The search was right for the statement's snapshot, and it is the function's SQL that departs from that. Three ways to close this were weighed, and none is safe:

- Refusing afterwards needs our code to run when the function is planned or the statement ends. Without an extension there is only a deferred trigger, which needs a write and fires after the rows have been sent.
- Refusing beforehand would have to refuse every search, since the change has yet to happen and SQL cannot see what the statement will call.
- Locking the change out needs `SHARE UPDATE EXCLUSIVE` against `ATTACH PARTITION`, which would queue all of a table's searches behind each other and `VACUUM`, or `SHARE`, which stops its writers. Both were run, with those results.

Two plain reads differ in the same way, so that is PostgreSQL's own behaviour. `TRUNCATE`, `DETACH` and a swap of two tables are not, and the search now [locks them out](connectors-search-took-no-lock.md).

**Test.** `managed::open_transactions::a_reader_whose_plan_may_lack_a_partition_cannot_search`. `plain_reads::a_partition_is_attached_after_the_connectors_search` compares the rest with plain reads.

**Cost.** Such a transaction must begin again.
