# `snapdex status` showed the old addresses of stores that had moved

Harm: broken promise
State: fixed
Found by: a review of the open issues with moved stores

**How it showed.** After stores had moved one at a time, the status listed them as up, at addresses where nothing ran.

**Cause.** A node listed the stores as it had been configured with them, although it called them elsewhere.

**Fix.** It lists the address at which it reaches a store. For one that is down, it lists the address that the store is [recorded](backups-at-old-addresses-took-the-nodes.md) to have moved to.

**Test.** `addresses::the_status_lists_stores_at_the_addresses_that_they_have_moved_to`.

**Cost.** None.
