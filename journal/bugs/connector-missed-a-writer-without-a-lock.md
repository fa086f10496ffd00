# The connector missed the writes of a cursor that had failed

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

A cursor deleted a row, and then failed within a savepoint. Its transaction's search still had the row, and so did an index that was created before the commit.

**Cause.** PostgreSQL keeps such a cursor's earlier writes, but releases its locks. The connector took a table's lock to show all of its writers.

**Fix.** Noted keys count without a lock, and the search is refused. A build of a newly published table waits for all the database's open writers, unless the table is empty. The extension finds such a writer in the table's pages, which SQL cannot read.

**Test.** `managed::own_edits::the_writes_of_a_cursor_that_has_failed_are_not_missed`.

**Cost.** Such a build waits for writers of other tables too. The status names the oldest.
