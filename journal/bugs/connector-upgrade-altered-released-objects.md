# The connector's upgrade waited for reports, and stopped the restore of earlier dumps

Harm: outage
State: fixed
Found by: an independent tester of the fixes (a model)

**How it showed.** No search was answered until a transaction that had taken a token before the upgrade had ended. And `pg_restore --clean --single-transaction` of a dump of 0a4003d0 failed at its `DROP SCHEMA`.

**Cause.** The upgrade added columns to released tables, which takes their exclusive locks, and added objects to the released schema, which the dump does not know to drop.

**Fix.** A released table is never altered, and a released schema gains nothing. The new columns are in `request_details`, and every new object is in `snapdex_v2`. No function can be made to go with a dropped table, so one schema would not do.

**Test.** `upgrade::connector_schema::an_upgrade_waits_for_no_open_transaction` and `an_old_dump_is_restored_over_the_upgraded_database_in_one_transaction`.

**Cost.** A second schema to drop when the connector is removed, or to name in `pg_dump -n` or `-N`. Each probe and token has one more join.
