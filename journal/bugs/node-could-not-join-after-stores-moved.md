# A node could not join after half of the stores had moved

Harm: hang
State: fixed

**How it showed.** In a recorded run, two of four stores moved, one after the other. A node that joined later said for good that it "waits for a majority of the stores to say which cluster it is in".

**Cause.** Its seed described the stores at the addresses on the seed's own command line. A store that has moved announces itself only to members, and the node could not become one without reaching most stores.

**Fix.** A member describes each store at the address where it reaches it. A node that has no id yet asks its seeds again every second, in case those stores were down at first.

A founding node has no seeds, and [asks the stores that it reaches](members-do-not-pass-on-the-stores-addresses.md).

**Test.** `addresses::a_node_joins_after_most_stores_have_moved`.

**Cost.** None.
