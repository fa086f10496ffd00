# `pg_repack` locks out a table's readers and writers for a whole rebuild

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: they wait for an instant at the swap, as without an index. That is the reason to use `pg_repack`. The index follows, or is stale as the manual says, or `pg_repack` is refused before it has locked anything for long. Got: the index was rebuilt inside the swap, under its ACCESS EXCLUSIVE lock, so every read and write of the table waited for the whole build. The wait grows with the table, and each view's index on that table adds its own.

**Cause,** as read from the code or the manual. Its swap runs DDL after it has exchanged the files, so the index is rebuilt under the swap's lock.

**Test.** [`pg_repack_locks_out_readers_and_writers_for_a_whole_rebuild`](../../tests/known-issues/ddl/pg_repack_locks_out_readers_and_writers_for_a_whole_rebuild.py) has the steps, and is expected to fail.
