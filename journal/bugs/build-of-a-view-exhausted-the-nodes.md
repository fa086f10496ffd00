# Building a view whose documents share a large row took the nodes past their memory

Harm: crash
State: fixed
Found by: an independent tester of views (a model)

**How it showed.** 10,000 listings shared a seller of 100 kB. Nodes with `--memory 256` passed 768 MiB (`build_with_a_large_shared_row_exhausts_the_nodes`).

**Cause.** All the roots of one entry of the log were assembled in one step, into one tail.

**Fix.** Such an entry is applied a root at a time, in slices between which tails are sealed. The replica counts the entry as applied only after its last part. A checkpoint in between needs no new field: the stream's serials already skip the part of a replayed entry that it has. Keeping a list of unassembled roots in the checkpoint would have changed its format, and so rebuilt every index.

That alone kept the memory low, but the build then failed: one entry took over 10 s, and the link took the shard for stuck. The link now also counts it as progress when the leader reports having applied more.

**Test.** `postgres::views::memory::a_build_finds_such_a_row`, and `a_batch_is_waited_for_as_long_as_the_leader_applies_more_of_it` in the link. The seeded model of a view's replica takes checkpoints and crashes between slices.

**Cost.** A view's root rows are appended to their tail one at a time. What that costs a build was not measured.
