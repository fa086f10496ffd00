# A member that is out of date does not find stores that have moved

Harm: hang
State: open

**How it showed.** Two of three stores moved, one after the other, and each was given only its own new address. The second stayed a non-voter, and health stayed yellow. Likewise, a founding node that was emptied after two such moves never rejoined.

**Cause.** A store that has moved announces itself at the addresses that it knows, and only to members. Two moved stores call each other's old addresses, and an emptied node is no member until it has reached most stores.

**Fix.** None yet. Correcting the addresses on that member's command line ends it. What to try: a member that cannot reach a store asks the others where they reach it, as a [joining node](node-could-not-join-after-stores-moved.md) asks its seeds.

**Test.** `two_stores_that_have_each_moved_never_meet` and `an_emptied_founding_node_misses_stores_that_have_moved` in `tests/known-issues`, which are expected to fail.

**Cost.** None.
