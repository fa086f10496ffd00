# A renamed column escaped `_source.excludes`

Harm: security
State: fixed

**Found by** an independent tester of tables (a model).

**How it showed.** After `RENAME email TO contact`, every hit showed the excluded column.

**Cause.** `rename_column` did not look at the mapping's `_source`.

**Fix.** A rename keeps the same columns hidden. If a pattern fits only one of the two names, the hidden columns are listed instead. By the same mistake, a new column with the name of a `copy_to` target entered the index at its next rebuild. A build with no new body now refuses any column that the definition lacks.

**Test.** `a_rename_changes_nothing_about_which_columns_are_hidden` and `no_command_brings_a_hidden_or_unmapped_column_into_the_hits`.

**Cost.** None.
