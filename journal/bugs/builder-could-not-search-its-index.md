# A REPEATABLE READ transaction could not search its own new index

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** If somebody wrote the table between the transaction's snapshot and its `create_index`, its search got 42P01, which no client retries (`repeatable_read_cannot_search_its_own_index`).
A first fix made that 40001. Its token still got 404.

**Cause.** A build scans the rows that are there now, since it must serve later snapshots. It could not show the rows of an earlier one.

**Fix.** On both databases the builder [rewinds the backfill](../../docs/visibility.md#a-builder-with-an-older-snapshot). It sends the difference between the two snapshots as changes of its own,
which its searches see and its commit lists as rolled back. Every other reader depends only on the rule for savepoints.
A backfill with the versions of both snapshots would have needed a new kind of change, and history from before a replica's first position.

Two refusals were left at first. A builder that changed a row of its own, whose key it also saw in a rewound version, was refused because the side record could mean either. It never means the rewound one,
which another transaction has ended. So a snapshot now names the commands that rewind, and the replica leaves their versions out when it matches side records.
And a difference of more than 100,000 versions got 40001. The only limit now is memory: a rewind may take half of what is free of `--change-memory`.

Beyond that the builder's search gets 53000, as a transaction with so many changes of its own would, and an old row that the index cannot hold gets 22023. The build itself succeeds in both cases.
Doing without that memory would take a second, private generation with a backfill at the builder's snapshot. That doubles the cost of a build for searches that most builders never make.

**Test.** The scenario `indexes/built_after_a_concurrent_write` and the tests in `rewinds`, on both databases, and the replica's script `own_side_record_never_ends_a_rewound_version`.

**Cost.** A REPEATABLE READ build of a table that has been written since its snapshot reads the table twice more, or four times on the stand-in. The replicas hold the difference until it ends, and other
transactions have that much less of `--change-memory`. A writer's snapshot has one more field in the protocol.
