# After a swap of names, a token searched one table and its SQL read another

Harm: wrong answer
State: fixed

**Found by** an independent tester of clients (a model).

**How it showed.** A REPEATABLE READ report counted 98 rows of `t` in SQL, and 100 at its token, once a migration had swapped `t` for another table.

**Cause.** PostgreSQL resolves names by its latest catalogues, and the token by those of its snapshot.

**Fix.** With the extension, a transaction's token refuses a name that has gone to another table. A pin has no SQL of its own, and keeps the old table.

**Test.** `a_token_refuses_a_name_that_its_sql_takes_for_another_table`.

**Cost.** None.
