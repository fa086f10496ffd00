# A report kept the connector's index down after an empty partition was attached

Harm: hang
State: fixed
Found by: an independent tester of the clients (a model)

Each attempt at a rebuild stopped the table's readers for 2 s, and failed.

**Cause.** It locked the whole table exclusively, to change the replica identity of one partition.

**Fix.** For an empty partition, only that is locked against readers. One with rows still waits for the report.

**Test.** `managed::unreported_changes::an_empty_partition_joins_the_index_while_a_report_is_open`.

**Cost.** None.
