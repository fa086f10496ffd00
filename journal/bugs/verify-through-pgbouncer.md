# `verify` and `rebuild` fail through PgBouncer

Harm: other
State: open
Found by: an independent tester of the operator's tools (a model)

**How it showed.** In transaction mode they got `prepared statement "s0" does not exist`.

**Cause.** They prepare and execute in separate transactions.

**Fix.** None yet.

**Test.** `verify_fails_through_pgbouncer` in `tests/known-issues` is expected to fail.
