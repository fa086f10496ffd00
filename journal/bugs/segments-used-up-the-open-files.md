# Segments used up the open files, and every node restarted in a loop

Harm: crash
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** Under a hard limit of 4,096 files, two indexes of 1,024 shards were accepted. After one more insert each node took EMFILE for a failed disk, and restarted every 5 s (`segments_use_up_the_open_files`).

**Cause.** Each segment kept a descriptor, and nothing counted them.

**Fix.** The limit is divided in one place, and segments get an eighth. A segment beyond that opens its file for each read that misses the block cache. One that has been merged away is kept open for the searches that still read it. Whoever opens a segment, another file of a replica or one of the small saved files waits up to 30 s for a descriptor. A quota on replicas would not have done, since nothing bounds a replica's segments.

**Test.** `node_budget::open_files`.

**Cost.** Three more system calls for each miss in such a segment. [The log](log-took-no-descriptor-for-a-failed-disk.md) was fixed later.
