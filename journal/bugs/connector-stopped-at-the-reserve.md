# On low disks, one commit cost the connector its index, or held up every deletion

Harm: hang
State: fixed
Found by: an independent tester of the fixes to disks and memory (a model)

**How it showed.** With just under the reserve free, a commit of over 64 KiB could make its index stale. A smaller one waited for ever, and so did the `DELETE` behind it that would have made room.

**Cause.** [The disk budget](../disk-budget.md) refused the connector's rows at the same level as the extension's, although they are committed already. The connector took every large transaction for one that might yet be rolled back. It also took any refusal for a lack of memory, and gave up larger writers for it.

**Fix.** Its rows may use three eighths of the reserve. Beyond that they wait. After a minute the row's index is given up, but only if deletions could then go on, or if the transaction itself may have filled the disks. So a disk that another program fills completely costs no rebuild. Only a transaction that is streamed before its end is still stopped early.

**Test.** `the_connector_takes_commits_on_low_disks_and_then_the_deletions_behind_them` in `tests/suite/small_disks`, and `a_row_costs_its_index_only_after_a_minute_and_only_if_that_can_help` in `cluster/link`.

**Cost.** An application that goes on inserting under red health loses its index, where 0a4003d0 stopped every index until there was room.
