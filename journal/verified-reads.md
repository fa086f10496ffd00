# Verifying every read of a segment

**Decision:** a node searches copies of its segments in its own memory, and verifies every byte as it copies it (`segment/paging`).
The rule still holds, but the mechanism has been replaced by [a block cache](block-cache.md).

## The problem

A segment was verified once and then read through a mapping. The kernel may drop a page of a mapping and read it again, and tells nobody.
So [one bad read](bugs/wrong-bytes-from-a-disk.md) could reach an answer, a cache, a commit or a merged segment. The rule that we need is that every byte
that is used was verified after it last came from the disk, by default, on any file system, and for an index that is larger than memory.

## The options

These were weighed, and only the last was built.

| option | |
|---|---|
| a checksum for each block, verified when it is first read | It adds nothing. The hole is the second read. |
| a scrubber that reads the mapping, or a check after each search | A page can be wrong, be used and be evicted between two checks. |
| fs-verity | It is exact and cheap, but ext4 has it only if it was turned on, and XFS and overlay file systems lack it. Another way would be needed beside it. |
| `mlock` | It needs a limit that containers do not grant, and does nothing for an index that does not fit. |
| a buffer pool with pins, as in a database | Every reader and vector kernel takes one plain slice, and would have to be rewritten for values that span blocks. An index that fits would pay too. |
| `userfaultfd` | Docker's default profile forbids it. |
| **whole copies while they fit, and beyond that a cache of blocks behind protected addresses** | Readers are unchanged, and an index that fits pays only for one copy. It needs `memfd_create`, `mprotect` and a handler of SIGSEGV. |

The blocks' checksums are computed when a segment is opened, from the same bytes that its file's checksum verifies. So the format is unchanged.

## When a block is lost

A load from memory cannot return an error, and a signal's handler cannot unwind. So a segment whose block is wrong twice is marked, and then all of it reads as zeros. Every reader
already asked whether its segments were intact before it used a result. What is new is that a reader can meet zeros at any moment:

- Zeros can make a search, a merge or a replica's driver panic. The panic is caught, and the replica is replaced.
- Nothing that was computed from zeros may outlast the segment. So nothing enters the caches while a damaged segment is open, and global ordinals hash their own copy of a text.
- A span that starts before the loss and ends after it has a negative length, which was once taken for gigabytes.
- All terms are equal, which made building their hash table quadratic.

`lost_blocks.rs` loses blocks under random searches and merges. Once, we also had a second thread turn the segment to zeros at a random instant, in about 31,700 searches and merges.
1,250 of them panicked. None hung, aborted or asked for more than 256 MiB at once.

## What it costs

A resident segment costs one copy when it is opened. A block that is not cached costs a signal, a read, a checksum, a copy and a change of protection.

`bench/run slice` with 3 million rows, whose index fits, ran three times in turn with each commit. The later commit also has some sixty other fixes, so not all of a difference is due to this one.
These are medians and ranges.

| | `160fd60` | `7aa686ed` |
|---|---|---|
| searches per second per core, with writes | 2,972 (2,439 to 3,358) | 2,507 (2,328 to 2,685) |
| the same without writes | 4,268 (2,515 to 4,443) | 4,006 (2,610 to 4,803) |
| the nodes' CPU per search without writes, ms | 0.197 | 0.226 |
| heap per version after the build, bytes | 41 (32 to 42) | 139 (132 to 160) |

The medians are 6 to 16% worse, but the ranges of the rates overlap. The heap grew because the segments moved into it from the page cache.

For an index that does not fit, one node with four cores had 3 million Larkspur listings in 338 MiB of segments, and no writes. It was restarted for each run, and took 3,000 searches to warm up and 3,000 that were
measured, from four clients. They were words, categories and sellers, most with five facets. The machine was heavily loaded, so only CPU time was measured, and differences below a third are noise.
The files stayed in the page cache, so these figures include no reads from a disk.

| `--segment-memory` | the node's CPU per search, µs | its memory, MiB | of which the kernel can reclaim |
|---|---|---|---|
| before, with mappings | 1,020; 720; 950 | 417 | 346 |
| the default: all resident | 950; 640; 870 | 432 | 20 |
| 354: some paged, and all fit | 590; 730; 690 | 420 | 20 |
| 169: half of the index | 4,520; 4,320; 3,730 | 260 | 20 |
| 84: a quarter | 10,350; 9,940; 9,330 | 170 | 20 |

Here an index that fits cost no CPU that we could measure. **With room for half of it, a search costs about five times the CPU, and with a quarter about eleven times.** With mappings, half
[cost 2.6 times](larger-than-memory.md#half-of-the-memory), in another experiment. And by default a node now has room for a third of the machine's memory, where the page cache could use all that was free.
The page cache also keeps its own copy of a file that was read, until it needs the room.

Resident segments keep text that nobody reads, while the paged ones evict columns. With half of the limit for resident segments in place of three quarters, one run of each took 2,980 and 6,800 µs in place of 4,870 and 10,830.
With none it took 2,720 and 5,060. We kept three quarters, so that more indexes need no faults at all. To make resident segments paged once memory runs short would get both, and has not been tried.
