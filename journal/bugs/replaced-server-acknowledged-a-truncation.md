# A server that `adopt` had replaced acknowledged a `TRUNCATE`

Harm: loss
State: fixed
Found by: an independent tester of the fixes to failovers (a model)

**How it showed.** A server with no standby was cut off and replaced, and then committed a truncation. Searches went on counting the rows (`a_server_that_adopt_replaced_acknowledges_a_truncate`).

**Cause.** So that an index can be dropped in an outage, a server with no rival confirmed no change of an index.

**Fix.** Builds, truncations and commands on partitions are always confirmed.

**Test.** `postgres::one_primary::nor_does_it_acknowledge_a_truncation`.

**Cost.** Such commands need most of the map's voters.
