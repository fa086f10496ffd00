# A `--schema-only --clean` restore dropped every definition

Harm: broken promise
State: fixed

**Found by** an independent tester of operations (a model).

**How it showed.** Afterwards `snapdex.indexes` was empty, searches got 404, and health was green.

**Cause.** A dump that drops the extension was assumed to bring the rows back.

**Fix.** The session carries the rows over, as provisional ones. Only loading the data of `snapdex.indexes` replaces them.

**Test.** `a_clean_restore_keeps_a_definition_that_its_dump_lacks`, and `a_full_restore_leaves_just_the_definitions_of_its_dump` for what must not change.

**Cost.** A provisional index is not built while `pg_restore` is connected to its database.
