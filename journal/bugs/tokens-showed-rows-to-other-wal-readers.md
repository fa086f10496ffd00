# A token showed uncommitted rows to other readers of the WAL

Harm: leak
State: fixed
Found by: an independent tester of the known issues (a model)

A consumer of another publication read a rolled-back row in a token's message. During a rebuild it got the unmapped columns too.

**Cause.** Every slot gets every logical message, and ours were in clear text.

**Fix.** The whole message is encrypted. A stock server has no cipher, so it is SHA-256 in counter mode, with a key in a materialized view, which no publication can have. A token has only the accepted definition's columns once there is one. Requiring `pgcrypto` would have stopped existing installations.

**Test.** `managed::privileges::other_readers_of_the_wal_get_neither_a_token_nor_its_rows`.

**Cost.** The server computes a hash for each 32 bytes of a token. On a busy machine, 5 MB of edits took 0.36 s, and 64 MiB took 6.3 s. Whoever can read the server's files or its raw WAL can read the key too.
