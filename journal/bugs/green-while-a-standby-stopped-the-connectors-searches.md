# Health was green while a dead standby stopped the connector's searches

Harm: other
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** Every search without a token got 503, and `snapdex status` named no problem.

**Cause.** The roll call's doubt was reported only for an unknown standby, and then as a warning.

**Fix.** Any doubt is a problem that makes health red.

**Test.** `managed::standbys::health_is_red_while_a_silent_standby_stops_searches`.

**Cost.** A store's report has one more field, in protocol 15. Health is red although searches with a token work, so a rolling restart that waits for green waits for that standby too.

**Later.** The roll call and that test are gone. A promoted server's [writes are fenced](../connector-timeline-fence.md) instead, which `managed::standbys` tests.
