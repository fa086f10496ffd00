# While a long `READ COMMITTED` statement runs, every node grows with each commit, without bound

Harm: crash
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: the node stays within its 256 MiB. Got: it grows by about 200 bytes for each commit and shard.

**Cause,** as read from the code or the manual. Such a snapshot is known only by its lower bound, so every later position is kept, and a replica holds an undo record for each. Old records would have to be packed and put on disk.

**Test.** [`a_long_statement_takes_every_node_past_its_memory`](../../tests/known-issues/nodes/a_long_statement_takes_every_node_past_its_memory.py) has the steps, and is expected to fail.
