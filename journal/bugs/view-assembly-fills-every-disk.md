# One update of a view's shared row fills every disk

Harm: crash
State: open
Found by: an independent tester of the core (a model)

**How it showed.** Disks that were 70% full ran out on all replicas at once. The nodes restarted every few seconds, and writes to other tables got 57014.

**Cause.** Assembly and its seals ignore a low disk. The old documents cannot go until the whole commit is applied, and each restart begins it again.

**Fix.** None yet.

**Test.** `an_update_of_a_shared_row_fills_every_disk` in `tests/known-issues` is expected to fail.
