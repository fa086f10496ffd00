# A view's rebuild replaced its index although it did not fit

Harm: hang
State: fixed
Found by: an independent tester of the fixes to disks and memory (a model)

**How it showed.** A view of 1,000 short rows was rebuilt with a long column that they share. The rebuild committed, its documents never fitted, and every search was refused.

**Cause.** A build waited until its rows were in the shards' logs. Small batches are acknowledged before they are applied, and a view's can make any number of bytes.

**Fix.** A view's build also waits until each shard's leader has applied them, and gets 53000 if the disks run short meanwhile. If a leader reports no progress for 10 s for another reason, the build commits as before.

**Test.** `a_views_rebuild_fails_if_its_rows_fit_and_its_documents_do_not` in `tests/suite/small_disks`.

**Cost.** The build keeps its locks until its last documents are made, and up to a second longer.
