# A panic in a background task would have stopped commits under green health

Harm: hang
State: fixed

**How it showed.** By reading. No input that causes such a panic is known.

**Cause.** Nothing waited for the link's tasks, the relay's, a connection's, or the one that fetches a node's snapshots.

**Fix.** They run under `essential`, which ends the process by SIGTERM if its task panics. PostgreSQL then starts the relay again, and any other member is treated as if it had been killed.

**Test.** `a_panic_ends_the_process` tests the mechanism. No test plants a panic in each of those tasks.

**Cost.** None.
