# Two emptied stores elected a third that was behind, and nothing said that commits were gone

Harm: lost commit
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** With one store behind, the other two came back empty. The database served without the commits, and health was green
(`two_emptied_stores_lose_commits_silently`, `two_empty_stores_lose_commits`). Older copies did the same.

**Cause.** The rejoin rule assumes that only a minority loses anything, and nothing checked that where it could be known.

**Fix.** A store's log records the folder in which it was last whole, so the store knows when it is empty or a copy. If a majority is, the stores refuse sessions and say why, until
`snapdex accept-loss`. If every folder is a copy, that is a restore, and they go on. The commits themselves are on no disk, and cannot be brought back.

Folders that are rolled back in place, by a snapshot of the file system, keep their birth times. For those the nodes are the witnesses: a leader that finds that they have read commits which it lacks
refuses commits until the same command. Restores and accepted losses are in the stores' log, so that the folders which they abandoned raise no alarm later.
A rollback that no node can show [is still not noticed](stores-rolled-back-by-snapshots.md). A backup that is [copied over a folder](backup-copied-over-a-folder.md) is.

**Test.** `a_majority_of_empty_or_older_disks_waits_until_the_loss_is_accepted` in `consensus`, and four tests in `tests/suite/store_histories.rs`.

**Cost.** Two stores that come back empty or copied now need the command even if the third had everything, since it cannot know that. A store's first start in a folder takes one more fsync.
A deliberate rollback by file system snapshots needs the command too. The stores' log has two more operations, their checkpoint three more numbers, and a replica's report its place in the feed.
