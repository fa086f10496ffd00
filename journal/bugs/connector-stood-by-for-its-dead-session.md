# A restarted connector stood by for its own dead session

Harm: hang
State: fixed
Found by: an independent tester of clients (a model)

**How it showed.** The only connector was restarted while its new slot waited for a writer. It logged that another connector follows the database, and health advised a promotion until that writer ended.

**Cause.** The session that creates the slot holds the connector's lock. A backend that waits does not notice that its socket has been closed.

**Fix.** That session sets `client_connection_check_interval`. A server on Windows lacks this, and there the wait still lasts until the writer ends.

**Test.** `managed::unreported_changes::the_status_says_what_a_new_slot_waits_for`.

**Cost.** None.
