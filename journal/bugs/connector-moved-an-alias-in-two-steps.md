# Under the connector, a moved alias had both indexes

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

One transaction moved an alias from one index to another. It counted both until the slower build ended.

**Cause.** Aliases came from the serving generation.

**Fix.** When a transaction changes one name or alias in two indexes, both get their new names at its commit.

**Test.** `managed::definitions::an_alias_moves_at_one_commit_and_no_name_takes_it_over`.

**Cost.** Such a move stands even if one of the builds fails. Undoing half of it would be the same bug.
