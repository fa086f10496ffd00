# Text fields times shards took a node past its memory

Harm: crash
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** 40 text fields in 60 shards took a node with `--memory 256` to 580 MiB (`text_fields_times_shards_pass_the_memory_limit`).

**Cause.** Each replica kept an FSST compressor of 160 KiB for each field. With those gone the node still took 293 MiB, since each replica also had its own least size of tails and its own queue of entries. With those bounded it took 276, since seals outran merges, and each of 1,700 segments took 50 KiB.

**Fix.** A replica keeps only a table's 2 KiB of symbols, and makes the compressor while it writes the field. Tails and queues have [shares for the whole node](../replicas-share-memory.md), and so do segments. While theirs is full, small merges take turns with seals.

**Test.** `a_writer_keeps_only_a_few_kib_of_a_field_between_segments` in `engine/segment`, and `node_budget::small_segments`.

**Cost.** Filling a table of 128 KiB for each text field of each segment that is written. That load takes about twice as long on so small a node, since it waits for its merges.
