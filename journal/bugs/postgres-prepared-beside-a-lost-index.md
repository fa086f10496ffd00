# A prepared transaction and a lost index waited for each other

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** After a restart of PostgreSQL and the loss of the nodes' disks, `COMMIT PREPARED` failed at each try, while `rebuild_index` and `drop_index` waited for its lock (`prepared_transaction_blocks_rebuild`).

**Cause.** The transaction had to send its changes again to a generation that no longer existed, and only a rebuild could retire that.

**Fix.** [A lost index becomes stale](lost-index-is-never-rebuilt.md) without any lock, and changes are not sent again to a stale one.

**Test.** The scenario `postgres/two_phase/beside_a_lost_index`.

**Cost.** None.
