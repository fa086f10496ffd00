# A backend that is stopped within its commit keeps a new relay from starting

Harm: hang
State: fixed

**How it showed.** A backend got SIGSTOP after the extension's last hook and before its commit record, and then the relay restarted. Writes and searches of indexed tables failed with 57014 until the backend
went on. Health was red, and PostgreSQL's log named the process. No client can cause this: the relay [cancels a holder that waits for a lock](postgres-relay-start-waits.md), and a holder [never waits for its client](postgres-client-keeps-its-fence.md).

**Cause.** The backend holds a fence. The shards forget open writers when a new incarnation begins, so the relay must know whether this one commits first.

**Fix.** After 10 s the relay logs that the generations in the holder's WAL record are lost, and then goes on (`relay/fences.rs`). Whether that transaction commits then concerns no index. Every table can be written, and other indexes can be searched. The rebuild waits for the holder, as for any writer.

That first left out a holder that had changed the catalogue, or had yet to write its record. Now the record precedes the fence, and the generations that the holder has built are lost too.
They stay listed until it has ended, so its index is rebuilt if it commits. The index that it would replace serves meanwhile, and stays if it aborts.

These were considered too:

- *Cancel or terminate it, and go on.* The signal only sets a flag, and PostgreSQL need not look at that again before it writes the commit record. The table would have a commit that the index lacks.
- *Let its changes outlive the incarnation.* That would cost nothing at run time, but it changes the rule by which every replica frees writers, on which the third promise rests.

**Test.** In `postgres::relay_start`: `it_goes_on_without_the_indexes_that_a_stopped_process_is_committing_to`, `it_goes_on_without_the_builds_that_a_stopped_process_is_committing` and `it_keeps_the_index_if_the_stopped_process_aborts_its_rebuild`.

No lock can hold a two-phase commit there, so those were tried once each with a debugger: before and after the record of `PREPARE TRANSACTION`, and before that of `COMMIT PREPARED`. The index stayed stale until the transaction had committed, and was then rebuilt.
A backend that was held between its commit record and `pg_xact` cost no rebuild. No count was wrong.

**Cost.** A pause that outlasts a relay's restart by 10 s costs a rebuild of the indexes that the transaction changed or built.
