# A lost index stopped the commits to its table until an operator rebuilt it

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** After the loss of a shard's only copy (`a_lost_shard_is_not_rebuilt`), of two of its three nodes (`lost_shard_is_never_rebuilt`) or of every node's folder (`lost_index_is_never_rebuilt`), every commit that touched the index failed. On PostgreSQL, `COMMIT PREPARED` and the rebuild could wait for each other (`prepared_transaction_blocks_rebuild`).

**Cause.** Promise 2 forbids a commit that the shards lack, and nothing but an operator's rebuild or drop took the old generation away.

**Fix.** The link decides from the nodes' reports which generations are lost (`link/loss_detection.rs`). The database durably marks the index as stale, and only then drops the generation, which releases the waiting commits and the feed. The link then has the database rebuild it, with back-off (`link/rebuild_schedule.rs`). The stand-in's mark is an operation in its log that takes no lock, so an open transaction cannot delay it. PostgreSQL's is a WAL record, and a background worker rebuilds. A server that may be a copy has no link, and so builds nothing.

**Test.** `a_lost_index_is_marked_as_stale_and_rebuilt` on both databases, `a_shard_without_a_majority_is_waited_for_until_its_nodes_are_given_up`, `a_table_with_a_repeated_key_can_be_written_while_its_index_is_stale`, and the unit tests of both modules. The promise checker and the simulation now fail if an index is given up after a fault that should have lost nothing, since the rebuild would hide that.

**Cost.** A shard's last replica stops answering, and is deleted, once its majority has been given up. A commit to a lost shard waits a second or two for the mark, where it failed at once. The stores' log, the WAL, the relay's checkpoint and the reports each have something new.
