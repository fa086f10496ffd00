# A restore on new hosts lost every scoped key

Harm: loss
State: fixed
Found by: an independent tester of operations (a model)

**How it showed.** After the manual's restore from a base backup, with empty nodes, a key got 401 and `snapdex keys list` was empty (`restore_on_new_hosts_loses_every_scoped_key`). The settings of placement were lost whenever all the nodes' folders were.

They were also lost with a dump, with the connector if every folder was emptied, and beside new nodes at new addresses that had first run with an empty database.

**Cause.** The keys were only in the map. A base backup had the database's copy of that, but a restored server deleted it, so as not to testify to what its original knew.

**Fix.** Every member and the database's tables have [a copy of the keys](../copies-of-the-keys.md), and all are merged.

A restored server also reduces its copy of the map to a placeholder with only the keys and the settings. That has no record and no version, so it testifies to nothing. A first map inherits from it, and so does one that adopts a server of another cluster. That brings back the settings, and the keys in a backup of 0a4003d0. The settings [are in dumps too](dump-lacked-the-settings.md).

**Test.** `access::restored_keys`, `access::key_copies` and `upgrade::keys`.

**Cost.** A staging copy with nodes of its own accepts the keys that were in its base backup, as it accepts PostgreSQL's passwords. The design's page has the rest.
