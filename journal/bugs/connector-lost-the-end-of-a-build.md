# `wait_for_index` never returned if an idle session had been closed

Harm: hang
State: fixed
Found by: an independent tester of the connector (a model)

A job closed idle sessions during a backfill. The index answered, but `wait_for_index` waited for ever.

**Cause.** Success was recorded after the generation had begun to serve, through a session that had been idle since the build began.

**Fix.** It is recorded in the commit that makes the generation serve. A failure is recorded through a new session.

**Test.** `managed::definitions::a_builds_end_is_recorded_even_if_its_idle_sessions_are_closed`.

**Cost.** None.
