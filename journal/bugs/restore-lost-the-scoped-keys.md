# A restore on new hosts lost every scoped key

Harm: loss
State: fixed for backups of the folder
Found by: an independent tester of operations (a model)

**How it showed.** After the manual's restore from a base backup, with empty nodes, a key got 401 and `snapdex keys list` was empty (`restore_on_new_hosts_loses_every_scoped_key`). The settings of placement were lost whenever all the nodes' folders were.

**Cause.** The backup had the database's copy of the map, but a restored server deleted that, so as not to testify to what its original knew.

**Fix.** It reduces the copy to a placeholder with only the keys and the settings. That has no record and no version, so it testifies to nothing, and any real map replaces it. A first map inherits from it. So does a map that adopts a server of another cluster, as happens if the new hosts were started before the restore. A map that has ever had a key keeps its own, and a revocation leaves a tombstone so that it can tell.

Still open: a dump has no keys, and nor has a backup of a server that uses the connector. They would have to be in a table, with a tombstone for every revocation, and be merged with the map's. That would also cure the revoked key that works again after two nodes lose their folders.

**Test.** `access::restored_keys`.

**Cost.** A staging copy with nodes of its own now accepts the keys that were in its backup, as it accepts PostgreSQL's passwords.
