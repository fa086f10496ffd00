# PostgreSQL and the map's epoch

## The problem

After an ordinary failover, a supervisor restarted the old primary, and every node went on counting 100 rows where the promoted server had 60, under green
health. A staging copy told its user to call `rebuild_index`, which deleted production's indexes. Both came from the relay deciding by itself, from its
timeline and its slot, whether it owned the cluster. The map now decides. This entry is about what PostgreSQL's side had to supply.

## Where writes are refused

| option | why not |
|---|---|
| Serve as before, with a link that refuses | A promoted standby's indexes are stale, so it captures nothing, and no commit would reach the link. Each path would need a gate of its own. |
| Change the incarnation inside the running relay | Sessions, tokens and the commit order all belong to one incarnation, so it is a restart in all but name. |
| **Begin no incarnation without the epoch** | Chosen. Backends already wait for a relay that is starting. They only needed the reason, which is one byte of shared memory. |

A feed that has never had an index is served without the epoch, so that a restored dump or a detached copy can be written. A grant then costs a restart of the relay, about a second.

A standby was first marked as enrolled when it heard so from the map, half a second after the status showed it. The first test promoted it within that time. It detached, took
writes, and the old primary went on answering. So it now notes that it *may* be enrolled before it asks, and after a promotion only the map's refusal detaches it.

## Floors

A floor must show that a WAL has not gone back, although copies write other records at the same positions.

- *A record with a new nonce every 100 ms* needs a list of all of them, or a flush on the relay's main thread, which supplies every fresh snapshot.
- *The feed's position* costs nothing, but a standby does not compute the feed.
- *The timeline* is the same in a backup that is started without `recovery.signal`. A standby of a staging copy could then have enrolled with production.
- **Runs.** A copy must start before it can write, and every start leaves a shutdown checkpoint or an end-of-recovery record. So one nonce for each claim names all the WAL up to the next such
  record, and a floor is that nonce with a position. Nothing more is logged under load.

The primary's floor is its last commit that changed an index, and not the end of its WAL. With the end, the map would be written all the time by an idle server's own records, and a copy
that lacked only those would need `--accept-loss`.

A standby learns the nonce from a heartbeat record. Reading it from the copied checkpoint file was the first plan, but that file can be older than the base backup's first record, and says nothing of later restarts.

## The check after a crash

A copy of a running server looks like a crash, and the run marker misses snapshots of disks and copies that are put back at once. So every recovery is followed by a check.

The hard part was that writes must go on. They hand out the very transaction ids, and stamp the very LSNs, that give a newer page away.

| option | why not |
|---|---|
| Hold writers back until the scan ends | Minutes for a large table. |
| Treat any doubt as a failure | Every crash under load would rebuild every index. |
| Have writers report their TIDs | It cannot explain an LSN that pruning or `VACUUM` has set. |
| Skip ahead in the transaction ids | There is no bound on how far, and no hook before the first id. |
| **Hold each late page against the WAL since the recovery** | Chosen. A record must end at its LSN, and each new id must have logged as many changes to it as the page shows. |

It reads the files and not the buffers. That needs no lock and no worker, and most new writes have not reached the files by then.

A floor in the map cannot be the proof that spares large tables. It would have to be raised before a page can be written, and PostgreSQL has no hook there.
Files' change times can, since no copying tool can set them. A first rule, that a file is spared if it changed before the WAL's last heartbeat, fails for a large table under random writes, all of whose files
change every second. The second rule covers that on one file system: if nothing changed after the WAL's end, nothing was put back. Both trust the clock, so files under 256 MiB are always read.
After a crash under updates of a table of 1.3 GB, in memory, the relay read 0.4 GB and the first search took 0.13 s. With the WAL's files touched, so that the proof failed, it read 1.5 GB and took 0.31 s. Each was one run, on a busy machine.

Two cases were first thought to leave no trace, and both do:

- *A commit that is only in `pg_xact`.* The relay now tracks the transactions that have logged a change to a table and no outcome, and after a crash none of them may be marked as committed. A hint bit on a page with an old LSN turned out to be a third case, of the same kind.
- *A page whose only trace was its LSN, and that is written again.* PostgreSQL logs a page's image with its first change after a checkpoint, unless the page's LSN is later than that checkpoint. So the missing image is the trace.
  There is none without `full_page_writes`, or after a promotion, which makes no checkpoint first.
  In those cases the table now fails if such a page reached its file before the check read it, unless [the recovery had overwritten it](bugs/restart-through-standby-mode-under-writes.md). That needs a flush within the check, so it is far rarer than rebuilding after every such crash, which we considered first.

## Which standby is not enrolled

Comparing the numbers of WAL senders and of enrolled standbys let an enrolled standby hide the one that it streams from. Hosts, ports and application names are all ambiguous behind a proxy or on one machine.
The WAL receiver does know its sender's pid, so a standby now notes that and reports it.
