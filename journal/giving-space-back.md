# Giving space back

After a held snapshot is released, disk and memory should return to within 1.2× of a fresh index. An
operator judges that by `du` of a whole folder and by resident memory, and
[at first](horizon.md#a-held-snapshot-end-to-end) we missed on both.

The machine was shared, and its 32 cores had a load of 55 to 125. Sizes are in MB.

## Where it stands

One node and one store, a release build, every listing updated 20 times under one snapshot. Each cell
is fresh → 30 s after the release, and nobody asked for a cleanup.

| listings | node's folder | node's memory | store's folder | store's memory |
|---|---|---|---|---|
| 100,000 | 16.3 → 16.3 | 62 → 68 (1.10) | 14.2 → 14.2 | 64 → 77 (1.20) |
| | 16.3 → 16.4 | 63 → 73 (1.16) | 14.2 → 14.2 | 66 → 81 (**1.24**) |
| | 16.3 → 16.3 | 63 → 68 (1.07) | 14.2 → 14.2 | 64 → 82 (**1.28**) |
| 1,000,000 | 127 → 130 | 183 → 191 (1.04) | 142 → 143 | 270 → 374 (**1.39**) |
| | 127 → 129 | 179 → 184 (1.03) | 142 → 143 | 274 → 371 (**1.35**) |
| | 128 → 129 | 178 → 184 (1.03) | 143 → 143 | 270 → 371 (**1.37**) |

Resident memory includes the program and the mapped segments. The node's anonymous memory alone came
back to 1.16–1.35× of 29 MB at the smaller size, and to 1.07–1.15× of 36 MB at the larger.

**The store's memory misses.** At 100,000 rows it has about 25 MB allocated, before and after, so the
rest is room between allocations. We think that each row's last version lies among the holes that
the others left. Rows would have to be kept in slabs that can be compacted, which the stand-in is
not worth. The test judges both folders and the node's memory, and only prints the store's.

## The log

Three things held it at 231 MiB beside a 16 MB index.

- **Slack.** Each group kept 16 MiB behind its checkpoint, since a follower could not know that
  nobody needed it. Now each heartbeat says how far every member has got. A member that loses its disk
  therefore copies a checkpoint, where a young cluster could once have replayed the log to it.
- **The engine frees files only when there are many.** A log that has had no write for four seconds
  is now rewritten whole, which leaves 20 kB. That takes steps which the engine exports only as
  internals, and which are unsafe beside a writer (`disk/shrink.rs`).
- **Files were kept for reuse.** We expected to pay for giving that up, and could not measure a price.
  Run side by side, with six groups and 4 kB entries, before and after made 10,189 and 10,304 commits
  a second, then 7,853 and 7,702, 6,967 and 6,652, and 7,801 and 7,867.

A store at rest also writes a checkpoint if that would free a sixteenth of the last one's size.

A lone node or a lone store was killed 87 times just as its log began to shrink. Each time it came
back with every commit, and `verify` passed. That was `kill -9`: loss of power was not tried.

**What failed.** Logs are now often cut to nothing, which [resets them](raft-library.md). We tried
to avoid the reset by ignoring, on loading, whatever the engine held for an empty log. The model test
failed on 2 of 150 seeds: overwritten entries can come back with a gap before them. With the reset it
passed on 600, shrinking included.

## Memory

We suspected caches and buffers. A counting allocator said otherwise: a node with 143 MB of anonymous
memory had **1.5 MB** allocated, and had had 1.4 MB when fresh. These are single runs at
`opt-level = 1`, with 100,000 listings:

| who gives up free pages | updates | fresh | released |
|---|---|---|---|
| one thread, for all | 20 | 90 | 143 |
| the same, without huge pages | 20 | 41 | 118 |
| the same, and with the allocator told to retain less | 8 | 37 | 85 |
| glibc's allocator, with `malloc_trim` (after 15 s, not 30) | 20 | 39 | 113 |
| the main runtime's workers | 20 | 99 | 92 |
| every thread, made to by a signal | 8 | 28 | 33 |
| the same, without huge pages | 8 | 14 | 16 |

Only a page's own thread can give it up, and an idle thread never does. So it must be all of them. A
signal is no way to do that in earnest: each thread does it in its own loop, and the workers of an
idle runtime are woken for it (`crates/common/runtime`). Two buffers also stayed at their largest size, a
connection's and a stream's, and now shrink.

### Pages that are never empty

After requests were given threads of their own, the test failed once in continuous integration. We did not have its message.
With huge pages off (`MIMALLOC_ALLOW_THP=0`) it failed here too, at 59 → 77 MiB. Huge pages had been hiding that, by making a fresh node 25 MiB larger.

We suspected the new caches, but 7 MB were allocated before and after. A walk of the allocator's pages with `mincore` found the rest.
Each of 83 threads had made a few small objects as it started, which pinned about six pages of 64 KiB. In a fresh node those pages are
barely touched, and load makes all of them resident. These are single runs of a debug build with huge pages off, in MiB:

| | fresh | released |
|---|---|---|
| as it was | 59 | 77 |
| the allocator's options for retaining, reclaiming or committing pages | 57 to 59 | 68 to 70 |
| idle threads abandon their pages, and fewer threads carry messages | 49 to 54 | 61 to 64 |
| the same, with pages of 32 KiB | 51 | 58 |
| threads also abandon their pages as they start, so that they share them (9d06e8b) | 51 to 60 | 55 to 57 |
| the same, but set up again afterwards (ca2d928) | 54 to 56 | 68 to 85 |
| jemalloc, in a release build: with its defaults; with 4 arenas; with those and huge pages | 49; 45; 52 | 56; 50; 56 |

**A wrong guess.** We took 9d06e8b for the fix, and assumed that a thread which has called `mi_thread_done` gets a new heap at its next allocation.
It does not. It uses one locked heap that all such threads share, which is why the pages were so few. We had measured memory but not speed, and
an index build on other machines fell to a third of its rate. With that mended, the memory was worse than at first.

**So we changed to jemalloc.** Its slabs for small objects are a few KiB and belong to arenas, not to threads, and it returns free pages by itself. It is no slower.
In three runs of `slice` side by side on a busy machine (2 M rows), a search cost 0.72 ms with mimalloc, 0.69 with jemalloc, and 0.68 with jemalloc and huge pages, which we chose.
A node's peak memory fell from 837 to 594 MiB. The build took 15.6 s against 14.2.
With these options a debug build comes back from 56 to 61 MiB, or from 46 to 51 with huge pages off.

The kernel can also fill in the holes again: `khugepaged` makes a huge page of any 2 MiB in which one page is resident, at about
1.6 MiB per second over the whole machine. We did not catch it doing so, but it would fall on a node that is alone on its machine.
So a quiet process turns huge pages off for itself, and on again when it is busy.

## The feed, while a majority of a shard is down

It still grows without limit. That shard needs only its own records and the incarnations, so the rest
could go. But a reader does not say which shard it reads for, and takes a batch to be complete. A
replica of *another* shard that came back with an old disk would read the thinned stretch, miss its
commits, and prove itself caught up. To be safe, the feed would need a trimmed position for each
shard, in its replicated state and in the protocol. That is not a small change, and a mistake in it
gives wrong answers, so it is left.
