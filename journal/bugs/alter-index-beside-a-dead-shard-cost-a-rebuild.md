# `alter_index` beside a shard that was down cost a rebuild

Harm: broken promise
State: fixed
Found by: an independent tester (a model)

**How it showed.** An alias was given while a shard was down for 40 s. After 20 s the index was given up.

**Cause.** Any new request was taken for a rebuild that was waiting.

**Fix.** A request of `alter_index` is not.

**Test.** `managed::outages::an_index_whose_shard_is_down_is_not_given_up_for_an_alias`.

**Cost.** None.
