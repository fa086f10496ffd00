# Dropping an index whose shard was down did not free the others

Harm: hang
State: fixed
Found by: an independent tester of the connector (a model)

Every index was still refused a minute after `drop_index`.

**Cause.** The connector acted on a catalogue only once it had decoded that far, and decoding waited for the shard.

**Fix.** While a generation has a shard that is down, a plain probe decides whether it is still wanted. After a request for a rebuild it gets 20 s to return.

**Test.** `managed::outages::an_index_whose_shard_is_down_can_be_dropped_or_rebuilt`.

**Cost.** An outage of over 25 s during a rebuild costs the old generation.
