# A group of four could not survive one member down and another restarting

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Every cluster of four nodes has a map of four. With one down, a restart of another left the map without a leader until an operator vouched
(`a_map_of_four_cannot_restart_while_one_is_down`, `map_of_four_stops_when_one_is_down_and_one_restarts`). So it was with four stores (`four_stores_cannot_restart_while_one_is_down`),
with a move that had stopped at four voters (`death_during_a_drain_and_then_a_restart`), and with two of five down. Three voters made no promises either if the third's process
was up but had never started its replica (`index_built_beside_a_full_disk_and_then_a_restart`).

**Cause.** Pairing promises existed only for exactly three voters, and went only by the failure detector, which probes processes.

**Fix.** Any bare majority makes them. A promise names the set of partners, and a member rejoins once all of them have reported one. Since it needs all, one partner's release frees it, so three
partners go on with a returning member even if one of them has died. A voter also counts as down after 12 s of silence in that one group.

**Test.** `three_survivors_of_four_or_five_may_restart_in_turn_with_any_disk`, `partners_of_a_member_that_has_died_release_one_another` and
`a_voter_that_is_silent_only_in_this_group_counts_as_down` in the consensus simulation, whose random faults now pair up groups of four and five too. The model has the safeguard `AllPartners`, and
no history breaks a promise in these bounds, each with one lost disk:

| voters | what else | states |
|---|---|---|
| 2 | three terms and a restart | 17,450 |
| 2 | a spare, and two changes | 929,338 |
| 3 | a learner, the third's removal under a promise, and one more change | 5 million, for a promise of either survivor |
| 4 | two promises | 76 and 81 million |
| 5 | two promises, from a fixed opening | 21 million |

**Cost.** Idle followers greet each other every 10 s. The messages about promises have changed, so all members must run the same release.
