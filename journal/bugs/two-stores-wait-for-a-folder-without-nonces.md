# Two stores waited for an operator when one came back with a backup from before the upgrade

Harm: hang
State: fixed
Found by: an independent tester of the fixes to the stores' histories

**How it showed.** Health was green with two stores. One came back with its backup from before the upgrade, and the database stayed down, with rival histories.

**Cause.** Since [an earlier fix](log-without-nonces-passed-for-a-prefix.md), a log without nonces counts as another history. It gave way only to a majority, which one store of two is not.

**Fix.** It gives way to its only peer, if that one is sound and has recovered since it last started. Two voters decide nothing without each other, so such a peer has every commit.

**Still open.** If the peer has restarted too, both wait. Move the older folder away, and start that store with an empty one.
Giving way to any peer that has nonces would lose commits. Let an upgrade be undone by a restore, and let one store come to the next upgrade with its folder from the first. The log without nonces is then the only one with the latest commits, and nothing in either folder tells the two cases apart.

**Test.** `a_disk_from_before_there_were_nonces_gives_way_to_an_only_peer_that_has_run_on` and `a_disk_without_nonces_does_not_give_way_to_an_only_peer_that_has_just_started` in `consensus`. The model has no log without nonces, so its `a_restore_of_two`, in which the two logs conflict, is only an analogy.
`two_stores_go_on_when_both_restart_and_one_has_a_disk_without_nonces` in `consensus` is expected to fail.

**Cost.** None.

**Later.** That rule and its tests are gone. Such a log is now [migrated](../migrating-format-6.md) when it is opened, and is then compared like any other.
