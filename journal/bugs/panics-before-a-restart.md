# Two threads panicked in processes that then restarted themselves

Harm: crash
State: open

**How it showed.** Each was seen once, in recorded histories. After a `.rewrite` file of a running node was deleted, the thread that shrinks the Raft log panicked inside the log's library, and the node restarted a second later. A store that was restarting to set aside a folder of another history panicked with "Cannot drop a runtime in a context where blocking is not allowed", and was back in 0.2 s. No commit or answer was affected.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** None. The first did not recur when its seed was played again.

**Cost.** None.
