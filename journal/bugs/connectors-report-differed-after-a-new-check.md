# Under the connector, a report's SQL and search differed after a new `CHECK`

Harm: wrong answer
State: fixed
Found by: an independent tester of clients (a model)

**How it showed.** A migration deleted some rows and added a constraint that ruled them out. An older REPEATABLE READ report then counted none in SQL, and 50 in its search.

**Cause.** The planner relies on the latest constraints, whatever the snapshot.

**Fix.** The connector's catalogue lists the valid constraints, and a token cannot search a table that has one which its snapshot lacks. A READ COMMITTED transaction's first search in SQL is exempt, since a statement is planned before it takes its snapshot.

**Test.** `managed::open_transactions::a_snapshot_from_before_a_check_constraint_cannot_search`.

**Cost.** Such a report must begin again.
