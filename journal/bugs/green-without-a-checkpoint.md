# Health was green while a store had no tables, so the only other store seemed free to lose its disk

Harm: lost commit
State: fixed
Found by: an independent tester of the core

**How it showed.** One of two stores restarted with a flipped bit in its checkpoint. Health was green while it was still copying the other's. The other then lost its disk, as green allows, and all 400,000 rows were gone.

**Cause.** The store's log was intact, so it voted at once, and health looked only at that. For the same reason it told its peers that it had a checkpoint, on which word they may set a damaged one aside.

**Fix.** A store or a voter of the map that needs a peer's checkpoint reports that it is catching up, and such a store does not claim to have one. Who may vote is unchanged.

**Test.** `health_is_not_green_until_a_store_has_replaced_its_checkpoint` in `tests/suite/damage.rs`. The map's part has no test of its own.

**Cost.** Health is yellow until the copy has been loaded.
