# A search during a failover was told to rebuild a sound index

Harm: other
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** A fresh search had its snapshot from a primary whose last commit was then lost. It failed with the advice to run `snapdex rebuild`.

**Cause.** The shards rightly refuse such a snapshot, and a refusal was returned without a look at the epoch.

**Fix.** If the epoch has ended, the search starts again.

**Test.** `tests/suite/postgres/searches_during_failover.rs`.

**Cost.** While the map cannot answer, such a refusal comes up to a second later.
