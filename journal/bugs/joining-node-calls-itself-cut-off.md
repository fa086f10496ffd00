# A node that was still joining called itself cut off

Harm: other
State: fixed
Found by: a developer, in a run of the tests (a model)

**How it showed.** On a loaded machine, `every_node_is_replaced_and_no_client_notices` twice got a 503, "this node reaches neither the database nor any other node".

**Cause.** A new node serves HTTP before it has the cluster's id. Until then every peer refuses its calls, and so counts as down. A search that waited 200 ms in that state was refused. This is the likely cause of both failures, whose logs were not kept.

**Fix.** A peer that answers the greeting does not count as unreachable.

**Test.** `a_node_that_is_still_joining_does_not_call_itself_cut_off` in `tests/suite/nodes/reachability.rs`.

**Cost.** A node whose packets are dropped says so a second or two later.
