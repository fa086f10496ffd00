# A starting relay waited without limit for things that a running one ignores

Harm: hang
State: partly fixed

**How it showed.** After a restart of the relay, nothing was searched or written while a commit waited for a standby
(`relay_start_waits_for_a_standby`), while any role blocked its own commit on a lock
(`blocked_commit_keeps_the_relay_down`), or while a `VACUUM FULL` was queued for `snapdex.indexes`
(`relay_start_waits_for_a_lock`).

**Cause.** A new relay waited for every fence to be released, which happens only when its commit has become visible. It
also has to read `snapdex.indexes` before it knows what to capture.

**Fix.** Each fence names its transaction. The relay goes on once that has logged its commit or its `PREPARE`, and leaves
the commit out of snapshots until it is visible. It cancels a holder that waits for a lock, and
[passes a queued lock](postgres-queued-lock-on-the-catalogue.md).

It still waits while a commit that changes an index waits for a standby, and while a command rewrites or reindexes
`snapdex.indexes`, or holds a system catalogue exclusively. It cannot know what to capture until then. Writers and searches get an error after
`snapdex.timeout`.

**Test.** The tests in `postgres::relay_start`. What is left is shown by `tests/known-issues/postgres/relay_start_waits_for_*`.

**Cost.** Eight bytes of shared memory for each process. A commit that is blocked on a lock for 2 s after the relay
restarts is aborted.
