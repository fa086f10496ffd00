# Where searches and commits wait on forty machines

## The question

At 4,500 searches per second, 40 nodes were 44% idle and the median search took 42 ms. A commit took 33 ms, of which a shard's replication was 2.8.
Which waits make up those times, and which rules shorten them? One machine cannot say: its round trips take microseconds, and its packets cost the leading store almost nothing.
The smallest cluster with the target's packets has its 40 nodes and 60 shards, but nodes of 4 cores and few rows.
