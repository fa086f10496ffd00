# `snapdex rebuild` did not find an index outside the database `postgres`

Harm: other
State: fixed
Found by: independent testers of everyday use and of the operator's tools (models)

**How it showed.** With the extension only in `shop`, it failed with `relation "snapdex.indexes" does not exist`. After a restore, it did not find `shop.items` or a `settings.index_name`. It also failed under `default_transaction_read_only`.

**Cause.** It began in `postgres`, and knew of other databases only from the nodes, which list none while no server holds the epoch.

**Fix.** `verify` and `rebuild` share one finder (`cli/indexed_table.rs`). It enters by any database that it can, and reads every catalogue itself if the nodes cannot say.

**Test.** `postgres::finding_tables::they_need_nothing_of_the_database_postgres_and_ignore_the_applications_settings`. So does `rebuild_finds_names_that_the_nodes_do_not_list`.

**Cost.** Without `PGDATABASE`, a plain name now means the index in `snapdex.database` before one in `postgres`, as it does over HTTP.
