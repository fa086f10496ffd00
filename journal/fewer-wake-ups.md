# Waking fewer threads for a search

**Decision:** requests run on one thread for as long as it keeps up (`node/executor.rs`), and a trivial search waits for a search thread that is already running.

## The problem

`slice` cost 17% more CPU per search than at `7927e99`, although the engine was no slower, and a request for one row by a unique keyword cost 260 µs. We suspected the
counting allocator, the memory budgets, the stages' histograms and the tail. None of them had over 1% of a profile.

What had grown was the kernel's share, and nearly all of that was in `finish_task_switch` and in the unlock that ends `try_to_wake_up`. On these virtual machines, to wake a thread on an idle core costs
the two threads about 25 µs together. A node switched threads **ten times for each search**. There were three reasons.

- Giving requests a runtime of their own had put the snapshot on another. So each round trip to the database crossed over and back.
- Tokio wakes a second worker whenever two tasks are ready. A worker that is woken from outside wakes one more, in case there is more work.
- A round of snapshots releases several searches at once, and each woke its own search thread, even for 15 µs of work.

## What was tried

Each option was a switch in one binary. This is one node under the write mix, with 3 M rows, on a machine that ran nothing else. They are **single runs** of 3 or 4 s. The host was noisy, so the
first row was measured twice, and the figures for one key drifted upwards in the later rows.

| µs of CPU per search | the Larkspur mix at 4,000 per second, 4 cores | the most searches per second | one key, 16 at a time, 8 cores, 6 shards |
|---|---|---|---|
| as it was | 654; 672 | 8,300; 9,100 | 259; 284 |
| snapshots asked for on the requests' runtime | 644 | 9,400 | 300 |
| and two workers for requests | 634 | 9,900 | 238 |
| and one | 575 | 7,000 | 199 |
| a worker per core, and each search on the thread that read it | 611 | 8,700 | 321 |

One worker is the cheapest, but it limits the node's rate. So the number of threads has to follow the load, which Tokio cannot do. The executor is a queue in front of one worker, with helpers that start when the queue is late.

We had expected running the search on the thread that read it to win. It saves two wake-ups, but one thread then cannot keep up with even half of a node's load, and the wake-ups come back between the workers. It would also need a
way to move a long search off that thread, so we did not pursue it.

These are medians of five or six turns of one second, with the builds taking turns on a very busy machine. Compare only within a pair.

| µs of CPU per search; thread switches | the Larkspur mix | one key |
|---|---|---|
| before `98b5c0a` | 519; 10.1 | 170; 4.3 |
| the executor, and snapshots on its runtime | 411; 5.4 | 124; 2.6 |
| before `e526cee` | 441; 3.8 | 138; 3.0 |
| a trivial search waits for a running thread | 405; 3.9 | 128; 2.1 |

The last change saved no switches in the mix, so its gain there is probably chance. Letting tasks wait 2 ms for a helper, and not 0.5, gained nothing. One worker each for Raft's connections and for the replicas saved 5 to 12 µs per search, which did not seem worth a limit on commits.
[The figures from a quiet machine](benchmark-runs.md#before-and-after-the-engine-was-rewritten) are on the page about performance.

## The price

With one worker, a long poll stops the node from reading its sockets. The first version overlooked that, and a review found it. Now only a plain search with a body of up to 16 KiB stays on the runner. Everything else, and any round
of a search that is large or slow, is polled by helpers. The worker still encodes and checks the frames between nodes itself, which takes a few milliseconds for 10,000 hits.

A closed loop of few clients is also a little slower, since their searches are no longer served side by side: 16 clients that asked for one key each got 16,000 answers per second, and not 20,000.

On a large cluster, one worker for eight cores was 60% busy with the other nodes' requests, so there is now one for every four. The second worker costs a trivial search about 18 µs, because Tokio wakes it whenever a search thread
wakes the first. Waking the runner through a socket would avoid that. We did not try it.

## The allocator

Allocation was 12% of a node, nearly all of it one cache miss in mimalloc's fast path: it hands out all of a page's free blocks before it uses one again. A thread cache in front of it (`05453c3`, removed in `fd95342`)
[had been tried before](serving-a-search.md#a-second-try-at-the-fixed-costs). This time we compared libraries too, in one binary, in turns on the busy machine.

| | the allocator's share of the profile, % | µs per search |
|---|---|---|
| mimalloc | 12.2 | 451 |
| with our thread cache | 7.3 | 405 |
| snmalloc | 6.5 | 441 |
| jemalloc | 4.7 | 437 |

The last column varies by about 20 µs from run to run. Libraries do as well without 200 lines of `unsafe`, so the cache was removed. The node [now uses jemalloc](giving-space-back.md).

Fat LTO with one codegen unit gave 353 and 331 µs, against 367 and 341, in turns. It took 8 minutes to build on three cores of the busy machine, so it is still not the default.

## What is left

The goal for a trivial search was 100 µs, and it is **missed**. These are single runs of some kinds of `bench/run varied --seed 11`, at 10 M rows on a quiet machine.

| µs per search, without the writes' CPU | `fd95342` | `f11b3d9` |
|---|---|---|
| `shop/by_sku` | 127 | 174 |
| `workload/match_all` | 245 | 250 |
| `workload/term` | 272 | 352 |
| `report/orders_of_a_customer` | 255 | 328 |

The later commit has the second worker and jemalloc. The worker is the likelier cause of the rise, but two runs on different machines cannot show that.

Of the 128 µs for one key on the busy machine, 34 are the writes'. The request's thread takes 55, of which the kernel has over half: reading, writing, and waking the client and the search thread. The search takes 38, for the parts of six shards.
No function of ours has over 3% of it.
