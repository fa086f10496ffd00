# A successor behind the primary's name took no write while the old primary lived

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** The one name in the connection string was moved to a promoted standby, and the old primary kept its connections. Writes failed without end, under green health.

**Cause.** The primary's own name was never dialled again.

**Fix.** [One watcher](../connector-host-watcher.md) lasts as long as the process. It dials every name anew once a second.

**Test.** `a_successor_behind_the_primarys_name_takes_writes`, at each wait of `managed::failovers`.

**Cost.** A login a second on each host.
