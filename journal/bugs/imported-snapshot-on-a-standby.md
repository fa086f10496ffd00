# Cleanup overtook a snapshot that was imported on a standby

Harm: other
State: fixed
Found by: an independent tester of standbys (a model)

**How it showed.** A search got 72000 within seconds.

**Cause.** An import was announced only to a relay.

**Fix.** It is announced to a standby's worker too.

**Test.** `cleanup_keeps_a_snapshot_that_is_imported_there`.
