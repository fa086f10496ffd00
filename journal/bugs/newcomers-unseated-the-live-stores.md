# Empty stores and stale copies unseated the live stores

Harm: wrong answer
State: fixed
Found by: an independent tester of the fix for [backups at old addresses](backups-at-old-addresses-took-the-nodes.md), which caused it

**How it showed.** Three stores moved one at a time. The old machines later started their stores again, in folders that were now empty. All three live stores ended, saying that their folders may be out of date, and the empty ones never had a leader.
With stale copies in place of the empty folders, the copies took over: the nodes counted 0 of 3 confirmed rows, and health was green.

**Cause.** A store that started in an empty folder, or in one last used elsewhere, recorded a move as soon as it had heard from a majority. It did not ask whether the store still ran where it had been.
It then counted towards the majority of the next newcomer at once, although it had no data.

**Fix.** A newcomer first calls every address that it would record as left (`protocol/identity/moves.rs`). If a store with its name and its id answers there and has data, the newcomer ends and writes `superseded`.
It records a move only just after all those addresses were silent, and only once it has caught up. A store that started empty counts for another's majority only once it has caught up, too.
A store that returns to an address which it has left cannot catch up before the move is recorded. So it must bring its folder, and an empty one waits for an operator.

A store that is down, paused or cut off can still be replaced at another address, since that is what a move is. Its folder stays intact.

**Test.** `empty_stores_at_the_old_addresses_do_not_unseat_the_live_ones` and `a_copy_of_a_store_at_a_new_address_does_not_unseat_its_original` in `tests/suite/addresses.rs`, and the unit tests of `identity/moves.rs`.

**Cost.** A move is recorded later: after the store has caught up, and some seconds later still if the old machine is silent. Until then the store calls its old addresses twice a second.
An emptied store needs an operator's step to return to an address that it has left. No format changes.
