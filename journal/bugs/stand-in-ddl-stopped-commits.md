# DDL in a large commit, or `CREATE INDEX`, stopped all other commits

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A one-row commit waited for seconds behind a load that had also created a table (`a_commit_with_ddl_stops_other_commits`), and behind `CREATE INDEX` on another table (`create_index_stops_other_commits`).

**Cause.** A commit with DDL installed the catalogue that it had begun with, so no other could go ahead of it. A secondary index was built in one step, on the thread that applies commits.

**Fix.** A large commit applies its DDL to the current catalogue when it is published. A new index is filled 64 slots at a time between entries, and follows the changes to the slots that it has covered. Statements scan the table until it is complete.

**Test.** `a_large_commit_lets_others_go_ahead_even_if_it_has_ddl`, `a_large_commit_with_ddl_keeps_the_ddl_of_those_that_go_ahead_of_it`, `an_index_is_filled_in_steps_while_its_table_changes` and `a_large_commit_that_creates_its_table_lets_others_go_ahead_and_survives_a_restart`.

**Cost.** `CREATE INDEX` takes longer, since it inserts its entries one by one and does not sort them.
