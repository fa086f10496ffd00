# A connector for servers that cannot load the extension

## The problem

Managed services load no extension of ours. Logical decoding gives us their commits, but only afterwards, and it shows neither snapshots nor
uncommitted rows. Searches still had to be exact. The connector embeds the link, and shares the relay's `CommitOrder`, held snapshots, projection and membership.

The relay's `GenerationRegistry` is not shared. Nearly all of it is about builders that are open transactions, and a connector has none: it builds after the commit.
Creating, dropping, losing and rescheduling generations is the link's work in both.

## Where its log lives

The feed must be durable before a node reads it, because a commit's marks cannot be computed again. A Raft group of connectors would need three of them, with disks.
We put the log in a table of the database instead, so two connectors without disks are enough, an advisory lock elects one, and a restore takes the log back with the tables.
It costs a fresh search under load one more commit. The Raft group was not built, so this is argued and not measured.

A standby can lack the log's end. Each entry therefore emits a message, and the slot, the horizon and the map's floor stay behind the last one that has come back through
the slot. A promotion begins with a fork, so replicas undo the rest, which is decoded again.

## How a token reaches it

The first design had the token carry its snapshot and the transaction's edited rows, with an overlay that was new work in the engine. 5,000 rows of a kilobyte do not fit in a request's 4 MiB.
So `snapdex.snapshot()` writes all that to the WAL as a non-transactional message, and returns 32 random digits, as the extension does. Three things then came free:

- The message follows every commit that its snapshot includes, so it needs no LSN.
- A token of another server never arrives, so it needs no nonce.
- The edits go to the shards as a writer that never commits, so the engine did not change.

A transaction-level advisory lock keeps the token open. It also ends with a savepoint's rollback, which a message does not.

## Which rows a transaction has changed

The first design had writers call `snapdex.track()`. We note every writer's keys instead, so that an application runs unchanged. That is the largest part of the cost.
This is a backend's CPU time for a transaction of one `UPDATE`, with no fsync, in three noisy runs:

| table | µs |
|---|---|
| plain | 30.5, 26.4, 29.4 |
| `REPLICA IDENTITY FULL` | 29.8, 28.2, 31.6 |
| that, and a trigger that is off unless the writer asks | 30.5, 39.6, 30.0 |
| that, and the keys always noted | 39.6, 35.9, 48.8 |

With 64 clients and durable commits, the medians of four runs were 10,650 commits per second for the plain table, 10,600 with the trigger off, and 9,500 with keys noted.
A switch to turn noting off was rejected. Nothing cheap shows that it was off for a part of a transaction, and a search would then miss edits.

Appending to one setting is quadratic, so full chunks of 8 KiB move to settings of their own. An update of 5,000 rows took 68 ms in place of 27.
`RESET ALL` empties the settings, so the first note also takes an advisory lock, and a token counts those.

## Large transactions

The replication libraries that we looked at either speak only version 1 of `pgoutput`, which cannot stream, or need another TLS provider. So the connection is our own, on
`postgres-protocol`. With streaming, the shards have most of a large update before it commits.

## What was wrong at first

- **A build waited for all of its table's open writers**, as `CREATE INDEX CONCURRENTLY` does. Django's tests truncate a table, and the next test writes and searches at once. That search waited
  for the build, which waited for the test. A build now waits only for transactions of which the decoder has already seen changes.
- **Own edits missed a row.** A REPEATABLE READ transaction can see one key twice. The join of its keys with the table stopped at the first row, because the planner knows that the key is unique.
- **A replica that rejoins asked for a fresh snapshot.** Here that waits for the shards, including that replica's. It now asks for the feed's snapshot.
- **The connector kept its epoch when it reconnected**, and so compared the log with an old copy of the map's floor. It could have followed a restored or deposed server.
- **The trigger's function used the caller's search path.** A cascade runs it as the table's owner, so a temporary type called `text` could run another role's code as that owner.
- **`synchronous_standby_names = '*'` matches the connector.** Commits would wait for it, and it for its own commits. It refuses such a server.
- **On PostgreSQL 18, a search in SQL hung for good on a paused connector.** There `dblink` connects asynchronously, and so ignores `connect_timeout`. The successor now cancels such searches.
- `check-promises` found that a search in SQL failed with 08001, and not 57014, while the connector was down.

## What an independent test found

- **The rows of a rolled-back savepoint stayed in the index.** We had assumed that PostgreSQL reports the rollback of every subtransaction that it has streamed. It marks one as streamed only if
  changes are still in memory afterwards, which is not so for one that it read back from disk. It spills within a large TOAST value, and after a reconnection. Both gave wrong answers.
  Turning streaming off would hold up searches behind large commits, so the decoder asks `pg_xact_status` about a streamed commit's subtransactions.
- **Three things made the application's writes fail.** A key's domain refused the NULL that the trigger passed. On 18, another publication left out a generated column.
  And a subscription's worker undoes all settings after each row, so the trigger took a lock for each, until there was no room.
- **A forged setting went into `dblink`'s connection string**, so a role that could search could have any server called.
- **Tokens carried every column.** An unmapped one of 16 kB put an edit of 5,000 rows beyond the limit.
- Before 15.6 and 16.2, an old row has NULL for a column that was added with a default (PostgreSQL's commit 360392fa). Those releases are refused, and were not run.

## The promise checker on new seeds

These are runs of `check-promises --managed --seconds 20` with a debug build, on a machine with a load of about 200. Each has a second connector, lost slots, large open transactions, an absent standby and promotions.

| PostgreSQL | seeds | outcome |
|---|---|---|
| 15 | 2004110 to 2004119 | Eight passed. Seed 2004110 met [a refusal with the wrong code](bugs/connector-blamed-the-triggers-of-a-dropped-index.md), and 2004112 [a needless one](bugs/connector-lacked-the-edits-of-a-token-before-its-slot.md). Both passed after those fixes. |
| 18 | 2004210 to 2004219 | All passed. |

No run had a wrong answer. The seeds up to 2004115 and 2004214 ran before those two fixes, and only the two that failed were repeated. A seed fixes the faults, but not their timing.

## Figures

[The manual](../docs/performance.md#the-connector) has them.
