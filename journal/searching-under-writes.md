# What a search pays for writes

Unless it says otherwise, a figure here is from one node on four pinned cores, with one store and 10 M rows. The rest of
that machine was very busy, and the same step varied by a fifth from minute to minute. So two builds were compared in
turns of one second, and again after changing places.

## A seller's search

**The problem.** After a 1,000-row edit its p99 was 76 to 86 ms, and its median 28 to 49. We had guessed at the edit's
way to the replica, and at making the writer's own view. We timed each stage, with shoppers near their peak and ten
such edits a second:

| median, ms | before | after |
|---|---|---|
| waiting for the changes to be durable and applied | 10.0 | 6.3 |
| waiting for a core | 18, as every shopper did | not timed apart, but little is left for it |
| making the own view | 0.8 | 1.0 |
| the search itself | 0.3 | 0.4 |
| all, as the client sees it; its p99 | 35.6; 57.7 | 13.4; 31.6 |

It was mostly the shoppers' queue, which the sellers themselves had made. Ten edits a second are five times the rows of
the whole write mix, and tip a node that is near its peak into overload. The two columns are from different commits, and
the first row owes its gain to work on intake and on [threads' priorities](../crates/common/runtime/src/lib.rs).

- **A writer's search goes to the front** (`node/search/queue.rs`). It holds row locks, and has waited once already. A
  plain priority would let writers starve shoppers, and a limit on how many run at once would fail just the slowest
  percent. So each is paid for in advance, from a credit of a quarter of the node, and loses its place after 10 ms.
- **Followers are told at once** that changes are committed, if a search waits for them (`link/stream`). They used to learn
  it from the next batch, or after 50 ms of quiet. We found that by reading, and did not time it.

We had hoped for a median of a few milliseconds. What is left is an fsync, and the last rows' intake on busy cores.

## Open edits

Their p99 of 2.7 and 1.18 times was the measurement. It had one step of 10 s, which began as 150,000 rows were being sealed
and merged, and the step after it had their cleanup. We found no stall from the edits' being open: the replica's longest
pause to finish a job was under 8 ms. Now steps of 1 s take turns, after a moment to settle, and the same comparison
between two halves of the steps without edits says how much is chance.

## The write mix

We had guessed at the fresh snapshot's round trip, and at rewinding. The first is shared by all who wait, and is paid
with no writes too. Views took 5 µs of 280. A search that queues rewinds no further for it, since it holds the state that
it proved. Searches at one snapshot now share a view all the same, which also spares the log of flips that the caches
read. We could not measure a gain from that.

Stopping the writes took a search from 277 µs only to 262, where a fresh index had cost 183 at a quieter time. So
most of the cost is the shape that writes leave:

- Each small segment costs every search. There are fewer now.
- Once a segment has one dead version, a word's frequency must be counted through the view. That was 5% of a node, and is
  now [kept between searches](cached-counts.md) where it can be.

The rest is idle cores. Every search reads the tail, so all wait while it is appended to. The median append took 70 µs,
but a search that slept there lost 700 in the mean.

| tried | result | |
|---|---|---|
| spinning for a moment at the tail's lock | 85 to 139 sleeps in a few seconds, against 419 to 494 | kept until [the lock was removed](tail.md#one-fixed-state-without-a-lock). The machine was too busy to show any gain in throughput |
| shutting the tail for 24 rows at a time | 30% less waiting beside sellers | an append would wait for a long reader at each step |
| six searches at once on four cores | 4 to 9% more searches, in two pairs of runs | within the noise, and commits took up to 2.6 ms longer |
| ordinary slices for the network's threads | 0 to 9% more searches, in four runs | those threads carry commits |

## One run of `slice`

At commit `f3c3daa`, before the spinning, on a quiet machine with 32 AMD EPYC cores and no AVX-512. No answer was wrong.

| | | goal |
|---|---|---|
| searches a second a core, without writes; with them | 2,675; 1,455 | |
| the cost of writes, at the peak; in CPU a search | **46%; 40%** | 25% |
| the nodes' cores busy at the peak, of 12 | 10.8; 9.8 | |
| a seller's search, median; p99 | 13.6 ms; 43.9 ms | 50 ms |
| shoppers' p99 beside those sellers | 150 ms | |
| beside 100 open edits: CPU a search; median; p99 | 1.00×; 0.96×; 1.11× | 1.10× |
| the same by chance | 1.01×; 1.09×; 1.18× | |
| p99 over all steps together, beside the edits; by chance | 1.55×; 1.12× | |

The cost of writes is further from its goal than it was. Of the 227 µs that they add, about 45 are the replica, Raft and merges, 60
are on the network's threads, and 120 are in the search. Switching threads is some 40 of those, and testing visibility 22.

## Was it a regression?

1,455 a core was below every earlier run, and we suspected the replica's rest or the threads' short slices. Neither was guilty. These
are single runs of 40 s at a fixed 20,000 searches a second, one after another on a quiet machine, with one seed.

| | CPU a search, ms | median; p99, ms | commit p99, ms |
|---|---|---|---|
| dbdac27, before this page's changes | 0.521 | 5.7; 35.1 | 23.1 |
| f9735bd | 0.457 | 3.5; 9.6 | 13.9 |
| the same with no rests and no short slices | 0.445 | 3.1; 10.5 | 13.6 |
| the same as f9735bd, with six searches at once | 0.462 | 3.5; 10.1 | 12.1 |

A whole run at 4fb5568 then held 3,523 a core without writes and 2,424 with them, so writes cost 31%. Two things had been mended since
the run above: the tail's lock, and a merge of the largest segment in mid-run. Which of them it was, or whether it was the machine, is not known.
