# A node's replicas share its memory

## The problem

[The governor](one-memory-budget.md) can take memory back only from caches. What writes hold was bounded for each replica, or by counting rows, so five testers' cases
took a node with `--memory 256` far past it. The figures are peaks in MiB, from one run of each on a machine with a load of 100 to 200.

| case | before | now |
|---|---|---|
| [40 text fields in 60 shards](bugs/compressors-passed-the-memory-limit.md) | 580 | 219 |
| [60 shards catch up](bugs/catching-up-passed-the-memory-limit.md) | 448 | 224 |
| [a disk is short of space](bugs/queued-feed-passed-the-memory-limit.md) | 378 | 61 |
| [a disk hangs](bugs/lagging-node-passed-the-memory-limit.md) | 465 | 78 |
| [n-grams](bugs/analysis-passed-the-memory-limit.md) | 1,464 | 197 |

The governor fills a node to 213 with segments, so figures near that say only that it had room to work.

## Options

| | why not, or why |
|---|---|
| Dividing each constant by the number of replicas | Tails did this already. Each replica still needs a least amount and may pass it by one step, so the sum has no bound. It is kept for the size of Raft's messages. |
| One pool for all stages | Entries that wait for room in the tails would take that room. Not built. |
| Refusing an entry that does not fit | Replicas on different nodes would diverge. Not built. |
| **A share of the node's memory for each stage** | While one is full, its input stays in the log or in the database. Each is freed by the next stage, and the last by seals, which need no share. |

Any room admits one step of any size, so a share is passed by at most one step and no step starves. Only a row is too large for that, and the link refuses it.

Where a user may be stuck for long, as a follower whose commits lack their changes is, every other still gets its equal part.
A replica that is being replaced gives its charges back, since it will seal nothing.

## Wrong guesses

- **That compressors were all of the first case.** Without them it took 293.
- **That shares of 1/32 fit a small node.** A node that catches up fills all of them at once, and took 282. About 50 of that were free pages. They are now shares of what lies beyond 128 MiB.
- **That the link's window was small.** It is 256 KiB for each shard at least, and one row if that is more, and leaders hold all of it. A build of 500 shards took 382. One writer now has at most 1/16 of a node's memory on the way.
- **That smaller tails only cost more files.** They halved the tails' memory, and the first case rose to 276. Each segment takes about 1 KiB for each field, and nothing tied seals to merges.
- **That the rest of that build's 400 MiB was its 6,000 segments.** The node had 450 threads, one for each replica that had waited for the disk, and each kept free blocks. With one for each 8 MiB it took 235.

## What it costs

`bench/run slice --rows 3000000 --seed 7 --hold-seconds 3 --parts quiet` ran three times in turn with each commit, on 32 idle cores of an AMD EPYC. These are medians and ranges.
Such short holds are noisy, so they would hide a change of a fifth in searches. The nodes had their default memory.

| | `281447bb` | `809fc903` |
|---|---|---|
| the build, s | 14.8 (14.7 to 16.1) | 14.3 (14.3 to 15.2) |
| searches per second per core, with writes | 2,191 (1,529 to 2,357) | 1,857 (1,404 to 2,339) |
| the same without writes | 2,014 (1,663 to 2,332) | 1,925 (1,771 to 2,836) |
| commit p50, ms | 7.9 (7.7 to 8.0) | 8.2 (7.2 to 8.3) |
| commit p99, ms | 16.3 (15.2 to 22.9) | 15.9 (14.5 to 25.1) |

## What is left

- A replica that is being built waits for thirteen segments before it merges, however many replicas there are.
- A row of 8 MB is larger than several of a small node's shares. One took a node to 132, and sixty in one statement to between 243 and 306. Keeping only one on its way did not help (295), nor did having the governor
  shrink the caches ahead of such a row (306), so neither was kept. With no block cache, thirty took 205 and sixty about 300. The cause was [what their merges pinned](bugs/merge-pinned-all-positions.md), and they now take 233 to 254.
- The largest transaction that `--change-memory` admits, 36 MiB, grew a node by 60 MiB with its own search and its commit.
