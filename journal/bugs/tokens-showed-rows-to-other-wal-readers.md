# A token showed uncommitted rows to other readers of the WAL

Harm: leak
State: fixed
Found by: an independent tester of the known issues (a model)

A consumer of another publication read a rolled-back row in a token's message. During a rebuild it got the unmapped columns too.

**Cause.** Every slot gets every logical message, and ours were in clear text.

**Fix.** The whole message is encrypted. Its key is in a materialized view, which no publication can have. A token has only the accepted definition's columns once there is one.

The first cipher was SHA-256 in a counter mode of our own, with no tag. It is now the symmetric half of ECIES: the key derivation function of ANSI X9.63, XOR and HMAC. The connector takes the first from `ansi-x963-kdf` and the last from `ring`, so every token checks the SQL against libraries. The database's side has to be SQL:

| option | why not |
|---|---|
| `pgcrypto` | A database can have it only once. If the connector created it, an application's own `CREATE EXTENSION pgcrypto` would fail, or with `IF NOT EXISTS` find its functions in the wrong schema. If the operator had to, the upgrade would stop every installation. |
| A table or `NOTIFY` | Neither reaches another session before the commit. |
| `dblink` | It is optional, and many services let the database open no connection. |
| The token itself | Edits take up to 64 MiB, and tokens go to browsers. |

**Test.** `managed::privileges::other_readers_of_the_wal_get_neither_a_token_nor_its_rows` and `a_tokens_message_that_has_been_altered_is_ignored`.

**Cost.** The server computes a hash for each 32 bytes of a token. On a busy machine, 5 MB of edits took 0.36 s, and 64 MiB took 6.3 s. Whoever can read the server's files or its raw WAL can read the key too.
