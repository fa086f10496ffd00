# After a restore, a staging copy took the live index's name

Harm: wrong answer
State: fixed

**Found by** an independent tester of operations (a model).

**How it showed.** After `pg_dumpall` had been restored, `/products` answered from the copy `dev`, for good and under green health.

**Cause.** Whether a name was a copy's was known only to the generation's descriptor, which a restore discards. The first database to be built took the name.

**Fix.** The [stored definition](../stored-definitions.md) has the name and where it comes from.

**Test.** `a_copy_that_is_restored_first_does_not_take_its_originals_name`.

**Cost.** A copy's dump keeps `DATABASE.NAME` even on a server where the plain name is free. To get that, drop and create the index.
