# A restored database could build no index until every node's folder was emptied

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Commits and `snapdex rebuild` were refused after a restore (`restored_database_cannot_use_its_nodes`, `rebuild_fails_after_the_remedy_for_a_restore`). A new PostgreSQL was refused for a day if its predecessor's clock had been a day ahead (`clock_that_was_ahead_refuses_every_build`).

**Cause.** The shards and the map fence every incarnation below one that they have heard from. Nothing let a database tell that it had been restored and not deposed.

**Fix.** When the link meets a later incarnation, it asks the nodes whose fresh snapshots they get. If they name this incarnation, the database begins one with a higher number. A deposed leader and a copy at another address are never named.

**Test.** `a_restored_store_takes_an_incarnation_above_the_nodes` and its twin for PostgreSQL in `tests/suite/restores.rs`, and `only_the_incarnation_that_the_nodes_name_is_told_to_go_above_them` in the link.

**Cost.** The new incarnation ends the open sessions of the stand-in, or the open writers and the running build of PostgreSQL, once. After all the stores have been down, the first sessions wait for a look at the nodes, which takes about a second if some are down.
