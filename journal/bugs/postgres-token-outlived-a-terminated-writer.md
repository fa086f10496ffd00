# The token of a terminated writer went on showing its aborted rows

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients and the extension

**How it showed.** A transaction wrote one table, took a token, and then hung in a large insert into another, of which a shard was down. After `pg_terminate_backend`, searches through the token returned the aborted row for up to 10 s.

**Cause.** A backend that is terminated while it sends does not close its tokens, and leaves that to the end of its connection. The relay was waiting for room in the shard's queue, and did not read that end.

**Fix.** Whenever a transaction's token is used, the relay looks in PostgreSQL's process array whether the backend is still in that transaction (`HeldSnapshots::find`). So no message has to arrive first.

**Test.** `postgres::tokens::the_token_of_a_terminated_writer_is_refused_while_its_changes_wait`.

**Cost.** One pass over the process array, under a shared lock, for each use of such a token. It was not measured.
