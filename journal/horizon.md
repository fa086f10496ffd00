# Who holds the horizon, and how the stand-in cleans up

Every figure is from a build at `opt-level = 1`, on a shared machine whose 32 cores had a load of
about 200. Counts and sizes can be trusted; times only against each other.

## Fresh searches: leases, or only trying again

**The problem.** A fresh search opens nothing in the database, so cleanup may pass its snapshot. That
is safe, since a replica then refuses and the search can start again. The question was whether
trying again is enough by itself. A replica's state is immutable, so a search is only at risk between
its grant and its last proof, and we guessed that this was too short to be worth a lease.

**Both were built.** Three nodes with one shard each, 400,000 rows, 200 updates a second and three
clients; the two clusters ran side by side. The light search is a `match` with one facet, for 20 s.
The heavy one orders the top terms by a `cardinality`, which takes several rounds, for 35 s.

| | | answered | failed at 10 s | restarts | p50 |
|---|---|---|---|---|---|
| light | trying again (48e8e82) | 6,129 | 0 | 3 | 9 ms |
| | leases | 6,272 | 0 | 0 | 9 ms |
| heavy | trying again | 0 | 12 | 94 | |
| | leases | 36 | 0 | 0 | 3.1 s |

The guess held for light searches only. Every round proves its snapshot afresh, and a horizon comes
each second, so a search whose rounds span a second can never finish. Leases stay, at two small
messages a second for each node, and trying again stays behind them for when one runs out.

A lease is one position, so a long fresh search keeps every version since it began, not only those
that it sees. At one moment of the heavy run that was 727 versions. A report should use a pin.

## What holds the horizon

Whatever holds a `Snapshot` in the database's register: statements, transactions, portals, tokens,
pins and builds. The register is read in one step with the present, which is all the atomicity that
is needed. Three things were not obvious:

- **A builder searches at its base**, not at its own snapshot, and the base's snapshot used to be
  dropped after the scan. It is now held until the transaction ends.
- **A horizon takes a position**, so one that followed the present would be out of date as soon as
  it was logged, for ever. It stops at the last commit that changed an index.
- **A horizon lists every open snapshot**, and the feed is kept for nodes that are down. The feed
  keeps only the last, or 10,000 pins would add 240 kB to it each second.

## The stand-in's rows

**By the logged horizon, or by each store's own register?** We planned the first, and built only the
second. A leader that has been deposed applies its successor's horizons while its own sessions may
still be reading, and a follower's checkpoint is a snapshot that no leader knows of. Both would have
needed the register as well, and the register is enough alone: pins are in every store's. It also
keeps the oracle clear of the horizon that it is there to check.

**History was a list for each slot**, in which a version lasted until the next. Taking one from the
middle would have lengthened its neighbour, and READ COMMITTED followed a row by walking that list.
Now each old version has its own end, and following looks only at *departures*: changes of key, and
deletions after which the key came back. A running statement holds those, and no rows but its own.
Entries of secondary indexes count their versions, so that removing one needs no look at the others.

5,000 listings under 600,000 writes, of which 8% replace a row by one with a new key, beside a pin
(`crates/stand-in/rows/tests/memory.rs`). Cleaning took 1.3 µs a write.

| | new | 200,000 writes | 400,000 | 600,000 | pin released |
|---|---|---|---|---|---|
| bytes a row | 249 | 600 | 602 | 601 | 282 |

Four bugs were planted, and the model test caught each: the holder's position off by one either way,
departures dropped under a running statement, and an index entry dropped while a version needed it.

## A held snapshot, end to end

One node and one store, 100,000 listings, each updated 20 times under one snapshot. The index settles
at exactly two versions a row, and one after the release.

| | fresh | held | released |
|---|---|---|---|
| the shards' files | 16.5 MB | 33.1 MB | 16.5 MB |
| the node's anonymous memory, in three runs | 87, 87 and 105 MB | 217, 184 and 195 MB | 134, 101 and 119 MB |
| the node's Raft log | 13 MiB | 231 MiB | 231 MiB |

Both misses below were taken up later, in [Giving space back](giving-space-back.md).

**Memory missed 1.2× at this size**: 1.54, 1.16 and 1.14. (The second run had two worker threads in
place of 32. Without huge pages it was 42 and then 106 MB.) At first nodes gave nothing back to the
system, and stood at 279 MB. What is left seems to be free pages that the allocator keeps for each
thread: it falls when threads end, and twenty more updates took the third run only from 119 to
122 MB. The test allowed 48 MiB for it.

**The Raft log did not come back.** Its library freed no file until there were 512 MiB, and then
reused them. That is a bound, but beside a small index it was most of the folder.

## What failed

`snapdex cleanup` first asked each replica again and again until it reported nothing removable.
Under steady writes that never comes true, and each request would have rewritten the shard once
more. It now asks once, and waits for the parts that there were at the time.
