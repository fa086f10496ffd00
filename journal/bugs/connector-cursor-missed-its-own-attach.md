# Under the connector, a cursor's search lacked a partition that its transaction had attached

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

In one fetch, SQL counted the partition's rows and the search did not.

**Cause.** The table's partitions were read at the cursor's snapshot, so the lock on the new one went unnoticed.

**Fix.** A locked partition's root is looked up in the present catalogues too, and the search is refused.

**Test.** `managed::own_edits::a_cursor_cannot_search_a_table_to_which_its_transaction_has_attached_another`.

**Cost.** None.
