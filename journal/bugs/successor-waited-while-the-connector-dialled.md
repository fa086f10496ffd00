# A successor refused writes while the connector dialled the dead primary

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** The primary's machine went silent, and its standby was promoted 30 s later. Writes there failed with 57014 for 10 to 22 s.

**Cause.** Between tenures the hosts were tried in turn, and a silent one took 10 s.

**Fix.** [One watcher](../connector-host-watcher.md) lasts as long as the process. It dials each host at its own pace.

**Test.** `managed::failovers::silent_hosts_do_not_keep_the_connector_from_the_successor`.

**Cost.** See that entry.
