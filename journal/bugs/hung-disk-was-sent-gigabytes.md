# A node whose disk hung was sent the same entries without end

Harm: other
State: fixed
Found by: a developer, who ran `node_budget::lagging` on two busy cores (a model)

**How it showed.** The node received 8 to 10 GB while 300 MB were written. It grew by 34 to 64 MiB, more in slower runs, and the test allows 70.

**Cause.** Raft probes a follower after each heartbeat, with a full message of 1 MiB. The follower had no room, and dropped them. That is up to 400 MB a second for 60 shards.

**Fix.** A follower that reports writes of a second or more is probed with one entry.

**Test.** `a_follower_whose_disk_hangs_is_offered_one_entry_at_a_time` in `cluster/consensus`.

**Cost.** Such a follower takes one more round trip to begin catching up.

**A wrong guess.** At first every follower was probed so. The simulation then stuck (`one_member_survives_moves`, seed 24): a member that is being promoted is not counted until it has its promotion, so it was sent the same entry for ever. The same happened with full messages, which was [a bug of its own](new-voter-never-got-its-promotion.md), now fixed.
With that version, seed 254 of `three_members_survive_restores` also failed, with "a state has too much". We did not find out whether the checker or the group was wrong. The fix above passed seeds 0 to 2,499.
