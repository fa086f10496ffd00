# A flipped bit in a log's header crashed its member at every start

Harm: crash
State: fixed
Found by: the simulation, in seed 5 of `a_restore_loses_only_what_its_backup_lacks`

**How it showed.** After byte 61 of its log was damaged, a node aborted as it started, trying to allocate 2^60 bytes.

**Cause.** That is the alignment in `raft-engine`'s file header, which has no checksum. Where recovery finds no batch, it reads up to the next aligned offset. The test of flipped bits had no zeros after its last batch, so it never came to that.

**Fix.** The engine always writes an alignment of zero, so those bytes are now read as zero.

**Test.** `a_damaged_alignment_in_a_files_header_is_harmless` in `cluster/consensus`.

**Cost.** None.
