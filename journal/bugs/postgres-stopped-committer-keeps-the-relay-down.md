# A backend that is stopped within its commit keeps a new relay from starting

Harm: hang
State: open

**How it showed.** A backend got SIGSTOP after the extension's last hook and before its commit record, and then the relay restarted. Writes and searches of indexed tables failed with 57014 until the backend
went on. Health was red, and PostgreSQL's log named the process. No client can cause this: the relay [cancels a holder that waits for a lock](postgres-relay-start-waits.md), and a holder [never waits for its client](postgres-client-keeps-its-fence.md).

**Cause.** The backend holds a fence. The shards forget open writers when a new incarnation begins, so the relay must know whether this one commits first.

**Fix.** None. Resume the process, or kill it with SIGKILL, which makes PostgreSQL restart. These were considered:

- *Cancel or terminate it, and go on.* The signal only sets a flag, and PostgreSQL need not look at that again before it writes the commit record. The table would have a commit that the index lacks.
- *Revoke the fence.* No code of ours runs between the fence and the commit record, so nothing could notice.
- *Go on, and make its indexes stale if it commits after all.* That can be exact, but it turns a wait that ends with the pause into rebuilds of whole indexes. And such a backend may already have
  reserved its place in the WAL. No later record can be flushed then, in any session, so PostgreSQL itself waits for it.
- *Let its changes outlive the incarnation.* That would cost nothing at run time, but it changes the rule by which every replica frees writers, on which the third promise rests.

**Test.** `a_stopped_committer_keeps_the_relay_down` in `tests/known-issues`, which is expected to fail.
`postgres::relay_start::it_says_why_and_releases_the_wal_while_it_waits_for_a_stopped_process` checks that the wait is safe.

**Cost.** None.
