# A build was falsely refused after a failed first build and a `TRUNCATE`

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** With the triggers of a failed first build, `INSERT`, `TRUNCATE` and `create_index` in one transaction
got 0A000 (`reload_after_a_failed_first_build`).

**Cause.** PostgreSQL's counts of changed rows start again at a truncation. Ours did so only for a table with an index.

**Fix.** They start again for any table with our triggers.

**Test.** The scenario `postgres/building/after_a_failure_and_a_truncation`.

**Cost.** None.
