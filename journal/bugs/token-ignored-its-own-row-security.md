# A token ignored the row-level security that its transaction had turned on

Harm: security
State: fixed

**Found by** an independent tester of clients (a model).

**How it showed.** The search key read, at its token, a transaction that had enabled row-level security and then inserted rows.

**Cause.** A token carried the flag only for the indexes that its transaction had built.

**Fix.** It has an entry for each index that the transaction has built or altered. One that cannot answer is listed too, so no pattern passes over it.

**Test.** `a_key_reads_only_what_it_could_at_the_snapshot`.

**Cost.** After DDL, taking a token reads `snapdex.indexes` once more.
