# A shard of an unfinished rebuild could stop other sessions' commits

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A shard of the new generation lost its majority while the rebuild's transaction was open. Every other commit failed, although the serving index was sound (`an_unfinished_rebuild_stops_commits`).

**Cause.** A commit waits for every generation that captures its table, and only the builder could give a build up.

**Fix.** When a shard keeps a writer waiting for 6 s without progress, or is lost, the link has the database fail that generation's build, unless the builder has begun to commit. The builder can then neither search the generation, nor export a token, nor commit.

**Test.** `a_build_that_blocks_a_writer_fails`, on both databases.

**Cost.** A build beside writers fails after a stall of 6 s, where it could outlast one of 10 s. The first writers wait for those 6 s.
