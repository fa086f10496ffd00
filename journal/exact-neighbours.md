# Nearest neighbours without a graph

An HNSW graph holds dead and uncommitted rows, and its paths run through them. Its answers would depend on those rows, on merges and on sharding. So `knn` scans.

It is [an expansion](typos.md): each of the index's nearest `k` is among its own leaf's nearest `k`, so one round finds them. The query is then rewritten to their
keys, and combines with text, facets and sorts as any other does.

A scan is bound by memory. Each vector is therefore stored again with a byte for each component, and with the length of its rounding error. That bounds its distance, and the
exact vector is read only if the bound is within the `k`-th best so far. Rescoring a fixed multiple of `k`, as is usual, would have been simpler, but can lose a neighbour.

Distances are doubles, added in 16 lanes in a fixed order and without fused operations, so that the width of a processor's vectors changes no bit.

`bench/run varied --seed 7 --kinds vector/` has 200,000 synthetic vectors of 384 components. On an overloaded machine, the nearest ten took 6.6 ms of CPU, or 33 ns a vector,
and 0.7 ms with a filter on an author. The cost is linear, so 10 M vectors would take a third of a second of CPU without a filter.
