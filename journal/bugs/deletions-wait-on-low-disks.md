# Deletions can wait behind work that needs disk space

Harm: hang
State: partly fixed
Found by: an independent tester of the fixes to disks and memory (a model)

**How it showed.** On a low disk, deleting rows that a view gathers stopped its searches, which had gone on before the disk had a budget. Deleting the documents themselves then freed nothing.

**Cause.** Deleting a gathered row makes a new document, whose assembly is paused, and later commits waited behind it.

**Fix.** A paused commit is begun again together with the later ones, once no kept snapshot lies between them. Documents that those delete are then never made. It is begun again only when the later changes have doubled, so little work is wasted.

**Test.** `deleting_a_views_rows_gets_past_a_commit_whose_documents_have_no_room` in `tests/suite/small_disks`.

**What is left.** If the documents stay, the new ones must fit beside the old (`deleting_rows_on_a_low_disk_stops_a_views_searches` in `tests/known-issues`). The pause is kept, since without it [the nodes restart in a loop](view-assembly-fills-every-disk.md). 0a4003d0 refused the deletion. That would also refuse an application that deletes a document's rows before its root, which frees space.
