# A build of hundreds of shards took a small node past its memory

Harm: crash
State: fixed
Found by: a trial of the fixes for memory, by their author (a model)

**How it showed.** A node with `--memory 256` built 500,000 rows in 500 shards, and took 382 to 422 MiB.

**Cause.** Each replica that waited for the disk got a thread, up to 512, and each thread kept its own cache of free blocks. Leaders also held the link's window for every shard.

**Fix.** Replicas get one such thread for each 8 MiB of `--memory`. One writer or build has at most 1/16 of it on the way.

**Test.** `node_budget::threads`.

**Cost.** On a small node, replicas wait for each other once that many are waiting for the disk or applying large commits.
