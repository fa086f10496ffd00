# A failover made the connector forget the other standby

Harm: wrong answer
State: fixed
Found by: an independent tester of the connector (a model)

After one failover, the second standby was promoted before it had attached. Searches went on at the first successor, with deleted rows.

**Cause.** Any new timeline reset the count of standbys, so that the promoted one would not be waited for.

**Fix.** Only the promoted standby is forgotten. The new primary must be on a later timeline, at another address, and have the settings of a recorded standby. Taking one off the count would have been wrong for a primary that restarts through standby mode, or a cascaded standby.

**Test.** `managed::standbys::a_failover_forgets_only_the_standby_that_was_promoted`.

**Cost.** After a failover or a restore, searches without a token are refused until the other standbys have attached or an operator has forgotten them. An agent that clears `primary_conninfo` and `primary_slot_name` when it promotes must call `snapdex.forget_standbys()` too.

**Later.** The roll call and that test are gone. A promoted server's [writes are fenced](../connector-timeline-fence.md) instead, which `managed::standbys` tests.
