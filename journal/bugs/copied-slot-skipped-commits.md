# A slot that was copied to a lagging standby made the connector skip commits

Harm: wrong answer
State: fixed
Found by: an independent tester (a model), by reading

**How it showed.** A test copied the slot's file to a standby that was behind, as Patroni does, and promoted it. A row that was then deleted stayed in the index.

**Cause.** An idle connector leaves the slot at a position which says that the log lacks nothing before it. That was believed on another timeline too, where other commits lie before that position.

**Fix.** It is believed only on the server and timeline that the log has followed, or if PostgreSQL itself has copied the slot.

**Test.** `managed::failovers::a_copy_of_the_slot_that_is_ahead_of_its_standby_skips_no_commit`.

**Cost.** A failover with another tool's copy of the slot usually rebuilds every index.
