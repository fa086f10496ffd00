# Keys that were chosen to share a bucket stopped their shard's commits

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** One client inserted 400,000 such rows and deleted 60,000 of them. Other clients' commits to the shard then failed (`chosen_keys_stop_commits`).

**Cause.** A segment's table of keys used xxh3 without a seed, which is easy to invert, and each lookup visits its whole bucket.

**Fix.** The hash is SipHash-1-3, with a random seed that each segment stores, and that a merge takes from its first input. A seed alone would not do, since xxh3 does not claim to resist chosen inputs.

**Test.** `keys_that_share_a_bucket_in_one_segment_are_spread_in_the_next`.

**Cost.** Segments have format 11. A key is hashed more slowly, twice for each segment that it is sought in, and up to four times when a segment is written.
