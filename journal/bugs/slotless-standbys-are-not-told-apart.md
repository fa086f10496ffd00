# The connector cannot tell apart standbys that have no slot

Harm: wrong answer, hang
State: open
Found by: an independent tester of the clients and the connector (a model)

**How it showed.** A replacement with the same name and address passed for the promoted standby, so a search found a deleted row. A standby that reconnected before its old connection had timed out was counted twice, and searches without a token were refused.

**Cause.** Without a slot, a standby is known only by its name and address.

**Fix.** None yet. Standbys with slots are now known by those.

**Test.** `a_replacement_standby_passes_for_the_one_that_was_promoted` in `tests/known-issues` is expected to fail.
