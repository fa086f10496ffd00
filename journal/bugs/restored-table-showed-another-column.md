# A table from before a swap of names showed a column that was never mapped

Harm: leak
State: fixed
Found by: an independent tester of the fixes (a model)

**How it showed.** A mapped column and a private one swapped names. The table alone was then restored from an earlier dump, and hits had the private values.

**Cause.** The definition had followed the swap, and knew the restored columns only by their names.

**Fix.** A definition that awaits its table keeps the dropped table's columns in order. PostgreSQL never reorders columns, so a name is trusted only if its neighbours fit better around it than around any other place. Otherwise the index is not built until it is given a body, or a dump that fits is restored. The connector applies the same rule. Demanding the very same list would have refused the commonest restore, which brings a dropped column back.

`managed::random_definitions` then found that a first restore forgets the dropped columns, so that a second dump seemed to fit. A definition now also keeps each renaming of a mapped column. A name is doubted if another that its column has had is in the dump, unless the dump has just the columns that the table last had. At first it was enough that the table had that name on the same side, and seed 6 defeated that.

**Test.** `a_second_restore_from_before_a_replaced_column_does_not_show_it`, `postgres::definitions::a_table_from_before_a_swap_of_names_does_not_show_the_other_column`, `managed::restores`, and the table of cases in `column_places.rs`.

**Cost.** A dump whose columns fit in two ways needs a body, and so does an older one that has two names of a mapped column. A column that was replaced by one of the same name in the same place still passes for its successor, since both dumps are then alike. So does one whose name went to the mapped column, if after a first restore a new column took that one's former name.
To doubt every dump that has a former name would cure that, but would refuse even a fresh dump for good after the usual rename and reuse of a name. To record dropped names too would make each `DROP COLUMN` a change of the catalogue, which cannot be prepared.

**A second attempt** recorded each renaming's place, and doubted a former name for good once a restore had moved the column. That stopped the script, and was undone for two reasons.
The same leak remained if the renaming came after the first restore. And the connector cannot tell a table's dump from a full one, so `a_restored_dump_has_the_columns_that_the_index_had` needed a body after its second full restore.
The old dump and a fresh one have the same names in the same order, so no rule about the table's history can refuse one without the other. Only an identity for each column, carried by the table's own dump, could.

**The cure** is that identity: each column now has a [mark](../column-marks.md), and `managed::column_marks` tests it. The rule above is left for views and for the dumps of earlier releases.

That rule and `column_places.rs` have since been [deleted](../marks-forbid-and-never-redirect.md).
