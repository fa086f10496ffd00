# The connector did not notice the promotion of a cascading standby

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients and the connector (a model)

**How it showed.** A search without a token found a row that the promoted server had deleted.

**Cause.** The primary shows only the standbys that stream from it directly.

**Fix.** The connector [asks every standby itself](../connector-roll-call.md), and each also says who streams from it.

**Test.** `managed::standbys::the_promotion_of_a_cascading_standby_is_noticed` and `a_standby_that_is_not_among_the_hosts_is_remembered_after_it_has_gone`.

**Cost.** The connection string must name every server.

**Later.** The roll call and that test are gone. A promoted server's [writes are fenced](../connector-timeline-fence.md) instead, which `managed::standbys` tests.
