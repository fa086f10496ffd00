# Messages that were buffered during a commit could crash PostgreSQL, or never arrive

Harm: crash
State: fixed

**How it showed.** In two ways, both new since [a fence's holder stopped waiting for its client](postgres-client-keeps-its-fence.md).

- An ordinary role read nothing while its commit sent just under 1 GiB of debug messages, and then cancelled its own wait for a standby. PostgreSQL stopped with `PANIC: cannot abort transaction, it was already committed`.
- A client sent `COMMIT` and `Flush`, with no `Sync`. The commit failed while the socket was full, and the client waited for the error for ever.

**Cause.** The buffer had no limit but PostgreSQL's own. Passing that is an error, here while the warning about the standby was being sent, after the commit record.
And PostgreSQL counts on an error being sent at once, so it ignores `Flush` from then until `Sync`.

**Fix.** Notices beyond 64 MiB in one commit are left out. A backend that has buffered an error waits until that has been sent, once it has released its fence.
That alone let the commits of one procedure fill the buffer together, and the 27th of them got the same error. So a writer that has ever buffered a message empties its buffer before it begins to commit.

**Test.** `postgres::client_output`.

**Cost.** A client is not sent those notices. The server's log is not affected. A failed commit can wait for its client while it holds its locks, as it does without Snapdex, and so can the next commit of a client that has not read its notices.
