# An operator's word outlived the map's refusal

Harm: loss
State: fixed
Found by: an independent tester of the fixes to failovers (a model)

**How it showed.** After `start_over` with `snapdex.only_primary`, the server crashed and its standby took over. When it came back, both acknowledged commits, with no link cut (`a_waiver_outlives_the_maps_refusal`).

**Cause.** The waiver ended only when its server got the epoch.

**Fix.** It does not count while the map says that the server is not enrolled. Only a `start_over` after that refusal lets the server run apart from the cluster.

**Test.** `postgres::one_primary::an_operators_word_does_not_outlast_the_maps_refusal`.

**Cost.** None.
