# A token outlived a rollback to an earlier savepoint

Harm: other
State: fixed
Found by: an independent tester of the connector (a model)

A token that was taken within a savepoint still showed edits that had been rolled back.

**Cause.** It shared an earlier token's lock, because the rows looked the same.

**Fix.** A token for HTTP shares a lock only if no row has been changed since. Tokens with no edit between them still share one, or a loop of searches would fill the lock table.

**Test.** `managed::own_edits::a_token_ends_with_its_savepoint_although_an_earlier_one_had_the_same_rows`.

**Cost.** None.
