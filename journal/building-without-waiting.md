# Building an index without waiting for writers

All figures are from a 32-core machine that was shared and busy (load average 25 to 125), one run
each. They show shapes, not speeds.

## The problem

`create_index` scans a table at some snapshot and captures every change after it. A transaction that
wrote *before* the capture began and commits *after* the scan is in neither. Larkspur always has
such a transaction: some seller is part of the way through a one-minute bulk edit.

## The options

**Wait them out**, as the starting design said and as PostgreSQL's `CREATE INDEX CONCURRENTLY` does.
Start capturing, wait until every earlier writer has ended, then scan. Built in `d8305e8`, and
removed by the commit after it.

**Back-fill.** A transaction in the stand-in already keeps its changes as a list, since that is its
commit record. So it keeps a cursor into the list for each generation, and starts at zero for one
that it has not met. The only new rule is at commit: it is queued under a lock, having checked that
no capture is owed anything, and a build passes a barrier through the same queue before it scans.

1 M rows, 6 shards × 3, and 1,000 short updates a second offered meanwhile. One more transaction
updates some rows, stays open for 15 s, and commits; the build starts as soon as it has updated.
The two clusters ran side by side, and index and scan agreed on the sum of prices after each build.

| the open transaction | build, waiting | build, back-filling | its commit, waiting | its commit, back-filling |
|---|---|---|---|---|
| none | 4.1 s | 3.2 s | | |
| 5,000 rows | 19.4 s | 3.1 s | 45 ms | 84 ms |
| 500,000 rows | 18.9 s | 4.7 s | 2.1 s | 5.2 s |

## The choice

Back-filling. A build that waits takes as long as the slowest writer, so one forgotten session holds
it for ever. It also waits outside the lock table, where no deadlock can be seen, and it needs a
special case for a builder that has written to the table itself. Back-filling has none of these.

The price is in the last column: the writer pays later for what it would have sent as it went, and
its commit can now fail because of an index that did not exist when it wrote. And this is a liberty
of the stand-in only. PostgreSQL keeps no such list, so there the build must wait. The link and the
shards cannot tell the two apart.

## What the private list costs

| bytes a Larkspur row, with an index on `seller_id` | |
|---|---|
| the packed values | 138 |
| committed, by a counting allocator (`crates/stand-in/rows/tests/memory.rs`, 200,000 rows) | 251 |
| still in its transaction, likewise: the list, its key map and a lock | 487 |
| resident size of the leading store, after one `COPY` of 3 M rows | 269 |
| the same, loaded in batches of 50,000 | 277 |

One `COPY` of 10 M rows took 90 s and peaked at 8.4 GiB on the leader. A commit is applied by one
thread, in log order, so a short update of another table waited 17.6 s behind it. Load in batches.

## Wrong guesses

- *That the counting allocator's figure would be the process's.* After that `COPY` the idle leader
  stayed at 7.5 GiB, because the allocator returns memory only while it is busy. Asking it to every
  two seconds left 324 bytes a row at 3 M rows, since it would still not split a huge page. Allowing
  that gave the figures above.
- *That a lone write needs no confirmation of the lead, because its commit is one.* A write that
  fails never commits, and a leader with no majority answered 23505 from rows that might have been
  stale. A test caught it; such errors now wait for a round.
- *That the choice of mutex limited the row store.* Two-row transfers from 64 tasks ran at 35,000 to
  38,000 a second with `parking_lot`'s locks and 37,000 to 41,000 with the standard library's. The
  profile of an earlier run was led by the kernel's task switches, and that run was nearly three
  times as fast on one core as on all, so the cost seems to be the hand-overs. It is not solved.
