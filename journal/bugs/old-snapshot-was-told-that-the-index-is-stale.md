# Under the connector, an old snapshot was told for ever that a rebuilt index was stale

Harm: other
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** After a mapped column was altered and the index rebuilt, a pin got 503 and a report 57014. Both mean that trying again can help.

**Cause.** A snapshot that matched no generation was answered as if the table had none.

**Fix.** If a generation serves the present table, such a snapshot gets 404 or 42P01, as after `TRUNCATE`.

**Test.** `managed::open_transactions::a_snapshot_from_before_a_column_was_altered_is_not_told_to_try_again`.

**Cost.** None.
