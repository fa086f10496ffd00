# Parallel builds, and capture in bulk

One backend scanned a table, and one task of the relay decoded and encoded each row again. Each took about 1.4 µs for a listing.

**Decision:** PostgreSQL's parallel workers claim ranges of 32 pages, and encode rows as the shards get them. The builder and the relay only copy bytes.
**The goal, four times the speed of 86db9f1a, is missed. Narrow rows gain 1.2 to 1.6 times, and wide ones nothing.**

## The design

Parallel workers get the builder's transaction, snapshot, role and settings from PostgreSQL, which also raises their errors and ends them at an abort. Plain background workers could not see the builder's own rows.
Their rows go through the builder's connection, so the relay's order and its handling of failures are unchanged. A connection for each worker was not tried.
The pass that looks for earlier writers is shared too. The pass over the primary key's B-tree is not, because it checks the order of all entries.

## Figures

The machine had 32 cores and a load of 400 to 540, so trust CPU time more than elapsed time. Indexes had 12 shards and one copy.
The versions ran in turn. The new one also had the leaf check and the reading of texts that are described below. All times are in seconds.

| table | version | elapsed | the builder's CPU | the relay's | the nodes' |
|---|---|---|---|---|---|
| 4 million rows of 4 short columns | 86db9f1a | 2.6; 2.3; 2.8 | 2.0; 1.8; 2.2 | 1.7; 1.5; 1.7 | 5.4; 4.5; 5.6 |
| | no worker | 3.0; 3.1; 3.6 | 2.8; 2.9; 3.3 | 0.3; 0.4; 0.4 | 5.6; 5.7; 6.5 |
| | 5 workers | 1.6; 1.5; 2.3 | 1.0; 0.9; 1.1 | 0.2; 0.2; 0.3 | 5.3; 4.7; 6.0 |
| 100,000 rows with 1.9 kB of text | 86db9f1a | 2.2; 2.2; 2.8 | 0.4; 0.3; 0.4 | 0.6; 0.6; 0.6 | 13; 13; 14 |
| | no worker | 2.3; 2.5; 2.8 | 0.4; 0.4; 0.4 | 0.5; 0.5; 0.6 | 13; 14; 15 |
| | up to 5 workers | 2.3; 2.7; 2.6 | 0.1; 0.2; 0.2 | 0.4; 0.5; 0.6 | 13; 16; 13 |

Without a worker, narrow rows are 15 to 35% slower than before. The backend now checks and routes each row, which the relay did on another core. We did not separate that from other changes since 86db9f1a.

**We guessed wrongly that PostgreSQL was the limit.** A million listings in three copies cost the nodes 28 to 44 s of CPU, and PostgreSQL 2.
The old build took 1.6 s and already kept 21 cores busy, and the new one took 1.3 s (one run each). Four times the speed would need about 80 cores for the nodes.
No function in a node has over 7%. Building a shard once and copying its segments could save up to two thirds, and was not tried.

## `COPY` and a large `UPDATE`

**The goal, 1.5 times a plain table's time, is missed.** At 86db9f1a a million listings took 8.1 s to copy against 2.9, and 9.2 s to update against 3.9.
The backend was busy throughout, so sending already overlaps the statement. Half of capture's cost is the check of each new key in the B-tree.

| option, with one profile of 300,000 rows each | the key's share of `COPY` | all of capture's |
|---|---|---|
| Visit the heap for no version that is in hand, and read texts and their arrays in place | 22% | 51% |
| The same for texts, but confirm the key from the last row's leaf, with no scan | 13% | 44% |

**Neither option was adopted:** the gain is small, and the second needs unsafe B-tree code. Their commits are `7ccf108b` and `0e827f8d`.
With either, both statements still took about twice a plain table's time on the busy machine. The rest is spread out: 9% to read the values, 9% to encode and send them, and 5% to fetch the row again.
The nodes spend 30 to 50 µs on each row as well, so with few cores they would be the next limit.
