# A successor that failed the connector's check took no write

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** The standby had the default `max_slot_wal_keep_size`. `check-database` passed. After a failover every indexed write failed, and health did not say why.

**Cause.** The checks came before the timeline was accepted, and only the primary was ever checked.

**Fix.** On a server that refuses writes, only the schema's ownership is checked before the claim and the acceptance. `check-database` and the status check the listed standbys, and health gives the reason for which no server is followed.

**Test.** In `managed::failovers`, `a_successor_that_fails_a_check_takes_writes_and_is_searched_once_it_passes` and `health_says_that_a_successor_refuses_writes`.

**Cost.** One query on each standby every 2 s.
