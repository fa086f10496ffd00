# Commits with 1 and 16 clients

With 16 clients an indexed table kept a seventh of a plain one's rate. Each group of commits was followed by a pause of up to 2 ms, though every client was already waiting.

**Decision:** the pause ends once the next group is as large as the last. **The floor of a commit is not reached, and the gain has not been measured on an idle machine.**

## The pauses

The commit "Try several rules for the pauses of a commit" has the switches. Six clusters of three nodes took one-row updates of 50,000 listings in turn, with uniform keys, for 2 s each and three times over. Every index then equalled its table.
The machine had a load of 130 to 240 on 32 cores, and the nodes got about one core in all. So a round took longer than the pause, which hides most of any difference. Folders were in memory unless it says otherwise.

| the link's pause | Raft pauses 250 µs after | 16 clients, commits a second | the same on a disk | at 1,875 a second: median, ms | the nodes' µs a commit at that rate |
|---|---|---|---|---|---|
| fixed, as before | 4 inputs | 2,502; 2,969; 2,375 | 3,263; 2,068; 2,348 | 3.6; 5.6; 4.3 | 472; 513; 480 |
| **until as large as the last** | **4** | 2,764; 2,927; 2,529 | 2,388; 2,466; 2,210 | 3.5; 4.2; 3.4 | 484; 567; 512 |
| none | 4 | 2,813; 3,110; 2,538 | 2,847; 2,187; 2,361 | 2.7; 4.5; 2.8 | 514; 523; 547 |
| until as large as the last | 64 | 2,767; 3,139; 2,927 | 2,057; 2,795; 1,873 | 3.5; 3.8; 3.7 | 487; 536; 502 |
| none | 64 | 2,789; 3,127; 3,026 | 2,401; 3,989; 1,732 | 3.4; 3.0; 3.8 | 506; 561; 523 |
| none, and groups overlap | 64 | 2,914; 3,197; 2,856 | 2,961; 3,405; 1,930 | 2.6; 3.0; 3.6 | 533; 578; 562 |
| a plain table | | 55,825; 67,017; 47,777 | 17,840; 9,251; 7,457 | 0.3 | |

These do not separate the rules. The choice rests on an argument: clients that come straight back never wait for the timer, and arrivals from many clients still gather, which [saved the nodes 30%](commits-without-waiting.md#steps).
Raft's pause was left alone, since it was not tried at 25,000 commits a second, which it is there for.

A second try had less in its way: a load of 80, mostly at the lowest priority. One cluster, in memory, took updates of 100,000 listings in six shards, and changed its rule every 3 s.

| commits a second | 4 clients | 16 | 90 | the nodes' µs a commit at 6,000 a second |
|---|---|---|---|---|
| **until as large as the last** | 1,740; 2,161; 1,986 | 3,399; 4,454; 4,144 | 9,812; 14,852; 15,106 | 165; 262; 212 |
| no pause | 1,752; 2,000; 2,212 | 3,676; 4,397; 3,238 | 14,855; 12,266; 7,619 | 243; 259; 217 |
| no pause, and groups overlap | 2,908; 2,827; 2,776 | 5,175; 5,302; 4,944 | 15,392; 15,787; 8,431 | 307; 297; 230 |

So the pause now costs nothing, and overlapping would gain a fifth to two thirds with few clients. We did not adopt it, because it gives each commit a round of its own on nodes that are also searching. What that costs `slice` was not measured.

## The floor

A bare round trip over loopback took 13 to 17 µs, an fsync in memory 1 µs, and a plain update 29 to 39 µs. That makes a floor of about 65 µs. One client's median was 833, 1,047 and 1,129 µs, and the link never pauses for one client.
The nodes used 970 to 1,370 µs of CPU for each such commit, counting all replicas and what follows the answer. So we guessed wrongly that pauses were most of it. The suspect is the chain of threads that must wake: on the leader the network's, Raft's, the log's and the replica's, and three on a follower.
`append` less `replicate`, in a node's histograms, is the wait for the replica's thread. Measure that first.

## Designs for what is left

None of this is built. These are µs of CPU a row, from two single runs. The nodes' figure is for all copies.

| | backend | relay | nodes |
|---|---:|---:|---:|
| update 50,000 plain rows | 3.7; 3.7 | 0.6; 0.6 | |
| the same with an index | 9.0; 7.7 | 3.0; 3.2 | 32; 27 |
| change a number in 10,000 rows with 1.5 kB of text | 13; 14 | 9; 8 | 201; 152 |
| build 50,000 narrow rows | 1.7; 2.2 | 1.6; 1.6 | 38; 40 |
| build the 10,000 wide ones | 2.9; 2.9 | 7; 6 | 180; 174 |

**Encoded rows.** The relay decodes a row only to check and route it. Give `CaptureTarget` the definition, let the backend call `admit` and `shard_of`, and send a shard's number with the bytes. That saves at most the relay's column. It matters for wide builds, where the relay is slower than the scan, and is under 1% of a lone commit.
The spool of a prepared transaction holds these frames, so it needs a reader for the old ones.

**Parallel builds.** The nodes use 20 to 60 times the scanner's CPU, so more scanners help only once the nodes have that many cores. Building each shard once and copying its segments would save up to two thirds, and should come first.
Then workers import the builder's snapshot, take ranges of each `Heap`'s pages, and each get a connection and a `BackfillSender`. The builder must hear that each has finished before it completes the backfill. One that has written the table scans alone.

**Unchanged text.** It is over four fifths of a wide update's cost on the nodes. Sending only the changed columns saves bytes but no indexing, and makes a replica depend on the old version. Reusing tokens saves the analysis, but not postings, seals or merges.
To save it all, a version must point at an earlier doc for its text, and searches must map text docs to the visible version. That adds a step to every text search, so measure it on `slice` first, and use it only for long fields. The undo log must cover the pointer.

**Overlapping the shards' round with the WAL's flush.** It saves one fsync, which was [0.17 ms of 1.2](subscriber-commits.md), so it pays only on slow disks and hot rows. A commit's record could then be durable before its changes, and the repair after a failover assumes the opposite.
So a small transaction's changes must be in its WAL record, and a new incarnation must complete the last one's streams before it fences them. The backend would wait after releasing its locks and before it answers, which keeps promise 2 and frees hot rows.
But such a commit can no longer be refused: in an outage it can only wait, or lose its connection. So use it only while the shard is answering, and keep today's path otherwise.

**A subscriber** needs the same record. Its worker has no client to answer, so it could go on at once, and only its report to the publisher would wait for the shards. Its rate would then be bounded by its own flush, 5,000 to 8,000 a second in place of 600 to 1,000.
