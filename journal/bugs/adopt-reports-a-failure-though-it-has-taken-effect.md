# `adopt` can report a failure though it has taken effect

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** A host with the primary and a node is lost, and the backup is restored at a new address. As the manual says, the operator removes the node and runs `adopt`. That exits with "no database of this cluster's name and secret answers", though the restored server has just been given the epoch, and commits given up.

**Cause,** as read from the code or the manual. The request is probably run again after the map's voters have changed, while the relay restarts under its new epoch.

**Test.** [`adopt_reports_a_failure_though_it_has_taken_effect`](../../tests/known-issues/operations/adopt_reports_a_failure_though_it_has_taken_effect.py) has the steps, and is expected to fail.
