# Getting a feed out of PostgreSQL

**The problem.** The feed must have just the writers that committed, in the order of their row locks, and
must give them the same positions after a crash. The plan had been a transactional logical message, read
through a logical slot. The options below were weighed on paper, from PostgreSQL's source; only the last was
built.

| option | why not |
|---|---|
| A logical slot | It needs `wal_level = logical`, so every table logs more, and the decoder queues every change of the database only to throw it away. Making the slot waits for all open transactions. And in PostgreSQL 15 anybody may call `pg_logical_emit_message`, so a message would need a secret. |
| A row for each commit in a table, numbered before the commit | The feed cannot pass a number until its owner has ended, so one prepared or paused transaction stops all fresh searches. It also costs an insert, a delete and their vacuum. |
| Backends tell the relay, which keeps a log of its own | A second fsync before a commit can be searched, and after a crash the outcomes must still be dug out of PostgreSQL. |
| **Read the WAL itself, behind a physical slot** | Chosen. |

A note is the payload of a no-op record, and the reader looks at nothing but those and the ends of
transactions. It needs no setting changed. The slot is not copied by backups or to standbys, which turned out
to be just the test for "am I the server that the cluster knows?".

**Waiting for a commit.** Neither the insert position nor the flush position can be waited for, the first
because it may stay unflushed and the second because an asynchronous commit is visible before it. So a writer
forces its commit to disk. "Take the snapshot, then read all that is flushed" is then complete, and never waits.
The cost is that `synchronous_commit = off` does nothing for such a writer, which has just waited for the
shards' disks anyway.

**Positions are counted, and are not LSNs.** LSNs were the first thought, and they are unsafe. Put a stopped
server's folder back from a copy, and let it write enough WAL before the relay starts: its incarnation's record
then lies *ahead* of the replicas, follows the signature that they have, and is accepted, with the lost commits
still in them. A counted position puts that record behind every replica that has heard more, which is what
[the signatures](restored-database.md) rely on.

A *new* feed does jump, to numbers from the clock, so that a promoted or emptied database can use the old nodes.
That is safe because no old index survives it. It also makes the newcomer the later incarnation, which could
delete the indexes of a server that is still running. Hence a copy gets no link until a superuser builds.

**Commit order against visibility order.** Sending `xmax` and the running ids with every snapshot would be right,
but the cluster also needs to know how far back they reach, and a snapshot with running writers costs each part a
walk through its history. The relay keeps recent commits by id and works out the exact span, which is
usually a point.

**A wrong answer that we wrote and then found by reading.** A rebuilt index served any snapshot whose place in the
feed was at or after its base. But the feed lacks what was done to a table before it had an index. A snapshot from
before the *first* build, with no indexed commit since, had the same place as the base and other rows. Whether a
generation serves a snapshot is now decided by transaction ids alone
(`building/a_snapshot_from_before_the_first_build`).
