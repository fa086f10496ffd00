# Costly patterns in a key's filter stalled other clients

Harm: hang
State: fixed
Found by: an independent tester of the fix for filters with no condition (a model)

**How it showed.** Eight empty searches with such a key ran far past their timeout, and another client's count waited for them.

**Cause.** Each search checked its key's filter on the thread that serves requests, with no deadline.

**Fix.** That check, and the one when a key is issued, go the way that a body's parsing does. At the first pattern they become a search thread's job.

**Test.** `costly_requests::so_does_compiling_those_in_a_keys_filter`.

**Cost.** A search whose key has a pattern waits for a search thread once more.
