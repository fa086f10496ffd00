# The connector adopted marks that had moved, and a restore showed a private column

Harm: leak
State: fixed
Found by: an independent tester (a model)

**How it showed.** Two columns swapped names, an older schema file was run over the table, and a dump of the table was restored. If the file was run while the connector was down, a fresh dump did it too.

**Cause.** `follow_tables` recorded whatever marks the table had, and a restored definition followed them.

**Fix.** `snapdex.table_marks` keeps the first mark of each column, by its number, and the connector puts a changed one back. A definition also records the names, for [the rule for takeovers](../marks-forbid-and-never-redirect.md). It compares the order of all the marks, which shows a swap that it never saw.

**Test.** In `managed::column_marks::written_once`: `a_dump_that_is_run_over_a_live_table_moves_no_mark` and `marks_that_have_moved_while_the_connector_was_down_show_no_other_column`.

**Cost.** A partial dump from before a renaming needs a body. So does a fresh one, if the table is dropped before the connector has seen the renaming. [One history](namesake-marked-while-the-connector-was-down.md) still leaks.
