# A node's disk from before a reload spread its log to healthy replicas

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** The cluster was emptied and loaded again, and one node then came back with its earlier disk. A search gave a sum of 12,695 where the table had 60 (`a_disk_from_an_earlier_life_corrupts_its_peers`).

**Cause.** A generation was its incarnation's number and a counter, and both begin again after a reload or a restore. Raft groups and folders were named by it, so the old shards were taken for the new ones.

**Fix.** Each build draws a nonce, which is part of its generation. Groups, folders, manifests, streams, searches and caches all go by it.

**Test.** `a_disk_from_before_the_cluster_was_loaded_again_shares_no_shard_with_it` in `tests/suite/restores.rs`, and `builds_with_the_same_number_share_no_folder_and_no_group`. `tests/suite/upgrade` opens a store's folder of the previous format.

**Cost.** Format and protocol. A mark in the feed is about 9 bytes longer, and takes 48 bytes of memory in place of 24. A node's folder of format 6 is refused until it is emptied, so an upgrade rebuilds every index. A store's folder is used as it is.
