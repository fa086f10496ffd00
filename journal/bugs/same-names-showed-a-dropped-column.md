# One restore of a dump with the same names showed a dropped column

Harm: leak
State: fixed
Found by: an independent tester of the extension (a model)

**How it showed.** `t (id, note, public)` was dumped. `note` was dropped, `public` took its name, and a new `public` was added. After a restore the index served the dropped column, if it had mapped the other only later, or had left it out for a while. No release had this.

**Cause.** The fix for [fresh dumps](fresh-dump-with-a-dropped-column-stayed-stale.md) trusted a dump with the table's names, though a dropped column stood before the mapped one. And the fix for [retired columns](retired-columns-names-left-an-index-stale.md) forgot the renamings of a column that could be mapped again.

**Fix.** The first is undone, so the columns' places are always compared. A renaming is now kept until its column is dropped.

**Test.** `managed::restores::a_dump_from_before_names_moved_along_does_not_show_the_dropped_column`, with the extension and the connector. It replaces the test that a fresh dump needs no body.

**Cost.** Such a fresh dump needs a body again.
