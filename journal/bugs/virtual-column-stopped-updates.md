# A new virtual column stopped the application's updates

Harm: outage
State: fixed
Found by: an independent tester of the known issues (a model)

On PostgreSQL 18, updates failed with 42P10 under green health.

**Cause.** PostgreSQL refuses them if a published table has `REPLICA IDENTITY FULL` and a column that is not published. Only `create_index` checked that.

**Fix.** The connector checks twice a second, and resets the replica identity. It cannot refuse the DDL, since only a superuser may create an event trigger.

**Test.** `managed::unreported_changes::the_index_gives_way_if_its_old_rows_would_stop_the_tables_updates`.

**Cost.** The index is stale until the change is undone. Updates still fail until a connector has locked the table.
