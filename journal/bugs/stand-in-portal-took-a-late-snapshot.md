# A cursor on the stand-in saw commands that came after it was opened

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients

**How it showed.** A client bound a portal, set a savepoint, inserted a row, fetched once, rolled back to the savepoint and fetched the rest. It got the aborted row, and a bound `snapdex.search` counted it. PostgreSQL shows neither.

**Cause.** A portal took its snapshot at its first Execute. PostgreSQL takes a query's at Bind.

**Fix.** A bound query starts before the session handles any message but its Describe, unless that message runs it or closes it. An error waits for the first Execute, because drivers do not look for one after BindComplete.
Writes, and queries that build or drop an index, still start at Execute.

**Test.** The lines about binding in `tests/parity/corpus/protocol.sql`, which must get PostgreSQL's replies.

**Cost.** A query that is bound and never executed now makes its searches, and takes its row locks if it has `FOR UPDATE`.
