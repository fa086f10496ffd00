# Two drains were both accepted although they left too few nodes

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** In `two_drains_at_once`, one of the drains never ended.

**Cause.** A drain was checked only against the shards that its node held. A node that held none could be drained while another drain needed it.

**Fix.** The check also counts the shards of nodes that are draining already.

**Test.** `cleanup::operators::a_drain_is_refused_if_an_earlier_drain_needs_that_node`.

**Cost.** None.
