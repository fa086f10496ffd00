# A row that `pg_surgery` removes stays in the index

Harm: wrong answer
State: open
Found by: an independent tester of the clients and the connector (a model)

**How it showed.** A search found the row, with the extension and with the connector.

**Cause.** It fires no trigger, moves no counter and is not decoded.

**Fix.** None yet.

**Test.** `pg_surgery_removes_a_row_unnoticed` in `tests/known-issues` is expected to fail.
