# `rebuild_index` deadlocked with the connector

Harm: other
State: fixed
Found by: an independent tester of clients (a model)

**How it showed.** A migration attached a partition and called `rebuild_index` while a writer was open. It failed with 40P01.

**Cause.** The call locked the row of `snapdex.indexes` and then the table. The connector's own build took them in the other order.

**Fix.** Both lock the table first, as `drop_index` does.

**Test.** `managed::migrations::a_rebuild_queues_behind_the_connectors_own`.

**Cost.** A call that asks for another index's name waits for the table's lock before it is refused.
