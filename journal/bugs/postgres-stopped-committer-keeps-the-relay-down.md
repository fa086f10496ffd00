# A backend that is stopped within its commit keeps a new relay from starting

Harm: hang
State: partly fixed

**How it showed.** A backend got SIGSTOP after the extension's last hook and before its commit record, and then the relay restarted. Writes and searches of indexed tables failed with 57014 until the backend
went on. Health was red, and PostgreSQL's log named the process. No client can cause this: the relay [cancels a holder that waits for a lock](postgres-relay-start-waits.md), and a holder [never waits for its client](postgres-client-keeps-its-fence.md).

**Cause.** The backend holds a fence. The shards forget open writers when a new incarnation begins, so the relay must know whether this one commits first.

**Fix.** After 10 s the relay logs that the generations in the holder's WAL record are lost, and then goes on (`relay/fences.rs`). Whether that transaction commits then concerns no index. Every table can be written, and other indexes can be searched. The rebuild waits for the holder, as for any writer.

**Still open.** The relay waits without a limit for a holder that has changed an index's definition, or has yet to write its record. Resume the process, or kill it with SIGKILL, which makes PostgreSQL restart. These were considered too:

- *Cancel or terminate it, and go on.* The signal only sets a flag, and PostgreSQL need not look at that again before it writes the commit record. The table would have a commit that the index lacks.
- *Let its changes outlive the incarnation.* That would cost nothing at run time, but it changes the rule by which every replica frees writers, on which the third promise rests.

**Test.** `postgres::relay_start::it_goes_on_without_the_indexes_that_a_stopped_process_is_committing_to`. `it_says_why_and_releases_the_wal_while_it_waits_for_a_stopped_process` checks that the remaining wait is safe.

**Cost.** A pause that outlasts a relay's restart by 10 s costs a rebuild of the indexes that the transaction changed.
