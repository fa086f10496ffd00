# `pg_upgrade` failed beside the relay

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** With the default `snapdex.database`, it stopped with "database is being accessed by other users"
(`pg_upgrade_fails`).

**Cause.** The relay also ran in the servers that `pg_upgrade` starts, and was connected to the database that it must
drop.

**Fix.** The relay is not registered in a server that runs for an upgrade.

**Test.** `postgres::standbys_and_copies::an_upgraded_server_takes_writes_and_is_refused_until_it_is_indexed_again`.

**Cost.** None.
