# A lone search from SQL failed when a rebuild with another mapping overtook it

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A `SELECT snapdex.search(…)` that was sent during the rebuild got 42P01 if the rebuild committed before it was answered (`sql_search_fails_during_rebuild`).

**Cause.** Searches at one snapshot must give the same answer, so a generation with another mapping refused every snapshot from before its commit. The old generation was gone by then.

**Fix.** On both databases the new generation answers such a statement, at the statement's own snapshot, if that is no older than the backfill and the old generation cannot have answered at it. Keeping the old generation instead would let any idle statement hold a whole index's space.

**Test.** The scenario `indexes/a_statement_that_a_new_mapping_overtakes`, and the fault `Remap` of [`check-promises`](../../tests/promises/CHECKS.md).

**Cost.** An index's descriptor has a new field, on both databases.
