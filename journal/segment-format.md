# The segment format

**Decision:** a layout of our own, from small libraries (bitpacking, FSST, memmap2, crc32fast, xxh3), and not tantivy's segments.

## The problem

A replica keeps tens of millions of versions, and the main job visits some thousands of them a search: it tests each against a bitmap,
scores it, counts five of its fields, and then fetches 20 rows. The target leaves about a millisecond for all of that. Every update must also
find its key among ten or so parts. Tantivy has a mature format, so the question was whether we need another.

## How it was measured

The programs are in `trials/segment` at commit `c0bef25`, and were removed afterwards. 10 M Larkspur rows, sorted by category, were sealed 100,000
at a time and merged ten at a time into one segment, with one indexing thread. The search is one word of a random listing, scored, with five facets and one
doc in 16 hidden: 7,820 matches on average. Both sides run the same loop over their own blocks and columns, so tantivy pays for none of its
collectors, and both counted the same matches and price bands. Each stores only the title, and indexes the id, seller and price.

The machine was shared and busy (a load of 20 to 45 on 32 cores), and has a 260 MB level 3 cache. Ranges are over separate runs. Differences under about 30% mean little
unless the contenders ran in turns in one process, as is said below.

## Ours against tantivy 0.27

| | ours | tantivy |
|---|---|---|
| index and seal, µs a row | 6.5 to 9.6 | 18.1 (one run) |
| merge ten segments into 10 M, µs a row | 2.0 to 2.5 | 6.1 (one run) |
| bytes a row | 93.5 | 121.3 |
| bytes a row without stored text | 61.6 | 70.2 (its store subtracted) |
| word and five facets, µs, three runs each | 373, 374, 366 | 700, 374, 399 |
| find a term, µs | 0.3 | 0.3 to 0.4 |
| find a key that is there, µs | 0.7 | 0.7 to 0.9 |
| find a key that is not, µs | 0.17 to 0.28 | not measured |
| a hit's `_source`, µs | 2, for all ten fields | 8 to 13 for the title, and 23 for a brand from its column |

Eight of tantivy's bytes are norms of fields that need none and could be turned off. Without stored text the two are then the same size.

**I expected to win the search, and at this size it is a draw.** Both wait for memory: about half of our time is in gathering columns.
Tantivy was not measured at 30 M rows, where laying columns together begins to pay (below).

What decided it:

- **Rows.** Twenty hits cost us 40 µs. In tantivy's store their titles alone cost about 200 µs, and putting the other fields there too would make it larger.
- **Exact lengths.** BM25 at a snapshot needs the sum of the visible docs' true lengths, and tantivy's norms are rounded. Decimals of 38 digits, and arrays with their order and NULLs, would need side columns too.
- **One reader for tail and segment.** Tantivy cannot search what it has not yet committed, so we would have needed our own tail anyway, and two executors. See [the tail](tail.md).
- **Building** is two to three times as fast, and every replica does it for every update.

The price is a format that we must maintain, with none of tantivy's years of use behind it.

## Which columns lie together

Narrow columns are interleaved into records, narrowest first. Copies of one segment were searched in turns; each figure is the median of 15 passes, for two runs.
Nothing was hidden, so there were 8,171 and 26,903 matches.

| widest record | search at 10 M, µs | search at 30 M, µs | scan of one column at 30 M, ns a doc |
|---|---|---|---|
| none: a lane for each field | 391, 336 | 2,012, 2,981 | 1.7, 1.9 |
| **64 bits** | 397, 327 | **928, 1,178** | 1.7, 2.3 |
| 128 bits | 409, 329 | 1,203, 1,766 | 2.9, 3.4 |

My first guess, 128 bits (`e2eb211`), was wrong: the second half held fields that nobody counted. And at 10 M rows I nearly removed interleaving
altogether, since it gained nothing. The likely reason is that five separate columns of that size still fit this machine's cache. A shard of the target has 33 M rows.
To repeat this, change `RECORD_BITS`. The file describes its own records, so any build reads any of them.

## Smaller choices

- **Huge pages.** Writing 2 MB at a time lets Linux 6.18 on ext4 map the file in huge pages. One noisy pair of runs suggested a third off a search. In turns it was 816 µs against 898 at 30 M rows,
  and at 10 M it was lost in the noise, so the message of `9718e1b` claims too much. It stays because it costs a few lines.
- **Docs by value.** Finding one seller's rows by scanning the column took 19 to 24 ms at 10 M rows. At 5% of searches that alone would have spent the whole budget.
  A list of the docs in order of value takes 10 to 16 µs, for three bytes a row for each integer field that has one. Dates, doubles and decimals have only the bounds of their blocks.
- **No FST.** Terms are sorted and whole, because facets and rows turn ordinals into text far more often than a query looks up a term. Lookups came out the same as in tantivy's FST. I did not build both.

## Sections

A file is now a container of tagged sections (`segment/container.rs`), with a CRC-32 for every 4 KiB, so that opening it reads only its footer: see [the block cache](block-cache.md).
A section has a descriptor of its own, so a new kind changes no other's bytes. A reader refuses a tag that it does not know, since to skip it would lose it in the next merge.
Columns are interleaved across fields, so their values share one section. A list's positions now follow its last block, which costs five bytes for each block of a text's list.
Larkspur's segments grew from 99.5 to 99.8 bytes a version.

## What is left

Records have since become 96 bits wide, and prefetching was tried: see [counting in slots](counting-in-slots.md).

- 61.6 bytes a row without `_source` is just over the goal of 60. Six of them are the lists by value, one of which (price) this workload hardly needs.
- A merge's memory grows with its docs: the process's heap peaked at 450 to 490 MB for 10 M, and 1 GB for 30 M, including whatever the allocator had kept from earlier work.
- Opening reads the whole file for its checksum: 0.1 s for 10 M rows when it is cached, and the disk's time when it is not. Damage after that goes unnoticed until the next opening.
  The checksum guards against accidents. A file forged with a valid one cannot make a read leave the mapping, but it could make one panic or run long.
- Nothing prefetches the next block's records, which is the obvious attack on the wait for memory.
