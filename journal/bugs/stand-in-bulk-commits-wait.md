# On the stand-in, a large commit delayed other bulk commits

Harm: hang
State: fixed

**How it showed.** While a store wrote an `UPDATE` of three million rows, a commit of 20,000 other rows took 3 to 10 s, on a busy machine. It did not fail, and commits of up to 500 changes went on.

**Cause.** There were two. A commit of over 500 changes reserved a position after those that were already reserved, and the rows of such commits were written in that order.
And while the large transaction then released its millions of locks, a statement seldom got the lock table's latch, which it takes for each row. So one of 1,000 rows took up to 2 s.

**Fix.** A commit of over 20,000 changes leaves spare positions before its gap. A commit of at most a quarter of its size reserves its position among those. That gives no order that a small commit could not already take: every writer keeps its locks
until its commit takes effect, and the log alone determines the positions. The gap itself stays for small commits, so bulk commits cannot force the large one to be written in one step. The two are written side by side, so neither starves.
Before the leader publishes a large commit, it withdraws the spare positions and waits for the rows of those that went ahead. Otherwise the `Publish` would have to write them at once.
The old operation keeps its meaning, so old logs give the positions that they gave.

A large release of locks now pauses for as long as it works, while other transactions take locks. Holding the latch for 8 locks instead of 256 was tried first, and did not help enough.

**Test.** `bulk_commits_go_ahead_of_a_much_larger_one_and_do_not_starve_it` counts steps of writing, and `a_large_release_pauses_only_while_others_take_locks` counts pauses.
`in_any_log_all_stores_have_one_feed_and_each_snapshot_sees_the_commits_before_it` applies random logs, with changes of leader, to stores that write at different speeds and restart from checkpoints.
`bulk_commits_are_whole_beside_much_larger_ones_builds_and_a_change_of_leader` runs three stores and a node. `an_earlier_release_s_log_and_checkpoint_give_the_positions_that_they_gave` covers old folders.

**Cost.** The log has two new operations and a checkpoint a new last field, so an earlier release cannot follow this one's log. A commit of over 20,000 changes logs one more entry, and moves the position
on by nine times its changes instead of once, which `status` shows for a moment as lag. While others write, releasing over 4,096 locks takes up to twice as long.
A commit still waits for earlier ones of less than four times its size. It also waits once the spare positions are used up or withdrawn.
