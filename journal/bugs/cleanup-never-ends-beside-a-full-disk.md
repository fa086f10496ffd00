# `snapdex cleanup` never ends beside a full disk

Harm: hang
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** It had not returned after 40 s, though that node was drained and health was green.

**Cause.** A round is done only when every member that answers is.

**Fix.** A replica reports that it is stuck if none of its rewrites can start, or if it cannot reach the horizon without its group. The command names those nodes, and does not wait for them.

**Test.** `releasing_a_pin_frees_a_node_that_has_missed_a_commit` in `tests/suite/small_disks`.

**Cost.** None.
