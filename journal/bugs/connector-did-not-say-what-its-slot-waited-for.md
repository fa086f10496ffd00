# The status did not say that a new slot waited for a transaction

Harm: hang
State: fixed
Found by: an independent tester of the connector (a model)

After the loss of the slot, a prepared transaction in another database kept every index down. The status said only that the database had no leader.

**Cause.** PostgreSQL creates a slot only once all the server's writers have ended, and the connector only logged that.

**Fix.** Health and the status say so, and where to find the transaction. The wait itself is PostgreSQL's.

**Test.** `managed::unreported_changes::the_status_says_what_a_new_slot_waits_for`.

**Cost.** None.
