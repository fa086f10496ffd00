# Under the connector, `REINDEX CONCURRENTLY` of an expression ended a report

Harm: other
State: fixed
Found by: an independent tester of the connector's fixes (a model)

**How it showed.** On PostgreSQL 15, a report's searches got 72000 after the first such rebuild of a unique index on `lower(email)`.

**Cause.** [A unique index is known by its keys](connectors-report-differed-after-a-unique-index.md). A stored expression has its positions in the statement's text, and the copy loses them.

**Fix.** The positions are left out.

**Test.** `managed::open_transactions::a_report_outlasts_a_concurrent_reindex_of_an_expression`.

**Cost.** None.
