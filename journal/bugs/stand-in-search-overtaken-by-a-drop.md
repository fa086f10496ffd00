# A search that a drop overtook missed its transaction's own changes

Harm: wrong answer
State: fixed
Found by: two independent testers, of the core and of the clients

**How it showed.** On the stand-in, with no fault. A transaction wrote many rows, another session indexed the table, and the transaction searched it. The other session dropped the index 50 ms later.
In 8 attempts of 10, the search showed a row that its transaction had deleted, and lacked two that it had inserted. A rebuild in place of the drop did the same.

**Cause.** A search first sends the transaction's earlier changes to every generation that captures. The drop ended the capture, so the sending stopped early without an error.
The snapshot then had no high-water mark for the shards that had been sent nothing, and the nodes, which hear of a drop later, answered without those changes.

**Fix.** Once it has sent its changes, a search checks that its generation still captures. If not, it goes on as if the nodes had refused it: it tries the generation that has taken over, or fails with 42P01.
A token names its indexes only when it is used, and PostgreSQL's relay chooses the generation after it has sent the changes, so neither had this race.

**Test.** `a_search_that_a_drop_overtakes_has_its_own_changes_or_fails` in `crates/stand-in/store/tests/stores/indexes.rs`.

**Cost.** A search from SQL takes one more read lock.
