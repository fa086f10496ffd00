# The connector could not tell apart standbys that have no slot

Harm: wrong answer, hang
State: fixed
Found by: an independent tester of the clients and the connector (a model)

**How it showed.** A replacement with the same name and address passed for the promoted standby, so a search found a deleted row. A standby that reconnected before its old connection had timed out was counted twice, and searches without a token were refused.

**Cause.** A standby was known only by what its primary could see.

**Fix.** The connector [asks every standby itself](../connector-roll-call.md), and knows it by a mark that no base backup has. Each receiver process explains one connection.

**Test.** `managed::standbys::a_standby_may_restart_but_a_new_one_at_its_address_does_not_pass_for_it` and `a_standby_that_reconnects_beside_its_old_connection_counts_once`.

**Cost.** One unused slot on each standby. A standby that is cloned again needs `snapdex.forget_standbys()`.

**Later.** The roll call and that test are gone. A promoted server's [writes are fenced](../connector-timeline-fence.md) instead, which `managed::standbys` tests.
