# A starting relay waited without limit for things that a running one ignores

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** After a restart of the relay, nothing was searched or written while a commit waited for a standby
(`relay_start_waits_for_a_standby`), while any role blocked its own commit on a lock
(`blocked_commit_keeps_the_relay_down`), or while a `VACUUM FULL` was queued for `snapdex.indexes`
(`relay_start_waits_for_a_lock`).

**Cause.** A new relay waited for every fence to be released, which happens only when its commit has become visible. It
also has to read `snapdex.indexes` before it knows what to capture.

**Fix.** Each fence names its transaction. The relay goes on once that has logged its commit or its `PREPARE`, and leaves
the commit out of snapshots until it is visible. It cancels a holder that waits for a lock, and
[passes a queued lock](postgres-queued-lock-on-the-catalogue.md).

That left it waiting while a commit that changes an index waited for a standby, while a command rewrote or reindexed
`snapdex.indexes` or held a system catalogue, and while the [lock table was full](postgres-full-lock-table.md). So the WAL record that starts a capture now has
the table, the builder and the definition. A new relay captures for every such generation whose builder has logged its commit, until it has
read the catalogue with a snapshot that includes that builder. That can only send too much. A generation that is not in this list can never serve.

Two waits are needed, and each ends with 57014 or 503:

- A search waits until the new relay has read the catalogue, for up to 10 s. A table may have changed while no relay ran, and PostgreSQL's
  invalidations from that time are gone. So what the last relay knew could give a wrong answer.
- The relay [waits for a fence](postgres-stopped-committer-keeps-the-relay-down.md) whose holder is stopped or hangs, and names that process in the log. It may yet commit changes that the shards
  would forget in a new incarnation, and then every index would be stale.

**Test.** The tests in `postgres::relay_start`, and the scenarios `postgres/failures/an_open_build_behind_a_lock` and `an_index_lost_behind_a_lock`.

**Cost.** Eight bytes of shared memory for each process. A commit that is blocked on a lock for 2 s after the relay
restarts is aborted. The formats of the checkpoint and of one WAL record changed, and both now have the indexes' definitions.
Until a new relay has read the catalogue, a table whose columns changed just before may refuse writes, as it does beside a running relay that is locked out.
If a server's very first relay cannot read the catalogue, it assumes that the server is a copy, so a superuser must build the first index.
