# A node took its disk to have failed when its log had no descriptor

Harm: crash
State: fixed
Found by: the developer of an earlier fix (a model)

**How it showed.** With no descriptor free when the Raft log began a new file, the node reported a failed disk.

**Cause.** The log's library opens its own files, and took no part in [the wait for a descriptor](segments-used-up-the-open-files.md).

**Fix.** It opens them through our wrapper, which now waits for up to 30 s. The library then opens the folder by itself, so the wrapper also waits until that is possible. Another thread can still take that descriptor in between.

**Test.** `the_log_waits_for_a_descriptor_when_it_begins_a_file` in `tests/suite/node_budget`.

**Cost.** One more `open` for each file of the log.
