# `snapdex drain` never ended beside a full disk

Harm: hang
State: fixed
Found by: an independent tester of the core (a model), as a lead

**How it showed.** A sound node was drained while another node of one of its shards had a full disk. The move never ended.

**Cause.** A group gives up no sound voter while one that stays is behind. A node that is silent, or whose disk has failed, is replaced after `--replace-after`, and the drain then ends. One whose disk was only full counted as up, and was never replaced.

**Fix.** A low node none of whose replicas votes is replaced after that time too, unless half of the nodes are so.

`cleanup` and `drain` were also suspected of waiting for good beside a failed node. With one of five nodes paused, and again with one killed, `cleanup` named that node and ended within 7 s.
With `--replace-after 30s`, the drain of another node ended after 41 s and 28 s.

**Test.** `nodes::room::a_drain_ends_beside_a_node_whose_disk_stays_full`.

**Cost.** Its replicas are copied to other nodes, if they have room.
