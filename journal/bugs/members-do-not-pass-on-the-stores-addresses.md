# A member that is out of date does not find stores that have moved

Harm: hang
State: fixed

**How it showed.** Two of three stores moved, one after the other, and each was given only its own new address. The second stayed a non-voter, and health stayed yellow. Likewise, a founding node that was emptied after two such moves never rejoined.

**Cause.** A store that has moved announces itself at the addresses that it knows, and only to members. Two moved stores call each other's old addresses, and an emptied node is no member until it has reached most stores.

**Fix.** Each member's announcement lists the stores that have moved and that it reaches. Announcements pass only between members with the same cluster id, so a copy's never arrive.
Only addresses that a moved store has announced are passed on. Those that a member was configured with may be its own tunnels.

A node without an id asks the stores that it reaches for that list, [if enough members agree with them](../histories-before-epochs.md#the-clusters-id). It does not ask the nodes alone: after a promotion they still have the old primary's id,
and would lead it back there. So a member with no right address for any other store still has to be given one, as when [the whole database has moved](moved-store-is-not-found.md). So does an emptied node that has one right address and no other member to confirm it.

**Test.** In `tests/suite/addresses.rs`: `two_stores_that_were_each_given_only_their_own_new_address_meet` and `an_emptied_founding_node_finds_stores_that_have_moved`. A unit test in `identity/choice.rs`.
What remains is shown by `an_emptied_node_misses_stores_that_have_all_moved` in `tests/known-issues`, which is expected to fail.

**Cost.** One more field in an announcement and in a cluster's description.

**Later.** The code above is gone, and so are the scripts: the map now [records which stores it follows](../stand-in-and-the-epoch.md). The tests are in `tests/suite/addresses/stores.rs`.
