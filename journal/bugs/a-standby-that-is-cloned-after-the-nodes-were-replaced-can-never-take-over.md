# A standby that was cloned, rewound or stopped while all the nodes were replaced can never take over, unless it gets a new `snapdex.nodes`

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** The nodes' hosts are replaced one by one, as docs/operations.md says, which tells the operator that no other member needs a new setting. A standby that is cloned or rewound after that never enrols. Once it is promoted, no indexed write or search succeeds, and `snapdex adopt` fails too.

**Cause,** as read from the code or the manual. It knows only the nodes of its settings, which are all gone, and nobody tells it the roster.

**Test.** [`a_standby_that_is_cloned_after_the_nodes_were_replaced_can_never_take_over`](../../tests/known-issues/standbys/a_standby_that_is_cloned_after_the_nodes_were_replaced_can_never_take_over.py) has the steps, and is expected to fail.
