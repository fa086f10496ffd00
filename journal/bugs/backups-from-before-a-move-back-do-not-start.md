# Backups from before the stores moved back do not start at the present addresses

Harm: hang
State: fixed
Found by: an independent tester of the [record of the stores' moves](backups-at-old-addresses-took-the-nodes.md), which caused it

**How it showed.** Three stores moved one at a time, were backed up, and moved back one at a time. The backups were then restored at the stores' present addresses.
They ended with "this folder may be out of date", and wrote `superseded`. Nothing was lost, and no answer was wrong.

**Cause.** The backups have all changed address, so they take a new cluster id. `StoreMoves::enter` refuses that at an address which the folder's own record has as left.
The nodes know that the stores came back, but their records are not merged without a common id.

**Remedy.** Delete `superseded` in the folder of each store that has ended, and start it again. A store that was still waiting may then end too, and needs the same step. After two such rounds, commits went on and health was green.

**No fix has been tried.** The same refusal keeps stale folders from forming a new database at old addresses, which nodes that still have those addresses would follow. Trusting a record of another id needs fault runs of its own.

**Test.** `tests/known-issues/recovery/backups_from_before_the_stores_moved_back_do_not_start.py`, which is expected to fail.

**Later.** The code above is gone, and so are the scripts: the map now [records which stores it follows](../stand-in-and-the-epoch.md). The tests are in `tests/suite/addresses/stores.rs`.
