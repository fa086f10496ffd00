# An index that is larger than memory

**Decision:** a segment's columns are mapped for huge pages, and everything else for random access (`segment/paging.rs`).
This has been replaced: segments are [no longer mapped](verified-reads.md).

## The problem

With memory for 77% of an index, a median search read 17 MB. The whole of each file was mapped with `MADV_HUGEPAGE`, so the kernel answered every miss by reading 4 MB, and evicted as much.
The scrubber was not at fault, since it already reads around the page cache.

## How it was measured

`crates/engine/search/examples/larkspur --rows 3000000`, whose segments take 292 MB, in an emulated machine with Linux 6.12, ext4 and a memory cgroup. The limit was 200 MB, of which the heap left
110 to 165 MB for the files. The example counts what its thread reads. An emulated machine's times mean nothing, so the rate was [measured in another way](#half-of-the-memory).

| advice | searches | KiB read: mean | median | waits for the disk per search |
|---|---|---|---|---|
| `MADV_HUGEPAGE`, as before | 100 | 65,540 | 56,428 | 25 |
| none, with 128 KiB of readahead | 60 | 3,071 | 2,160 | 34 |
| `MADV_RANDOM` | 2,000 | 246 | 76 | 62 |
| huge pages for the columns, and random for the rest | 2,000 | 75 | 60 | 19 |
| huge pages for all but postings and text (`4685b62`) | 20 | 6,134 | 4,552 | 9 |
| random, with the two changes below | 1,000 | 68 | 48 | 12.6 |
| **huge pages for the columns, with the two changes below** | 1,000 | 56 | 44 | 9.5 |

With 75 MB for the files, a quarter of the index, the last read a mean of 233 KiB and a median of 148. With 39 MB the columns no longer fit, and huge pages for them read a mean of 7.6 MB.
So a node gives huge pages to columns only up to a third of its memory.

## The two changes

- Opening a segment verifies its checksum, and the kernel took that reading as a sign that every page was needed. It now goes through a separate mapping that is marked as sequential.
- The text of a page of hits is requested from the disk all at once, with `MADV_WILLNEED`. That costs a system call for each hit, so a thread does it only while it finds that it has been reading from the disk.

They were measured together, and the later runs had somewhat more room for files, so the table does not say which gained how much.

## Wrong guesses

- That `MADV_RANDOM` alone would do. Since Linux 6.3 it also makes the kernel ignore accesses when it evicts, so the columns left memory as readily as text, and a report fetched 4 to 11 MB of them a page at a time.
- That offsets, dictionaries and the table of keys should be treated as the columns are. They lie in some ten small islands in each file, and a miss in any of them read 4 MB of its neighbours. A longer run read 1.4 GB in 20 s and did not finish.

## Half of the memory

One node of four cores had 10 M rows in 920 MiB, and took the write mix of `slice` and its searches from 48 clients. The machine was shared, and its disk was a virtual one. We set no memory limit on it. Instead, a script
counted the segments' resident pages every 20 ms, and evicted ranges in turn with `MADV_PAGEOUT` until half of the index was left. It spared the 160 MiB of columns and the small segments. That is roughly what the kernel does, since it ignores accesses
to the rest. The node's caches were not limited. These are three turns of 5 s each way.

| | all in memory | half |
|---|---|---|
| searches per second | 12,600; 12,300; 13,000 | 3,400; 3,700; 4,200 |
| CPU per search, µs | 282; 292; 280 | 865; 714; 672 |
| of which on the search's thread | 177; 191; 183 | 497; 455; 433 |
| switches of that thread per search | 0.4; 0.7; 0.7 | 5.4; 5.5; 5.3 |
| KiB read per search | not counted | 37; 35; 34 |

So the node keeps 27 to 32% of its rate. About a third of the cores stand idle, but to run more searches than cores would still reach only about 45%. Each of the five waits costs about 50 µs of CPU, and the writes' own cost is
shared by fewer searches. To do better, a search must miss less. For that, the kernel would have to keep the popular postings and dictionaries, which `MADV_RANDOM` prevents.

## What is left

- A search thread waits for its own page faults, and there is one awake per core. At ten waits of 100 µs, that is a millisecond per search in which the core is idle.
- A merge reads its inputs through the page cache, and pushes other pages out. If its inputs do not stay in memory, it reads their postings and text a page at a time. Neither was measured.
- A long list of postings that is not in memory is also read a page at a time.
