# Where scoped keys are kept

Scoped keys and their revocations cannot be computed again. They were only in the map and its copies. A dump had none, and a map that went back took every copy with it, so a revoked key worked again.

## The design

- A key only ever becomes a tombstone, which lasts as long as the key would have. One function merges any two copies.
- Each member has a copy that only grows, `known-keys`. PostgreSQL has one in a table too.
- The map still orders changes and gives leases. Every second its leader asks the members and the holder of the epoch for what the map lacks. In a new term it gives no lease before the holder has answered.
- A change is acknowledged when the map, most stores' folders and the tables have it.

## What was rejected

| option | why not |
|---|---|
| A table that only its owner can read | `pg_dump` fails on an extension's table that its role may not read, so every dump by a database's owner would have broken. A publication of all tables would show the rows anyway, and a stranger's dump could bring in a key. The rows are sealed with the secret instead. |
| Members push their keys to the leader | A staging copy could then add keys to the live cluster, or revoke them. The leader asks only those that its map names. |
| Merging the keys of every saved map | The release 0a4003d0 left no tombstones, so a node that had missed a revocation would have undone it at the upgrade. Only a map that the leader has named as live is taken in. |
| Keys outside the map altogether | It would have needed its own quorums across changes of the voters. |
| Acknowledging a revocation while the database is down | The loss of the nodes' folders would then undo it. It takes effect, and the reply says what is missing. |
| One table for the server | A dump is often of one database. |

A wrong guess: the table was first added to the extension's script for 0.2.0. The test of the upgrade showed that 0a4003d0 had released that.

## Costs

- The keys in a dump need the secret of its time.
- Tombstones of keys that never expire stay in the map for good, at about 60 bytes each. So there can be only 50,000 such keys in a cluster's life.
- If the map gets a new leader while the database is down, scoped keys get 503. Their searches would have failed anyway.
- With the extension, a change starts a worker in each database. The connector has one more session.
- Revocations that 0a4003d0 made are no safer than they were.
