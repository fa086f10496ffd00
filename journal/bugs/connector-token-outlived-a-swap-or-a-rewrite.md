# Under the connector, a token disagreed with its SQL after a swap of names or a rewrite

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

After two tables had swapped names, a report's SQL read the new one and its token the old. After an `ALTER TABLE` that rewrote the table, SQL counted no rows and the token all.

**Cause.** SQL goes by the latest catalogues. Names were never compared with those, and files only when a token was issued outside READ COMMITTED.

**Fix.** Each search at a transaction's token compares both with the latest catalogue, and is refused if they have changed.

**Test.** `managed::snapshots::a_token_is_refused_once_its_sql_would_read_other_rows`.

**Cost.** None.
