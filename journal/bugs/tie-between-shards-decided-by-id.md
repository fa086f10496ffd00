# A tie between two histories of a shard was decided by the nodes' ids

Harm: broken promise
State: fixed
Found by: a reader of the code

**How it showed.** Both nodes of a cluster of two restarted, one with a folder from before a restore. If the other had the lower id, it discarded its sound replicas, and the index was rebuilt.

**Cause.** Neither history had a majority, so the members gave way in turn, by id. Only the map's voters asked the database first.

**Fix.** A replica that has failed gives way at once. One that has attested that it holds all that the database relies on goes among the last. No turn passes while the database cannot testify.

**Test.** `shards_that_have_read_an_abandoned_feed_lose_a_tie` and `shards_that_only_lack_the_live_commits_lose_a_tie` in `tests/suite/map_histories.rs`.
`a_tie_between_shards_waits_for_the_store` is there too.

**Cost.** A tie in which every member can attest lasts 5 s longer for each member of the group.
