# A client that read nothing could keep a new relay from starting

Harm: hang
State: fixed

**How it showed.** A role that may write an indexed table set `client_min_messages = debug2`, made temporary tables with `ON COMMIT DROP`, sent `COMMIT`, and stopped reading. Once the relay had stopped, no indexed table could be written or searched for as long as that client liked.

**Cause.** PostgreSQL drops those tables after the extension's last hook, and so sent its messages while the backend held its fence. It blocked on the full socket. A [new relay](postgres-relay-start-waits.md) cancels only a holder that waits for a lock, and a cancellation does not end this wait.

**Fix.** While a backend holds a fence, what the socket has no room for stays in its buffer. Terminating the holder was rejected, because PostgreSQL ignores that while it sends an error.

**Test.** `postgres::relay_start::it_does_not_wait_for_a_client_that_has_stopped_reading`.

**Cost.** The backend's buffer grows to hold the messages of one commit. That needed [a limit and a flush](postgres-buffered-client-output.md).
