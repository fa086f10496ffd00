# One update of a view's shared row fills every disk

Harm: crash
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** Disks that were 70% full ran out on all replicas at once. The nodes restarted every few seconds, and writes to other tables got 57014.

**Cause.** Assembly and its seals ignore a low disk. The old documents cannot go until the whole commit is applied, and each restart begins it again.

**Fix.** The assembly of a large commit pauses at 1.25 reserves of [the disk budget](../disk-budget.md), so other tables go on taking writes. If the documents would fit without those that they replace, the link gives the index up after 15 s, and it is rebuilt.

**Test.** `a_view_is_rebuilt_if_its_old_and_new_documents_do_not_fit_together` in `tests/suite/small_disks`.

**Cost.** The view's searches are refused until the rebuild ends, and its pins are lost.
