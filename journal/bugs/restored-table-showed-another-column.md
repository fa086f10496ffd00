# A table from before a swap of names showed a column that was never mapped

Harm: leak
State: partly fixed
Found by: an independent tester of the fixes (a model)

**How it showed.** A mapped column and a private one swapped names. The table alone was then restored from an earlier dump, and hits had the private values.

**Cause.** The definition had followed the swap, and knew the restored columns only by their names.

**Fix.** A definition that awaits its table keeps the dropped table's columns in order. PostgreSQL never reorders columns, so a name is trusted only if its neighbours fit better around it than around any other place. Otherwise the index is not built until it is given a body, or a dump that fits is restored. The connector applies the same rule. Demanding the very same list would have refused the commonest restore, which brings a dropped column back.

**Test.** `postgres::definitions::a_table_from_before_a_swap_of_names_does_not_show_the_other_column`, `managed::restores`, and the table of cases in `column_places.rs`.

**Cost.** A dump whose columns fit in two ways needs a body. A column that was replaced by one of the same name in the same place still passes for its successor, since both dumps are then alike. So it can after a first restore, which forgets the dropped columns. `managed::random_definitions` found that, and `a_second_restore_from_before_a_replaced_column_shows_it` in `tests/known-issues` shows it. Keeping the former names of mapped columns in the definition should cure it.
