# `pg_repack` of a view's table aborts plain inserts in a deadlock

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: no insert fails, as without the index, and `pg_repack` succeeds or is refused clearly. Got: inserts failed with 40P01, and then `pg_repack` lost a deadlock too. The swap holds `sellers` exclusively, and the rebuild inside it then waits for the writers of `listings`, whose checks of the foreign key wait for `sellers`.

**Cause,** as read from the code or the manual. The rebuild within its swap waits for the writers of the other table, whose foreign key's check waits for the swap.

**Test.** [`pg_repack_of_a_views_table_aborts_plain_inserts_in_a_deadlock`](../../tests/known-issues/ddl/pg_repack_of_a_views_table_aborts_plain_inserts_in_a_deadlock.py) has the steps, and is expected to fail.
