# A deposed primary's standby was told to rebuild

Harm: other
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** Its searches advised rebuilding a sound index.

**Cause.** A replica takes a snapshot of another history for a restored database.

**Fix.** A standby whose feed is of an earlier epoch than the map says instead that it does not follow the primary.

**Test.** `the_standby_of_a_deposed_primary_is_not_told_to_rebuild`.
