# Under the connector, another table's name took over an alias

Harm: wrong answer
State: fixed
Found by: an independent tester of the connector (a model)

After `create_index` with an `index_name` that was an alias, the alias's clients got the new table's rows.

**Cause.** Only names were compared.

**Fix.** A new name is compared with the present and the requested names and aliases.

**Test.** `managed::definitions::an_alias_moves_at_one_commit_and_no_name_takes_it_over`.

**Cost.** None. `ALTER TABLE … RENAME` needed [its own fix](renamed-table-took-over-an-alias.md).
