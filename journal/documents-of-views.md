# Where the documents of a view are joined

Most tables that applications search need columns of other tables. Copying those in with triggers loses concurrent updates unless the trigger locks the root.
We wanted a search of a view to be exact at its snapshot, with no lock added to any writer.

## Options

The first figures are one thread's CPU on one shard of a million listings, with three variants each and 20,000 sellers: one run of `examples/view_costs.rs` in
`engine/index`, at cc8d1056. The others are from PostgreSQL and three nodes, with 500,000 listings in four shards and nested variants, three times alternately.
That machine had a load of 140 on 32 cores, so only large differences mean anything.

**Triggers that lock the root and rewrite a flat table.** The prototype was a trigger that took `FOR NO KEY UPDATE` on the flat row, and then ran `jsonb_agg` again.

| | flat table and triggers | view |
|---|---|---|
| renaming a seller with 100,000 listings: the commit | 4.1, 7.3, 14.2 s, with the rows locked | 108, 5, 13 ms (a small seller: 48, 23, 10) |
| the first search after it | 0.4, 0.4, 0.3 s | 2.3, 2.6 s, and once a timeout at 10 s |
| updates of variants per second, Zipfian, 32 clients | 170, 66, 102 | 294, 128, 71 |
| the same, uniform, 8 clients | 107, 94, 222 | 118, 171, 70 |

The last two rows are within the noise, so they do not show what the lock costs.

**Joining when searching.** We measured only a lower bound, by giving the search the sellers' keys. A filter on a seventh of the sellers took 100 µs where the assembled field took 25.
Counting by seller, without yet summing by country, took 46 µs against 40. The filter's cost grows with the number of sellers. Each query, sort, aggregation and cache would
also need a second form, and joined text would need statistics of its own. Its gain is that a seller's change would delay no search.

**Assembling on the replicas**, which we chose. The feed orders commits, so no lock is needed, and the search engine is unchanged.

| | flat table | view |
|---|---|---|
| a faceted search at a position | 73 µs | 88 µs |
| one that leaves out a commit and includes a later one | 76 µs | 162 µs |
| one with an own change | 79 µs | 134 µs |
| building, per listing, with merges | 11 µs | 27 µs |
| an update of a listing | 11 µs | 31 µs |
| disk per listing | 112 bytes | 375 bytes |
| renaming a seller with 100,000 listings | | 1.8 s, and 0.9 s of seals |
| suspending that seller | | 0.6 s |
| the renamer's own first search, and its second | | 1.4 s, 0.3 ms |

A profile of the renaming is flat: key lookups and the allocator are about 15% each. Slices take a few milliseconds, but the step that shows the 100,000 documents took 120 to 240 ms.

## Decisions within it

- **Rows and documents are in separate parts.** One set would have needed no change to checkpoints, but four fifths of each bitmap and column would be docs that no search wants.
- **A row is stored as an ordinary row** with a text key, its join keys as terms, and one stored value. So streams, logs, segments and own changes needed no new form.
- **A commit is assembled before it is applied.** Letting documents lag, and assembling the rest for each search, would make every search do the work that it now waits for once.
  It would also need saved progress, and a second horizon.
- **The backfill sends the root last,** so there is no further phase of a build to resume or report.

## What went wrong

- At first each commit was assembled alone, so a hot seller put a replica behind without bound. Commits behind the horizon are now assembled together.
  After some 570 renamings of the large seller in 10 s, searches failed for 19 s more, where assembling each would have taken over 20 minutes. While such writes go on, fresh searches still time out.
- A join that found two rows for a unique key first made two documents. The comparison with SQL showed that PostgreSQL returns one or two, depending on its plan, so it is refused.
- Documents assembled for searches first had a limit in each replica, which did not bound a node. They are now charged to the searches' budget.
- A document past 32 MiB first failed its replicas, which lost the index and every rebuild without naming it. Each replica now lists such documents with their spans of positions.

## Not tried

Assembling a large writer's documents before it commits, or on several threads, would shorten the wait after bulk edits. A hybrid could join only the volatile columns of looked-up tables when searching.
