# A store that moves back waits for another, which cannot catch up without it

Harm: hang
State: fixed
Found by: an independent tester of the fix for [a store that moved back and stopped itself](store-that-moved-back-stopped-itself.md)

**How it showed.** One of three stores was stopped, and started with its current folder at an address that it had once left. In between, another came back with an empty folder, or moved to a new address with its own.
All three ran and two or three had intact logs, but nothing committed and searches were refused. No answer was wrong and nothing was lost.
The status misleads here: it calls the first store down, and suggests `snapdex vouch`. Only that store's log has the reason, "this store has once left this address".

This came with the [record of the stores' moves](backups-at-old-addresses-took-the-nodes.md). At `f207b460`, which has no such record, the cluster became green by itself.

**Cause.** Nothing passes to or from a store at an address that it has left until both of the others are its witnesses (`offer` and `go_on_arriving` in `protocol/identity/moves.rs`).
A store that is empty or has moved is a witness only once it has caught up. It cannot catch up until the first has said what it holds.

**Remedy.** Start the store that moves back at the address that it last had, or at a new one. Move it back once health is green.
With either address, and in both cases above, commits went on within a second, every row was there, the later move back worked and `snapdex verify` passed.

Do not vouch. It does not end the wait, and a store then reports that commits may have been lost and suggests `snapdex accept-loss`. Do not run that either: the remedy still worked after `vouch`.

**A fix that has not been tried.** Let a store that returns count a peer which has not caught up, if it also has one real witness and its name is silent at its last address.
But a store cannot tell whether its own folder is current, and a backup that has met nobody who knows of the moves passes for a witness. With that rule, an empty process would complete their majority.
Counting processes without data is how [newcomers once unseated the live stores](newcomers-unseated-the-live-stores.md), which gave wrong answers. So the rule needs a model and fault runs of its own, and the wait was kept.

**Test.** `a_store_moves_back_while_another_loses_its_disk.py` and `a_store_moves_back_while_another_moves.py` in `tests/known-issues/recovery`, which are expected to fail. The first passes if the store goes to a new address instead.

**Later.** The code above is gone, and so are the scripts: the map now [records which stores it follows](../stand-in-and-the-epoch.md). The tests are in `tests/suite/addresses/stores.rs`.
