# Under the connector, a long statement in a function took quadratic time

Harm: other
State: fixed
Found by: an independent tester of clients (a model)

**How it showed.** An `INSERT` with a long list of values cost far more per row within a `DO` block than by itself.

**Cause.** For each row, the trigger's condition read `PG_CONTEXT` to see whether a function had called it. That has the whole text of the calling statement.

**Fix.** Once it has seen a context of over 8 KiB, it takes the rest of the transaction's rows for a function's, and does not read the context again. That costs those rows the check for a restricted operation, and changes no answer.

**Test.** `a_functions_writes_cost_no_more_in_a_long_statement` in `tests/suite/managed/own_edits.rs`.
