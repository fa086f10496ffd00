# Under the connector, searches in SQL failed as a rebuild took over

Harm: refusal
State: fixed
Found by: an independent tester of the clients (a model)

READ COMMITTED searches got 42P01 while a small, healthy index was rebuilt.

**Cause.** A search was sent to the generation that had just been dropped, or its statement had begun before the backfill.

**Fix.** The first kind begins again on the new generation. For the second, the new generation waits for older snapshots, until 2 s after its own.

**Test.** `managed::snapshots::searches_in_sql_go_on_through_rebuilds`.

**Cost.** A small table's rebuild can take 2 s.
