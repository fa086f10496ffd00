# A role with a grant on `snapdex.indexes` could truncate it

Harm: security
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A role that had `ALL` on that table, as from `ALTER DEFAULT PRIVILEGES`, removed every owner's index
and its definition (`truncate_of_the_catalogue`).

**Cause.** Only the executor's hook checked for a superuser, and `TRUNCATE` does not run the executor.

**Fix.** The hook for truncations makes the same check.

**Test.** The scenario `postgres/refusals/truncate_of_the_catalogue`.

**Cost.** None.
