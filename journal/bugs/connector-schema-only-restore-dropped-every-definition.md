# With the connector, a `--schema-only --clean` restore lost every definition

Harm: loss
State: partly fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** After the restore and its `adopt`, searches got 404 under green health.

**Cause.** The restore replaces the connector's tables with empty ones.

**Fix.** Each connector keeps a copy of the definitions in its folder, and gives it to a new installation. A comment would have carried them within the dump, but would have changed an application's checked-in schema at every build.

A tester then showed that the copy brought back a body which had been replaced while the connector was down, and with it a removed column. A trigger's comment now has the body's digest, and a definition that differs from it is left out.

**Test.** `managed::restores::a_schema_only_restore_keeps_the_definitions` and `a_schema_only_restore_brings_back_no_body_that_has_been_replaced`.

**Cost.** One more query twice a second. They are still lost if that folder is lost at the same time, and one is if its body has changed since the dump or the copy. A dump with `--no-comments` is not checked.
