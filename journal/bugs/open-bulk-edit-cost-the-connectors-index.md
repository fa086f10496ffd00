# An uncommitted bulk edit kept the connector's index stale

Harm: hang
State: fixed
Found by: an independent tester of the connector (a model)

An open transaction filled `--change-memory`. Another's commit of 1,000 rows made the index stale, and the rebuild waited for the first.

**Cause.** Whichever writer found the budget full lost the index.

**Fix.** The decoder first waits for earlier commits to be logged, then withdraws copies of own edits, and then gives up the largest open writer. That costs an index only if it commits.

**Test.** `managed::change_memory::a_transaction_that_is_too_large_costs_the_index_only_if_it_commits`.

**Cost.** A writer that was given up costs its indexes at its commit, even if it has rolled the large part back.
