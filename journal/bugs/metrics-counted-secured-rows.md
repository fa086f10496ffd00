# `/metrics` counted a row-secured table's rows for anybody

Harm: security
State: fixed
Found by: an independent tester (a model)

**How it showed.** A client with no key read `snapdex_live_versions`, where the search key got 403 for the count.

**Cause.** The metrics go by the map, which does not know of row-level security.

**Fix.** Without the admin key, a scrape asks the database which indexes have none, and has the counts and sizes of only those. If the database is silent, its last answer holds. `/_status` still shows the counts to the search key.

**Test.** `the_metrics_count_a_row_secured_tables_rows_only_for_the_admin` in `tests/suite/access/scoped_keys.rs`.

**Cost.** Such a scrape waits up to 500 ms while the database is down, and lacks the counts of an index that is being built.
