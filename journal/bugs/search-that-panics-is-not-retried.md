# A search that panicked on one replica was not tried on another

Harm: broken promise
State: fixed

**How it showed.** With one wrong page in one replica's segment, nearly half of the searches got 503, although two sound replicas could have answered.

**Cause.** A panic was taken to be the search's own failure, which every replica would repeat.

**Fix.** A leaf reports a panic as the failure of its replica. The search fails only when every replica of a shard has failed.

**Test.** `wrong_bytes::a_search_that_panics_on_one_replica_is_answered_by_another`.

**Cost.** A search that panics everywhere runs once on each replica.
