# The connector's upgrade waited for reports, and stopped the restore of earlier dumps

Harm: outage
State: partly fixed
Found by: an independent tester of the fixes (a model)

**How it showed.** No search was answered until a transaction that had taken a token before the upgrade had ended. And `pg_restore --clean --single-transaction` of a dump of 0a4003d0 failed at its `DROP SCHEMA`.

**Cause.** The upgrade added columns to released tables, which takes their exclusive locks. It also added objects to the schema, which the dump does not know to drop.

**Fix.** A released table is never altered. The new columns are in `snapdex.request_details`.

The restore still fails, loudly and with nothing changed, until the schema is dropped by hand. No function can be made to go with a dropped table, so the only cure is a second schema for all new objects. Commit 020a6bbd had that, and the restore worked.
It was undone because it broke more: the released way to remove the connector left half of it, `pg_dump -n snapdex` silently lost the definitions, and `-N snapdex` no longer left them out.

**Test.** `upgrade::connector_schema::an_upgrade_waits_for_no_open_transaction`. `an_old_dump_cannot_be_restored_over_the_upgraded_connectors_database` in `tests/known-issues` is expected to fail.

**Cost.** Each probe and token has one more join.
