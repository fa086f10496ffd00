# The connector's tokens could fill the lock table

Harm: other
State: fixed
Found by: an independent tester of the connector (a model), as a suspicion

**How it showed.** Several open transactions each searched after many edits. Other statements then failed with "out of shared memory".

**Cause.** Each state of a transaction's edits takes an advisory lock, and only each transaction's number was limited.

**Fix.** Beyond a quarter of `max_locks_per_transaction`, a transaction gets another only while tokens take under half of the table. Otherwise its search fails with 53000.

**Test.** `managed::open_transactions::tokens_leave_room_in_the_lock_table`.

**Cost.** Such a token reads `pg_locks` once more.
