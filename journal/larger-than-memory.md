# An index that is larger than memory

**Decision:** a segment's columns are mapped for huge pages, and everything else for random access (`segment/paging.rs`).

## The problem

With memory for 77% of an index, a median search read 17 MB. The whole of each file was mapped with `MADV_HUGEPAGE`, so the kernel answered every miss by reading 4 MB, and evicted as much.
The scrubber was not at fault, since it already reads around the page cache.

## How it was measured

`crates/search/examples/larkspur --rows 3000000`, whose segments take 292 MB, in an emulated machine with Linux 6.12, ext4 and a memory cgroup. The limit was 200 MB, of which the heap left
110 to 165 MB for the files. The example counts what its thread reads. An emulated machine's times mean nothing, so **the rate of `slice` with half of the memory has not been measured**.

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

## What is left

- A search thread waits for its own page faults, and there is one awake per core. At ten waits of 100 µs, that is a millisecond per search in which the core is idle.
- A merge reads its inputs through the page cache, and pushes other pages out. If its inputs do not stay in memory, it reads their postings and text a page at a time. Neither was measured.
- A long list of postings that is not in memory is also read a page at a time.
