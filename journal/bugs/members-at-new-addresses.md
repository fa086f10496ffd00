# Members that came back at new addresses were never found, and a reused address kept other nodes from starting

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Two nodes that moved together each reached the stores, but never each other (`nodes_at_new_addresses_never_meet`). The other stores went on
calling a moved store's old address (`a_store_at_a_new_address`). A joined node kept the stores' old addresses (`joined_node_learns_old_addresses_of_the_stores`).
Once a new node had a dead one's address, every other joined node exited at its next start (`reused_address_keeps_a_node_from_starting`).

**Cause.** A node's new address spread only by its own announcements, which went to old addresses, and through the map, which needed the majority that the move had broken.
Stores announced nothing. A joining node believed whichever member answered first, and checked the roster as if it were a configuration.

**Fix.** Stores announce their own addresses, and pass on those of nodes that the roster lists elsewhere. A node whose seeds have all changed asks only the seeds.
A discovered roster is not checked for repeated addresses, since the handshake names the callee.

**Test.** The four tests in `addresses`.

**Cost.** Each store sends every member a small message about twice a second, as the nodes already did. A store that changes its address and loses its folder at the
same time cannot know that it has moved, so the others must be given its address.
