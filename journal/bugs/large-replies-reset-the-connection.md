# Large replies reset the connection between members, and were retried until the timeout

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Of 16 pages of 80 MB through a node that lacked the shard, half failed after 30 s, saying that the replica was behind (`large_responses_reset_each_other`).

**Cause.** A server closed the connection when 64 MiB of replies were unsent, although the peer was reading. All its searches then ran again, with the same result.

**Fix.** A reply waits its turn, and on a node is charged to `--request-memory` meanwhile. If that has no room, that one search gets a 429. The connection is closed only if the peer reads nothing for 10 s.

**Test.** `large_replies_wait_their_turn` and `a_reply_that_has_no_memory_to_wait_in_fails_only_its_own_call`.

**Cost.** A small reply still waits behind the large ones on its connection.
