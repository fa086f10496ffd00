# An unbuilt index did not follow its columns, and showed another

Harm: security
State: fixed

**Found by** an independent tester of operations, and one of leads (a model).

**How it showed.** Between a restore or an upgrade and the build, a mapped column was renamed or dropped, and another took its name. The index then served that one.

**Cause.** Renames were found by comparing the descriptor's columns, and drops by parsing the body against it. Such an index has no usable descriptor.

**Fix.** The [stored definition](../stored-definitions.md) has its columns' names. They follow `RENAME COLUMN`, and dropping one is refused.

**Test.** `an_unbuilt_index_follows_its_table_and_its_columns`.

**Cost.** None.
