# A dump that was run over a live table moved its marks, and the index showed a private column

Harm: leak
State: fixed
Found by: an independent tester (a model)

**How it showed.** Two columns swapped names, and `psql` went on after an older dump had failed to drop or create the table. Either the live index was rebuilt from the private column, or each later full dump restored such an index.

**Cause.** A dump sets marks by name. Nothing noticed a changed mark, and a restored definition followed its mark to whichever column had it.

**Fix.** The event trigger undoes any change to a mark, also while the index is suspended. A dump may give marks only to the table that it has just created. Under [the rule for takeovers](../marks-forbid-and-never-redirect.md), a mark no longer leads to another column. The upgrade puts back the marks that cb9dfb1e let go.

**Test.** `managed::column_marks::written_once::a_dump_that_is_run_over_a_live_table_moves_no_mark`, and `managed::random_definitions`.

**Cost.** A partial dump from before a renaming needs a body.
