# Nearest neighbours without a graph

An HNSW graph holds dead and uncommitted rows, and its paths run through them. Its answers would depend on those rows, on merges and on sharding. So `knn` scans.

It is [an expansion](typos.md): each of the index's nearest `k` is among its own leaf's nearest `k`, so one round finds them. The query is then rewritten to their
keys, and combines with text, facets and sorts as any other does.

A scan is bound by memory. Each vector is therefore stored again with a byte for each component, and with the length of its rounding error. That bounds its distance, and the
exact vector is read only if the bound is within the `k`-th best so far. Rescoring a fixed multiple of `k`, as is usual, would have been simpler, but can lose a neighbour.

Distances are doubles, added in 16 lanes in a fixed order and without fused operations, so that the width of a processor's vectors changes no bit.

`bench/run varied --seed 7 --kinds vector/` has 200,000 synthetic vectors of 384 components. On an overloaded machine, the nearest ten took 6.6 ms of CPU, or 33 ns a vector,
and 0.7 ms with a filter on an author. The cost is linear, so 10 M vectors would take a third of a second of CPU without a filter.

## Against OpenSearch's plug-in

The k-NN plug-in could not be had for 3.9, which the tests use, so this was run once, against 3.5.0 with the `lucene` engine and with empty classes in place of its gRPC module. It had tables of 150 rows, 3 to 384 dimensions, and `l2`, `cosinesimil` and `innerproduct`.
Of 1,080 searches with `k`, `min_score` or `max_distance`, with filters, boosts, text and facets, 1,013 had the same hits, buckets and scores within 1e-4. The others were all `max_distance` under `innerproduct`.
We had guessed that it bounds the negated product, which is the distance that scores use. The plug-in takes it for the least product, and so now do we. Its native engines were not run.
