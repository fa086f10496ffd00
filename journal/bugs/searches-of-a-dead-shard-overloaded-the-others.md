# Searches that waited for a dead shard overloaded the healthy ones

Harm: broken promise
State: fixed

**How it showed.** With all three nodes of one shard killed, 100 searches per second took the three other nodes from 0.4 to 2.8 cores. Of 150 searches that needed only healthy shards, 70 got 429.

**Cause.** When a shard had no replica left, the root began the whole search again every 20 ms, on all shards, until its timeout.

**Fix.** While all of a shard's nodes are down, a search only pings them, ten times per second, and has no place in the window of admitted searches. In one run of the same load, with a debug build like the first, the nodes used 0.5 cores and answered all 150.
A replica that is up but cannot prove that it is caught up still makes the search begin again, about four times per second.

**Test.** `a_routed_search_is_exact_and_does_not_need_the_other_shards`.

**Cost.** A waiting search may go on up to 100 ms after a node is back.
