# A row that a low disk refused outlived its savepoint, unless there was a token

Harm: other
State: fixed
Found by: an independent tester of the core and the record (a model)

**How it showed.** On a low disk, a transaction deleted a row, inserted one in a savepoint, and rolled that back. Every statement succeeded, and `COMMIT` got 53000.

**Cause.** [The earlier fix](refused-row-closed-an-earlier-token.md) gives up a writer without a token if it runs out of the nodes' memory for changes. It recognised that by the error's kind, which a low disk and a row that is too costly share.

**Fix.** The relay asks the writer whether it was that budget which refused it.

**Test.** `a_row_that_a_low_disk_refuses_is_undone_with_its_savepoint` in `tests/suite/small_disks`.

**Cost.** A load that is refused inside a savepoint keeps the disk space of its earlier rows until its transaction ends.
