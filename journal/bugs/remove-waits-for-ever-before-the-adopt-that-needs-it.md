# `snapdex remove`, run before `adopt` as the manual says, waits for ever

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** A host with the primary and a node is lost. docs/epochs.md says to remove dead voters before `snapdex adopt`. `snapdex remove` then waits for the map to move, which needs the database that is yet to be adopted, and it does not say so.

**Cause,** as read from the code or the manual. It waits for the map to move, which needs the database that is yet to be adopted.

**Test.** [`remove_waits_for_ever_before_the_adopt_that_needs_it`](../../tests/known-issues/operations/remove_waits_for_ever_before_the_adopt_that_needs_it.py) has the steps, and is expected to fail.
