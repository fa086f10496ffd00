# Planning `snapdex.hits` computes its body, which can fail a statement that would never have made the call

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: all the rows, since the call is never made. Got: 42704, "unrecognized configuration parameter", before the statement begins.

**Cause,** as read from the code or the manual. The estimate of rows calls `estimate_expression_value`, which runs `STABLE` functions.

**Test.** [`planning_hits_computes_a_body_that_the_statement_never_uses`](../../tests/known-issues/sql/planning_hits_computes_a_body_that_the_statement_never_uses.py) has the steps, and is expected to fail.
