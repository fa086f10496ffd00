# Two intact stores of three wait for the third, or for an operator

Harm: hang
State: open
Found by: the independent reviews of `160fd60`

**How it showed.** Everything stops and one store never returns (`power_cut_and_one_store_never_returns`). Or one store is paused for 15 s, a second dies, and the first resumes
(`long_pause_and_then_a_crash`). The database takes no session until `snapdex vouch`.

**Cause.** Three parties cannot do better. Let the stores be A, B and C.

*The power cut.* In one run, all three stop at time t, and A and B come back intact. In another, A is cut off at t, B's file system is snapshotted, B and C acknowledge a commit, A stops before any of its timers fires, and then
all stop and B is rolled back in place. A and B start with the same bytes in both runs, and hear nothing from C. If they go on in the first, they lose an acknowledged commit in the second, with only one
old disk. The second run is ruled out only if no commit may omit A before A has recorded that, which a cut-off A cannot do, or if a fourth party has. So the argument holds. The birth time of
`log/birthmark` does not help, since it tells a copy from its original but not a rollback in place.

*The pause.* A and B have promised each other. If A may then go on with C while B is silent, then B may not answer for a restarted A while C is silent: B sees the same whether A was rebooting, or was committing with C and then rolled back.
So either a store may restart while another is silent, or a silent store may return after another has died, and not both. The first is kept, because a machine that has lost its power is silent, and rolling restarts are common.

*Five stores.* Since they [make promises too](four-voters-made-no-promises.md), they have the second wait: three are cut off from two, and the cut then moves so that only one of the three
is in the majority. Before, five stores went on here, but could not survive two down and one restart. Both cannot be had. Let A, B and C be partners, and D and E silent.
In one run C is rebooting, and comes back intact. In another C commits with D and E, is rolled back, and meets A and B again. A, B and the new boot of C see the same in both. So either C must not go on with D and E,
or A and B must not answer for it. A promise that expires would allow both for a short restart, but a commit would then be lost whenever the holders' machines were frozen for longer than that.

*Partners that stop together.* Let C have been down for long enough that A and B have promised each other, and let those two then lose power. They wait too, because promises are kept in memory. We put this rule in the model:
a holder saves a promise, and saves its release before it says so. A saved promise may be stale, so the holder deletes it when it recovers, and then shows it only to the boot of the giver that is running.
With one disk rolled back, even to a promise that it had released, the model finds no loss in a group of three, nor in the few histories that we tried with four, with five and during a replacement. Two make no promises.
**But it loses a commit once an operator has vouched**, however truly:

1. A and B have promised each other. B's file system is snapshotted, and A dies.
2. C returns, and an operator vouches for B and C, as they must for the database to go on. B and C acknowledge a commit.
3. C is cut off or stops, B is rolled back in place, and A is repaired and started.

A and B now have the same bytes as after the power cut, and hear nothing from C. So no rule lets them go on there and wait here, where one disk is old and only C has the commit. Today they wait for C, and nothing is lost.
The rule would be safe only if `vouch` could not free B from a dead partner, so that the database stayed down for good, or if A's folder had to be destroyed first, which nothing can check.

It would also make [two stores that are rolled back by snapshots](stores-rolled-back-by-snapshots.md) worse. If both snapshots had promises, they would go on without a silent third store that has every commit, where today they wait for it.
So it has not been built.

**Fix.** None. These witnesses were considered.

- *The nodes' place in the feed*, as the database is the shards' witness. The feed reaches them only after a commit is acknowledged, so the last commits could be lost, and they cannot be recomputed.
- *A counter outside the disk*, under `/run`. It would pass a test that only kills processes, but no power cut. It is also wrong for a store that has run on another machine meanwhile.
- *Refused connections*, as proof that a promise's holder has died. A firewall refuses them too.
- *The map*, which is what to try next. A leader would record "A is out" in the map before it acknowledged any commit that A lacks, and "A is in" once A had caught up. Two stores could then go on if the map says that neither was out.
  The same record would replace the promises. But commits would wait for the slowest store until the map had been changed, and for ever while it had no leader. The map would also have to be as durable as the stores,
  and it cannot be, since it may be emptied and now has the stores as its own witness. It needs a small durable register of its own on the nodes.

**Test.** `cleanup::operators` shows the wait, and that `vouch` ends it. Both scripts are in `tests/known-issues/recovery`, and are expected to fail, as is `three_of_five_that_never_stopped_go_on_when_a_partition_moves` in the consensus simulation.
`a_member_that_goes_on_without_its_partners_and_is_rolled_back_loses_a_commit` plays the second run for five.
The model's `saved_promises_lose_a_commit_once_an_operator_has_vouched` refutes saved promises, and `partners_that_start_together_cannot_tell_that_one_went_on_and_was_rolled_back` plays that history on the real code.

**Cost.** None.
