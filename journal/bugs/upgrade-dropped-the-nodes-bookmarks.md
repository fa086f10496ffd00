# The upgrade threw away the nodes' bookmarks, so a rollback at that moment went unnoticed

Harm: lost commit
State: fixed
Found by: an independent tester of the operator's tools

**How it showed.** Every member was stopped for the upgrade from `f207b460`, and the stores came back on earlier snapshots of their disks. 20 of 20 acknowledged commits were gone under green health, although each node had the proof on its disk.

**Cause.** [Another fix](earlier-restore-explained-a-later-loss.md) gave a bookmark one more field. A node could not read one without it, went on with none, and overwrote it.

**Fix.** A node also reads the earlier format (`read_bookmark` in `node/src/feed_bookmark.rs`).

**Test.** `a_bookmark_from_before_abandoned_acceptances_is_read`. The tester's script, which needs both releases, now ends with red health and the advice to run `accept-loss`.

**Cost.** None.
