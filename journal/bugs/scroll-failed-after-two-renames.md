# A scroll failed after its table had been renamed twice

Harm: broken promise
State: fixed

**Found by** an independent tester of clients (a model).

**How it showed.** After `live` had become `backup` and `live` again, a scroll got 503 for good, and a pin's hits said `backup`.

**Cause.** The snapshot listed every name that the index had had since, and hits took the first.

**Fix.** A snapshot lists only the [names as they were](../names-at-a-snapshot.md).

**Test.** `hits_keep_their_indexs_name_through_renames`.

**Cost.** None.
