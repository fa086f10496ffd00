# The only store at a new address, or an emptied store at a new address, is not found

Harm: hang
State: open

**How it showed.** The only store restarted at a new peer address while its nodes ran on, and they never met. One of five stores came back at a new address with an empty folder, and stayed down.
Both work once every member is given the new address, as operations.md says.

**Cause.** An only store that has moved cannot be told from a copy, so it takes a new cluster id, and its nodes go on calling the old address. An emptied store cannot know that it has moved, so it does not say so,
and the others prefer the address that they were configured with, which may be a proxy's.

**Fix.** None yet. For the emptied store: keep an announced address as a second candidate, and try it while the configured one is unreachable. That is safe, since the handshake checks the name and the cluster's id.
For the only store it is not: a node that followed a caller whenever its own database was unreachable would follow a copy during any outage, and the copy's map would delete the original's indexes. That needs an operator's word, such as a flag on the moved store.

**Test.** `an_only_store_at_a_new_address_never_meets_its_nodes` and `an_emptied_store_at_a_new_address_never_rejoins` in `tests/known-issues`, which are expected to fail.

**Cost.** None.
