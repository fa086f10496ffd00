# Another cluster of the same name, or a copy of the cluster, broke the original's indexes

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A node of a cluster with the same names got a dead node's address, and the live nodes adopted its map and deleted their
replicas (`namesake_cluster_deletes_an_index`). A copy of PostgreSQL with other settings found the original's nodes in its saved map, and wrote to their shards
(`copied_postgres_finds_the_old_cluster`), and so did a copy of a whole cluster (`copied_cluster_joins_the_original`). A lone store that was started once on an
empty folder deleted every index.

**Cause.** The handshake compared only names, and later the secret. Both come from configuration, and are copied with it.

**Fix.** The database draws a random id, which every member keeps and the handshake compares. A folder that is started at another address has no id until its
database says which it is, and a database that has moved as a whole draws a new one. Nodes follow a database with another id only if each side is configured
with the other, and keep their indexes from one that has none. The rules are in [histories.md](../histories-before-epochs.md#the-clusters-id).

**Test.** The tests in `cluster_identity` of a namesake, of a copy of each database, of a store on the wrong folder, and of members from before a reload. The rules themselves are tested in `identity/choice.rs`.

**Cost.** The handshake is 17 bytes longer, and each folder has the file `cluster-id`. A node that is emptied or has a new address talks to nobody until it
reaches a majority of the stores. With a new, empty database, nodes that hold indexes are red until it creates one.
