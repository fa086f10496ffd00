# One old disk can cost a rebuild if a deposed leader attests

Harm: broken promise
State: open
Found by: the simulation, with seed 100319 at `69cd1d7d`

**How it showed.** One node came back with older disks, among cuts and pauses. A shard then lacked the changes of a commit, its replicas refused to go on, and the index was given up and rebuilt. No answer was wrong, and the table lost nothing.

**Cause.** Probably this, which fits the event log and which the test shows in the consensus crate. The seed does not replay with more logging, so it is not proved.

1. A leader that is cut off logs a change, and cannot commit it. The database sends the change again to the next leader, which commits it with the third member.
2. One of those two falls silent. The other comes back with a disk from just after the election, which has the new term and not the change.
3. The deposed leader [attests](../../crates/cluster/README.md#witnesses) by its own copy of the change. The bound on votes compares only terms and indexes, so the old disk passes it, is elected, and overwrites that copy.

Seed 200181 at `1b18cd80` also cost a rebuild after one old disk, while a second node was cut off and the third was behind. There the shard lacked changes that the link could not send again.
It has not been established whether that has the same cause, or whether the database had not yet relied on those changes, for which the documents allow a rebuild.

**Fix.** None was made. A vote would have to need a log that contains the attested entry, and not one that merely ends later. That changes who may vote, and the model would first need a witness that sends a change twice.
The group would then wait for the silent member, where it now recomputes the index. So one dead node could stop writes until an operator came, to spare a rebuild that needs none. The stores have no witness, so their commits are not at risk.

**Test.** `a_log_of_a_later_term_gets_no_vote_if_it_lacks_the_attested_entry` in the consensus crate, which is expected to fail.

**Cost.** None.
