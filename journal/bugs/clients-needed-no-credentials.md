# The HTTP port and the stand-in's SQL port served anybody

Harm: security
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Rows that PostgreSQL refused to a role were served over HTTP (`http_port_ignores_grants`). Any client could release pins, drain, remove and vouch, and a GET changed
the settings (`stranger_acts_as_operator`). On a public address a stranger read the rows and dropped the table (`ports_off_loopback_need_no_password`).

**Cause.** Neither port asked for anything, and `GET /_placement` had the same handler as `PUT`.

**Fix.** A search key, an admin key and a SQL password are derived from the cluster's secret. The router's outermost layer checks the key by the route that has matched, and a route that is not listed needs the admin key.
The fast path makes the same check. The stand-in asks for the password by SCRAM-SHA-256. Only `dev` with the stand-in leaves searches and SQL open, by a flag that is refused off loopback.

**Test.** `every_route_needs_its_key`, `an_open_cluster_is_open_only_for_searches_and_only_on_loopback`, `sql_needs_the_password` and `a_get_changes_no_settings` in `tests/suite/access/clients.rs`.
The real clients' tests, the test of `check-hosts` and the simulation now run with credentials.

**Cost.** Clients must be given credentials. A SQL login takes two more round trips, and a few milliseconds of the client's time. `pgwire`'s SCRAM brings in `ring`, and about 25 other crates.
