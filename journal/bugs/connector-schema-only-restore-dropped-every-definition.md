# With the connector, a `--schema-only --clean` restore lost every definition

Harm: loss
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** After the restore and its `adopt`, searches got 404 under green health.

**Cause.** The restore replaces the connector's tables with empty ones.

**Fix.** Each connector keeps a copy of the definitions in its folder, and gives it to a new installation. A comment would have carried them within the dump, but would have changed an application's checked-in schema at every build.

**Test.** `managed::restores::a_schema_only_restore_keeps_the_definitions`.

**Cost.** One more query twice a second. They are still lost if that folder is lost at the same time, and a connector that has long been down brings back those of its time.
