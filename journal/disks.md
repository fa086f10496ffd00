# Disks that fill, fail and change files

**The problem.** A process exited when a write failed. A damaged map, checkpoint, log or identity kept it
from starting. And a segment was checked only on opening, so later damage went into answers, and by a
merge into a new file with a good checksum. [failures.md](../docs/failures.md) has what happens now.

## Damage to a mapped file

| option | cost to a search | what it misses |
|---|---|---|
| a checksum for each block, on first use | a test in every inner loop | any change after the first use, which for a hot block is every change |
| a copy in memory | none | nothing, but every index must then fit in memory |
| a scrubber alone | none | up to a round of wrong answers |
| `fstat` of each segment, after the search | 206 ns a segment | the disk's own decay |
| one `inotify` queue, polled after the search | 205 ns in all | the same |

The times are CPU time for the bare system call, on a shared and busy machine. The first three were
argued and not built. We took the queue, with `fstat` where the kernel has no watches to give, and a
scrubber for decay. The scrubber reads around the page cache, so it finds decay under a hot page before
that page is ever read back. What is left is a cold page that has decayed since the last round.

A damaged replica is replaced whole. We had meant to fetch the one file, but no two replicas have the same
segments, and commits read segments to find what they end, so the replica's memory is in doubt too.

## A failed write

To recover in place, the log's library, every Raft member and every replica would each need a second
way of starting, used once a year. The process runs `exec` on itself instead, and takes the path of
every crash. It first stays up for as long as the disk is bad, so that it can say why. Before the log is
opened its pages are dropped from the cache, where a failed fsync can leave them looking written.

## The log's library hides damage

It takes any flaw in its newest file for a torn write, and cuts the file there. One changed byte would
thus drop acknowledged commits silently, and destroy the evidence. So batches are numbered, the last
number is noted beside the log every two seconds, and the library's repairs can be undone.

Setting a damaged log aside makes an empty disk of it. Two stores that each did so by themselves would lose
the commits that only they had, where refusing to start had at least been safe. So a store first counts
the others that still have their logs.

## The reserve

It is a threshold, not a file of ballast, which would take the space on every healthy disk too.

The first version put off a store's checkpoint if an estimate said that it would not fit. The tests, whose
full disk is simulated, passed. Then a whole cluster was filled with inserts on a real tmpfs of 200 MiB,
and the table was dropped:

| | free when inserts stopped | free after `DROP TABLE` | green again |
|---|---|---|---|
| with the estimate | 6 MiB | 14 MiB, after 156 s | after 156 s |
| trying, giving up in time, and keeping room for one checkpoint | 26 MiB | 173 MiB, after 15 s | within 15 s |

The estimate included the log, which only a checkpoint can cut, so once it said no it said so for ever.
Filled to the last byte from outside, under writes, all six processes failed and stayed up. In two such
rounds the cluster was green 1.2 s after the space came back, and `snapdex verify` found no difference.

## The feed, while a shard is down

We expected to choose a limit beyond which the shard is given up and must be rebuilt. None is needed. A
shard without a majority takes no commits, so it is owed a fixed few records, and the rest can go.

## A rebuild's first snapshot

A new index answers from the commit that attaches it. For a rebuild that would fail each search that is
under way at that commit, so it answers from its base. A token from just before the build began could
have the base's own position and no marks in the new generation, and would miss its own writes. So the
build's barrier is now an empty commit, which has a position of its own.

## Clocks

Wall time is read in five places: SQL's `now()`, `now` in a search and in the oracle, a pin's age, and
the `creation_time` of a new pin. None decides anything else, and the test moves every process's clock by up to
a century without finding otherwise. Its first version went to before 1970, where the HTTP library
panics on its `Date` header; Linux cannot be set to such a time, so the test no longer is.
