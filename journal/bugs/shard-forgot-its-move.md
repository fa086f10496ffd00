# A shard whose replicas had all forgotten its move was never given up

Harm: hang
State: fixed

**How it showed.** A shard moved from two nodes to one of them and a third. The first then came back with a folder from before the move, and the third with none. Every member was up, and the table's commits failed for good.

**Cause.** The map still knew the new membership, and a member votes for no log that ends before the membership that it was given. No log reached it, so nobody could lead. The older replica seemed sound, so the link waited.

**Fix.** A member reports when all the others have answered, and no voter's log reaches that membership. The link gives such a shard up after 15 s, and the index is rebuilt. The rules for voting are unchanged.

**Test.** `a_shard_whose_replicas_have_all_forgotten_its_move_is_rebuilt` in `tests/suite/map_histories.rs`.

**Cost.** The index is rebuilt even if the older replica has every commit.
