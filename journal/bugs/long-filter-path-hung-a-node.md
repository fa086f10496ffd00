# A long `filter_path` hung a node

Harm: hang
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A `filter_path` of 4 KB over 10,000 hits took 26 s of CPU, past its timeout and its client's hang-up. One for each core left health unanswered.

**Cause.** It was applied in one step, on the few threads that serve large requests.

**Fix.** It is applied after the handler, and waits after every 256 KiB of work. There it meets the deadline, the memory budget and a hang-up, and other requests get their turn.

**Test.** `many_paths_are_stopped_at_the_deadline` in `node/src/http/filter_path.rs`.

**Cost.** An allocation for each value that is looked into.
