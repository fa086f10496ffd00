# Searches of an old primary missed DDL on its promoted standby

Harm: wrong answer
State: partly fixed
Found by: an independent tester (a model)

**How it showed.** A standby was promoted, and a partition was dropped there. Searches counted its rows for 0.3 s, or without end if the connector was cut off from that standby.

**Cause.** The fence is a trigger on writes, and the hosts were asked only while a transaction was prepared.

**Fix.** Where the role may, an event trigger fences every command that has locked an indexed table against writers, and `ALTER TYPE`. Otherwise each search without a token asks the hosts that are answering.

No fix is possible for a role without that right and a standby that cannot be reached. Nothing of ours runs in the command. To the connector that standby looks exactly like a dead one, so refusing would let every dead standby stop all searches, as the [roll call](../connector-roll-call.md) did.

**Test.** In `managed::failovers`, `ddl_is_fenced_if_the_role_may_create_an_event_trigger`, `otherwise_no_search_misses_ddl_on_a_host_that_answers` and `a_frozen_standby_stops_no_search`. What is left is in `tests/known-issues/connector`.

**Cost.** Without the trigger, a round trip to each listed standby beside each fresh snapshot, which was not measured. With it, a dump that only a role with the same right can restore without an error.
