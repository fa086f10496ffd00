# Sharing the cores, and what a search costs outside the engine

## Who runs next

**The problem.** Searches ran in order of arrival, each to its end, so four reports stopped a node. And
[the baseline](baseline.md) broke with a third of the cores idle, since a node that was busy with a report
was still given a third of the searches.

We considered three ways to interrupt a search, and built the last.

- *Stop it after a few milliseconds, and start it again in a slow lane.* Much of the time goes to the
  heaviest searches, and all of those would pay twice.
- *Lower its thread's priority.* Without privileges that cannot be undone, and it bounds no memory.
- *Put its thread to sleep where it checks its deadline.* The engine stays plain blocking code. It must not
  sleep with a tail open, or the replica would wait for it, and every fresh search for the replica.

Shortest-first is best for the mean, but our limit is on p99, where it is the slowest that count. So the
order is that of arrival, put back by the work done (`node/search/queue.rs`). The rule has no threads or
clock, and its tests run it against made-up traffic. They found two wrong guesses.

- *"Refuse when the first in the queue has waited too long."* That signal lags. It refused everything
  until the queue had run dry, and cores stood idle in the middle of an overload. Refusals now go by the
  length of the queue times the mean cost.
- *"Only searches past 100 ms need holding back."* Twelve reports that came together held shoppers up
  for 250 ms before any was known to be long. Searches past 10 ms now share half a node, and it is under 50.

The limit is loose for the first 5 s of a queue, because an election delivers over a second of searches
at once, and none of them may fail.

One node and its store on four cores of a very busy machine, 400,000 rows, four shoppers, one run each.
The engine also changed in between, so a report alone took 110 ms before and 33 after.

| shoppers' p50; p99, ms | before | after |
|---|---|---|
| alone | 2; 7 | 1; 5 |
| beside 12 clients who ask for reports without a pause | 326; 491 | 20; 68 |

A node with a queue tells the others, and work goes where the wait is under half as long. We had hoped for
95% of the cores. At the peak of [one run](hedging-and-failover.md#figures) at 2 M rows they were 87% busy,
with p99 at 27 ms, against 65 to 71% in the baseline at 10 M. That throughput stays level in an overload is
shown only by the queue's test, and not on a real node.

## Fixed costs

We had guessed that these were small. Under `slice` at 1 M rows the threads that serve HTTP took more of a
node than the threads that search. The shares below are from `perf`, on a machine with a load of 70 to
220, one run each, at different rates and with the engine changing too.

| share of a node's CPU, % | at first | with the memo; printing moved | and the short way |
|---|---|---|---|
| the network's threads | 48.5 | 37.4 | 32.2 |
| of which: kernel | 12.1 | 9.5 | 9.9 |
| allocator | 9.4 | 6.3 | 5.2 |
| reading the body | 7.7 | 4.5 | 4.2 |
| printing the answer | 3.5 | 0.3 | 0.3 |
| Tokio and futures | 4.8 | 4.5 | 2.6 |
| HTTP and the router | 3.5 | 4.7 | 2.5 |

- **The memo.** Most of a body is its facets, which are the same from one search to the next. They are
  skipped unread, and looked up by their text (`query/memo.rs`). Other nodes' shares gain in every round.
- **Printing** moved to the search's thread. That saves no work, but the answer's many small parts are no
  longer freed by another thread.
- **The short way** takes a plain search past the router.

Then we tried other ways to place the work on threads (commit 03dda0f, since removed). `slice` flat out
for 7 s, at 2 M rows with writes, on an idle machine, twice each:

| | searches a second, on 12 cores |
|---|---|
| before the three changes above, and with an older engine (8944e6b) | 27,373; 25,620 |
| after them (21826b4), which we kept | 34,757; 35,378 |
| two threads for the network in place of four | 36,761; 35,251 |
| one | 33,550; 29,732 |
| two, and search threads that never pre-empt (`SCHED_BATCH`) | 34,719; 32,100 |
| the same, with searches at `nice` 5 | 37,816; 33,610 |
| no hand-over: each search on the thread that read it, with no fairness | 28,169; 38,661 |

We had expected the last to win clearly. Two runs cannot rule out a tenth either way, but nothing was
worth giving up the queue for. A busy search thread takes its next search without sleeping, so the
hand-over is cheapest just when it matters.

**What is left.** A third of the CPU is still outside the engine, which by these shares is near 100 µs a
search and not the few tens that we wanted. No function has over 2.5% of it. With 60 shards on 6 nodes,
at 500 searches a second, waking threads was the largest cost outside the engine. A share still proves its
snapshot and makes its views again in each round, and we did not try keeping them.

## A second try at the fixed costs

We set out to halve them, and did not. At 10 M rows the network's threads took 53 µs of a search's 262, a third of that in the
kernel, and fetching and printing took about 40. The profile is flat: between two searches the index sweeps the processor's
cache, so all this code runs cold. One node on four cores of a busy machine, builds in turns of one second:

| tried | CPU a search | |
|---|---|---|
| fetching sources a link of the chain at a time; cheaper names, texts and dates | not told from the noise | kept: `from_utf8` and date printing left the profile |
| a few freed blocks at each thread's hand, in front of mimalloc (commit 0bb9ebe) | −3% | too little for 200 lines of `unsafe`. The allocator is 9% on an EPYC too, where we did not try it |
| the network's threads pause while every core has a queue | 0 to −2% | there were only 0.6 switches a search to save |
| one thread for the network | no gain | |
| fat LTO and one codegen unit | −7% | the build took 9 minutes there from scratch, most of them in one thread |

The last is not the default, since everybody who tries Snapdex builds it first. For a binary that will be deployed, set
`CARGO_PROFILE_RELEASE_LTO=fat` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.
