# A build missed a writer whose lock had gone with a failed cursor

Harm: wrong answer
State: fixed
Found by: an independent tester of the extension

**How it showed.** A transaction deleted a row through a cursor's function, and a later `FETCH` failed in a savepoint. It committed after `snapdex.rebuild_index` had finished. The table had 39,999 rows, and searches counted 40,000.

**Cause.** A build found the writers that had missed its capture by their locks. PostgreSQL releases all the locks of a cursor that fails, though the changes of its earlier fetches stay.
The pass that looks for [changes that the WAL lacks](postgres-copy-newer-than-its-wal.md) also finds such writers, by their ids. But it ran before the capture started, and so missed a write between the two.

**Fix.** That pass follows the start of the capture. A row is stored before its writer asks who captures it, so any change that was not captured is in the pages by then.

**Test.** `a_build_waits_for_a_writer_that_has_lost_its_lock` in `postgres::newer_tables`.

**Cost.** Changes are captured during the pass too. A build that is refused as corrupt has created a generation, which is dropped again.
