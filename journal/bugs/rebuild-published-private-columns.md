# A rebuild with only settings published every column

Harm: leak
State: fixed
Found by: an independent review (a model)

**How it showed.** After `rebuild_index('t', '{"settings": {"number_of_shards": 6}}')`, the search key could read `password_hash`, which the mapping had left out. The analysers and aliases were gone too, and a body with only `mappings` went back to one shard.

**Cause.** The body was read as one of `create_index`, where a missing mapping is inferred from all the columns.

**Fix.** [The body is merged](../partial-bodies.md) into the one that the index has.

**Test.** `rebuild_bodies`, `merging` in the parser's tests, and `managed::restores::a_dump_whose_last_body_kept_the_fields_brings_back_no_earlier_ones`.

**Cost.** A script that relied on a default must now say so, with `null`, `"aliases": {}` or `"dynamic": true`.
