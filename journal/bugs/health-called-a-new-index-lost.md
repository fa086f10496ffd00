# Health called an index lost just after it had been built

Harm: other broken promise
State: fixed
Found by: an independent tester (a model)

**How it showed.** After ten builds of ten, health was red for some tens of milliseconds, and advised a rebuild (`health_calls_an_index_lost_just_after_it_is_built`).

**Cause.** A build returned once its last batch was durable, before any replica had applied it. Replicas that all lack their backfill are what a lost index looks like.

**Fix.** Every build waits until half of each shard's replicas have indexed it (`Index::await_ready`). Only the extension's views did so before. A build still stops waiting for a shard that indexes nothing for 30 s, and health is then red until that shard has caught up.

**Test.** `health_never_calls_an_index_lost_that_has_just_been_built`.

**Cost.** One more round trip for each build.
