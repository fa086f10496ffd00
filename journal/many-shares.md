# A search over many nodes

## The problem

At the target a search asks 14 nodes. Four in five score words, and so took two rounds, the first to add up document frequencies.
Each round proved its replicas, made its views, parsed the request and looked its words up in every part. Each share then ranked
20 hits and wrote their `_source`s, of which 20 in 280 were used. And if one node was silent and no other had just the same shards, the
whole search began again.

## What we do

- **The first round does the work.** It matches, counts the words and begins the aggregations. The share keeps its views and its
  matches (`node/search/interlude.rs`), and the second round only ranks them. What is kept is a cache: it is bounded, is swept after
  two seconds, and a share that lacks it matches again. So no death between rounds needs any care.
- **The second round leaves out shares with no matches,** and it carries any recount of top terms, which then costs no round of its own.
- **Shares are asked for few hits:** seven each of 14, for a page of 20. One whose last hit is still on the page is asked again
  (`search/hits/shortlist.rs`). By the binomial distribution that is about one search in 200 when rows are spread by key. In an index that is routed
  by a column it will be commoner, and costs a round to one node. A round for fetching sources would cost every search ten messages more.
- **A share can be divided in any round.** We had believed that it could not, since the bounds on top terms are for each share. But
  those bounds live within one round, and the merger keeps nothing about a share from one to the next. So a late share is now raced against a cover of its
  shards, and the rest of the search stands (`node/search/errands.rs`).
- **A slow share is hedged if it is the only slow one.** Lateness alone says little, since heavy searches are late everywhere. The other
  shares are the control: once half have finished, one that has taken four times as long is hedged, whatever its node says.
- **A large round is added up aside.** The finance report sends 48,000 asks to each share, and sending and adding them held one of the
  network's threads throughout.

## Figures

`bench/run wide --nodes 40 --rows 400000 --rate 50`, once each, on a machine with a load of 90 to 150 on 32 cores. Rounds, shares and bytes do
not depend on that. The times do, and the later commit also has [notes](notes.md), so they show no more than a direction.

| for each search | before (1fa9fe0) | after (e721b94) |
|---|---|---|
| rounds | 1.78 | 1.78 |
| shares asked, over all rounds | 25.0 | 17.4 |
| bytes between members | 39,400 | 27,200 |
| CPU of all nodes, ms | 11.1 | 7.1 |
| p50; p99, ms | 12; 29 | 7; 26 |
| the same beside a starved node | 27; 90 | 10; 43 |

Shares are left out here because many have no match in so few rows. At full size nearly all will have one, and 25 will be asked.
In a profile at this size nearly half of the nodes' time was the kernel's, mostly in waking threads, and no function of ours had over 1%.

## A wrong guess

That a budget made hedging safe. Each coordinator may save up a thousand hedges, which was meant for three nodes. Forty have savings
enough to hedge every share of a light load for ten seconds. In one run on a starved machine, searches took 6 and 9 s after a fault. Commits
took seconds too, so we cannot say that hedges were the cause. But when most of a round is late the trouble is not with one node, and now none is hedged.

## Not built: one round

(It has [since been built](one-round.md).)

On separate machines a message is dear, and the second round is nearly half of them. To do without it, shares would rank by their own statistics, and
the gatherer would score again and prove that nothing left out could overtake. A margin of error does not prove it, because the page usually ends inside a run of
equal scores, which only keys tell apart. The proof must be about classes of docs with the same frequencies and lengths. For one word that looks
practical, and would serve over half of the scored searches. Remembered statistics would be no better a guess, since every commit changes them.
