# Fewer leaves, and starved nodes

## The problem

[At full size](where-the-time-goes.md) a search asked 19 to 21 leaves where 14 cover the shards, and 89% of the slowest searches waited for five nodes whose hosts stole 3 to 5 cores of 8.

The number of leaves followed the load: 14.3 at 200 searches per second, 16.0 at 1,000, 17.1 at 2,000 and 20.6 at 5,400. So the cause was mostly our own balancing.
Machines differ in speed, and a shard left its usual node for any replica whose load was 0.04 to 0.29 lower, even if both were half idle. Each such move adds a leaf, and changes the sets of shards that two nodes have cached.

A starved node was avoided only by its symptoms, a queue or slow replies. Those fade once it is avoided, so all 40 roots kept coming back.

## What we changed

- Loads below 0.7 count as equal. Nobody waits for a core there, so there is nothing to gain.
- Of two nodes that would each be an extra leaf, the one that holds more of the usual node's shards is chosen. An avoided node is then replaced by two neighbours, and not by three.
- A node compares its stolen time with the other nodes', and calls itself *starved* (`node/search/starvation.rs`). That adds 0.75 to its load, so it is used only when its neighbours have queues.
  With that run's mean figures, the rule picks 3 to 10 nodes in a step. In the last it picks the five and two more, which lost 44 to 76% of the time that they wanted, against a median of 14%.
- The probes that measure round trips now bring back a load report. So no search is spent on learning that a node has recovered.
- A starved node answers `GET /` with 503. That is the readiness probe of our StatefulSet, and the probe of the benchmark's balancer at full size. It still serves any search that it gets, since a client with one address has nowhere else to go.

## Figures

These are from a model, `spread_on_shared_hosts`, which runs the real selection on the real placement of 60 shards on 40 nodes. Its speeds and round trips are like that run's, and its reports are noisy. It has no queues and no caches.
It understates the old design's leaves, with 17.5 at 3,000 searches per second where the cluster had 18.9 to 20.0. Each row adds one change to the row above.

| | leaves at 3,000 per second, none starved | five starved: leaves; of them starved | the same at 5,400 | the busiest node's share of its cores, at 3,000; 5,400 |
|---|---|---|---|---|
| before | 16.6 | 17.5; 0.75 | 18.3; 0.79 | 0.52; 0.94 |
| loads below 0.7 are equal | 14.9 | 16.3; 0.69 | 18.3; 0.79 | 0.55; 0.94 |
| starved nodes cost 0.75 more | 14.9 | 16.7; 0 | 18.7; 0.07 | 0.58; 1.00 |
| **prefer the node with more of the shards** | **14.8** | **16.1; 0** | 18.6; 0.07 | 0.59; 1.00 |

So 14 is not reached. Each avoided node in a cover costs one more leaf, and near saturation the balancing adds as many as before. To shun starved nodes also costs their neighbours about 6% more work.
**None of this has been measured on real machines.** On one machine all nodes lose the same time, so none is ever starved.

## What we tried and dropped

| option | result |
|---|---|
| A higher price for an extra leaf, 0.06 over the share of the shards that it holds | 15.8 and 17.3 leaves. But on equal machines the busiest did 1.14 times the mean, where the tests allow 1.12. |
| The same with 0.03 | 16.0 and 18.1 leaves, and 1.13 times the mean with three zones. |
| That, and loads above 1 count as equal too | 17.0 leaves at 5,400, but the busiest node needed 1.10 of its cores. |
| A new cover without the starved nodes | Not built. Whenever a node starved or recovered, nearly every query would change its nodes, which [was unstable](even-covers.md#avoiding-queues-made-the-cluster-unstable). |

## Hedges

One hedge for three searches looked like too many, but it is 1.7% of leaf requests. They [have budgets](hedging-and-failover.md#two-budgets), and the loser of a race is cancelled on its node. We changed nothing.
