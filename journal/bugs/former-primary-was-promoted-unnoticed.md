# The connector never asked a former primary again

Harm: wrong answer
State: fixed
Found by: an independent tester of the connector (a model)

**How it showed.** After a switchover, the former primary rejoined and was promoted while the connector was down. The connector could not reach it, and answered from the other server with a deleted row.

**Cause.** A host that had answered once, as the primary, never had to answer again.

**Fix.** The roster lists each former primary. It may be silent only for as long as one tenure has watched since the failover, or since it last answered. The status says so in advance. [One gap remains](../connector-roll-call.md#what-no-rule-can-notice). A rule that closes it was built, and made an ordinary failover wait for an operator. See the [attempts](../connector-attempts.md#a-former-primary-that-is-promoted-again).

**Test.** `managed::standbys::a_former_primary_may_be_silent_only_while_the_connector_watches`. `a_former_primary_is_promoted_before_the_connector_meets_its_successor` in `tests/known-issues` is expected to fail.

**Cost.** If the connector restarts or reconnects while a former primary is still down and among its hosts, searches need a token until that returns or `snapdex.forget_standbys()` is called.

**Later.** The roll call and that test are gone. A promoted server's [writes are fenced](../connector-timeline-fence.md) instead, which `managed::standbys` tests.
