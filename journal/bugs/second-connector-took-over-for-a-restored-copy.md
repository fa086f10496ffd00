# A second connector gave the cluster to a restored copy

Harm: wrong answer
State: fixed
Found by: an independent tester of operations (a model)

An enrolled connector was stopped, and started again beside a later backup. It took the epoch with no `adopt`.

**Cause.** Its floor in the map rose only while it ran, as a physical standby's does. But all connectors share one log.

**Fix.** The holder raises the floor of each enrolled standby that has its own folder's id.

**Test.** `managed::restarts::a_second_connector_that_was_down_does_not_take_over_for_a_restored_server`.

**Cost.** None.
