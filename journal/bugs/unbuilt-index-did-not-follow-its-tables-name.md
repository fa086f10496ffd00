# An unbuilt index did not follow its table's name

Harm: broken promise
State: fixed

**Found by** an independent tester of operations (a model).

**How it showed.** A restored table was swapped for another before its build. The new one's index became `public.items`, and `/items` was a 404.

**Cause.** Names were followed only in descriptors.

**Fix.** After any DDL, the name in each [stored definition](../stored-definitions.md) is compared with its table's.

**Test.** `an_unbuilt_index_follows_its_table_and_its_columns`.

**Cost.** None.
