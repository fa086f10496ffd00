# `dev` waited for ever for a rebuild that no operator could start

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** After its only node's folder was emptied, `snapdex dev` never became ready, and `snapdex rebuild` said that no cluster was running (`dev_cannot_rebuild_a_red_cluster`).

**Cause.** `dev` writes `cluster.json` only once health is green, and the other commands find the cluster by that file.

**Fix.** A lost index is [rebuilt with no operator](lost-index-is-never-rebuilt.md), so health becomes green. `dev` itself is unchanged. An index that waits for an operator, as some do on PostgreSQL,
still keeps it from becoming ready. `SELECT snapdex.rebuild_index(..)` needs no such file.

**Test.** `dev_starts_although_its_only_node_has_been_emptied`.

**Cost.** None.
