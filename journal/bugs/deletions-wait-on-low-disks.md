# Deletions can wait behind work that needs disk space

Harm: hang
State: open
Found by: an independent tester of the fixes to disks and memory (a model)

**How it showed.** On a low disk, deleting rows that a view gathers stopped its searches, which had gone on before the disk had a budget. Under the connector, one insert held up the `DELETE` that would have made room.

**Cause.** Deleting a gathered row makes a new document, whose assembly is paused, and later commits wait behind it. The connector has one stream, and can refuse nothing.

**Fix.** None yet. The pause is kept, since without it [the nodes restart in a loop](view-assembly-fills-every-disk.md).

**Test.** `deleting_rows_on_a_low_disk_stops_a_views_searches` and `a_waiting_insert_keeps_the_connector_from_freeing_low_disks` in `tests/known-issues` are expected to fail.
