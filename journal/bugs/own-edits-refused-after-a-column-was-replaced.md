# Under the connector, a writer could not search its edits after a column was replaced

Harm: other
State: fixed
Found by: an independent tester of clients (a model)

**How it showed.** A migration replaced a mapped column by one of the same name. A REPEATABLE READ writer that began during the rebuild got 22023.

**Cause.** Its token carried the columns that its snapshot's definition named, by their numbers.

**Fix.** It carries those with the mapped names too.

**Test.** `a_writer_that_began_while_a_replaced_column_was_being_indexed_finds_its_edits` in `tests/suite/managed/own_edits.rs`.
