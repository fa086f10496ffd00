# What a commit's confirmations and rounds cost

Since each commit [confirms the epoch twice](one-primary.md), it made five to nine serial trips, and a search in `slice` cost the nodes 17% more than in `0a4003d0`.

**Decision:** the link asks the voters itself, in rounds that overlap. While searches want the nodes' cores, groups of commits are sent 2 ms apart. A node has one thread for messages for every four cores.
The rules are unchanged: each confirmation is still a round that began after its caller asked, with the same voters and the same stamp.

All figures are from a shared machine of 32 cores at a load of 60 to 220, with folders in memory. Trust the ratios. The comparisons with intervals (95%) are single runs of `bench/pair`, which runs both builds at once.

## Asking the voters directly

A confirmation went to a node, which asked the voters, and only one was in flight. It now takes one round trip, and up to three overlap, with the code that nodes use for searches.
The direct round can only say yes. If a voter disagrees, the link's map has another epoch or changing voters, or 50 ms pass, a node is asked as before, so every refusal still comes from a node.

With every message delayed by at least 2 ms, one-row updates, and 8 s for each figure, against the build before this work:

| | median commit, ms: before | after | ratio | the nodes' CPU, ratio |
|---|---:|---:|---|---|
| PostgreSQL, 1 client | 34.8 | 26.0 | 0.68 to 0.81 | 0.77 to 0.83 |
| PostgreSQL, 16 | 63.0 | 30.2 | 0.46 to 0.50 | 0.86 to 0.93 |
| stand-in, 1 | 45.6 | 35.7 | 0.71 to 0.86 | 0.86 to 0.94 |
| stand-in, 16 | 78.1 | 49.5 | 0.56 to 0.71 | 0.89 to 0.98 |

The nodes' CPU includes what they use when idle, so some of that fall is only the shorter time. A voter is hedged after 5 ms, so on a slower network every round asks all of them.

## A pause while the nodes are busy

Under `slice` flat out, the threads for messages and Raft took a sixth of a node, and made about ten context switches for each commit. Most of their time was in waking, sending and polling, so the cost is by the round and not by the commit.
[Overlapping groups](borrowed-turns.md) give nearly every commit a round of its own, which is right while cores are idle. So a shard's leader now says in each answer whether it has more searches at work than cores.
If so, and more than one commit is waiting, the link pauses after a group. The first confirmations wait for the pause too, or there would still be one for each commit.

`slice` with 1 M rows, flat out beside 1,875 writes per second, on three nodes of three cores, for 3.5 s, in turn:

| | cores for messages and Raft | the same, per core of requests and searches | their context switches per second | commit p50, ms |
|---|---|---|---|---|
| no pause | 0.72; not recorded; 0.65 | 0.19; 0.18 | 17,900; 15,900 | 12.0; 12.8; 13.9 |
| 2 ms | 0.53; 0.55; 0.48 | 0.14; 0.14; 0.16 | 9,600; 11,200; 8,700 | 15.0; 13.2; 23.3 |
| and one thread for messages | 0.53; 0.60; 0.63 | 0.12; 0.13; 0.10 | 6,800; 6,500; 7,600 | 15.7; 12.5; 9.5 |

That is about 3% of a node for the pause, and 5% for both. The rates of searches varied twofold with the machine's load, and show nothing.
**The price** is up to 3 ms more for a commit, with its locks held, while a node is busy. With few searches at once, the pause changed nothing (0.88 to 1.11 for the CPU of a write).
Two earlier rounds with the nodes' folders on the shared disk showed no gain or loss: commits took 30 ms and more there, and so were in large groups anyway. A pause of 4 ms was tried only in those.

## Fewer threads for messages

Tokio wakes a spare worker whenever one is woken from outside, as by Raft's writer. With one worker in place of one for each core:

| | ratio |
|---|---|
| the nodes' CPU for a write at 1,875 per second, beside a few searches | 0.80 to 0.89 in four parts |
| the same beside PostgreSQL with 1; 16; 128 clients | 0.82 to 0.89; 0.83 to 1.00; 0.88 to 1.09 |
| the median commit with those | 0.89 to 0.96; 0.98 to 1.15; 0.88 to 1.02 |

We had [turned this down](fewer-wake-ups.md) for fear of a limit on commits. None showed, but these runs reached only about 7,000 per second. A node of eight cores keeps two threads.

## Not done

- **Taking a recent round for the first confirmation.** A replaced server would leave commits in doubt that it now refuses.
- **Pausing the feed's polls on a busy node.** Fresh searches would wait for them.
- **More threads for the relay.** We could not saturate it here, and each further thread costs wake-ups as above.
