# Two scenarios required a restored database's index to refuse, although it may now repair itself

Harm: test fault
State: fixed

**How it showed.** On a busy machine `10_restored_from_an_older_copy` got the restored table's exact rows, where it expected errors.

**Cause.** A failed replica now copies a peer, whose checkpoint may be from before the backup, and a lost index is rebuilt. Either can happen before the script's next search.

**Fix.** Those searches must be refused as before, or equal a scan of the table. The rows of the abandoned history differ from the table's, so an answer from it still fails the test.

The relay also starts again by itself, within about a second, if the nodes have seen a later incarnation. A write or a build that meets that moment fails, so
the scripts repeat it, once, and only after the error for a lost relay. `10_restored_from_long_ago` required a rebuild to fail, which it does only until then. It now requires a search to be right or refused,
and keeps automatic rebuilds out while it checks that `snapdex.start_over()` makes the index stale.

**Test.** `10_restored_from_a_copy`, `10_restored_from_an_older_copy` and `10_restored_from_long_ago`.

**Cost.** None.
