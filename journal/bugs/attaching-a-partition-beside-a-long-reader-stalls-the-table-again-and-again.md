# With the connector, after `ATTACH PARTITION`, an open reader keeps the table's searches down, and its plain queries stall again and again

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: no read waits for over a second, and searches are answered again. Got: the connector asks for ACCESS EXCLUSIVE on the whole table, and every read queues behind that for 2 s, five times in 30 s. The index is stale until the report has ended and the next attempt is due.

**Cause,** as read from the code or the manual. `snapdex.lock_to_prepare` asks for the whole tree exclusively if the new partition has rows, and each attempt queues for 2 s.

**Test.** [`attaching_a_partition_beside_a_long_reader_stalls_the_table_again_and_again`](../../tests/known-issues/connector/attaching_a_partition_beside_a_long_reader_stalls_the_table_again_and_again.py) has the steps, and is expected to fail.
