# A drain never ends if an index's replicas are raised meanwhile

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the call is refused, or the drain ends, or the drain or the status says why it cannot. Got: the moves that had begun finish, and no other begins. The drain waits for ever, while health is green and the status has no problem.

**Cause,** as read from the code or the manual. Only the start of a drain checks that enough nodes are left.

**Test.** [`a_drain_never_ends_if_replicas_are_raised_meanwhile`](../../tests/known-issues/operations/a_drain_never_ends_if_replicas_are_raised_meanwhile.py) has the steps, and is expected to fail.
