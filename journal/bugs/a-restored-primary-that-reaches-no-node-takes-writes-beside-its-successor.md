# A primary that is restored from its backup, and reaches no node, takes indexed writes beside its successor

Harm: lost commit
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: 57014, as on the deposed primary itself. Got: both servers acknowledge writes, and no search shows those of the restored one.

**Cause,** as read from the code or the manual. Such a server has no epoch to confirm. It does not wait for a silent map, since a restore after the loss of a whole site looks the same.

**Test.** [`a_restored_primary_that_reaches_no_node_takes_writes_beside_its_successor`](../../tests/known-issues/standbys/a_restored_primary_that_reaches_no_node_takes_writes_beside_its_successor.py) has the steps, and is expected to fail.
