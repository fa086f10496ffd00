# Searches differ from a table that was copied after its WAL

Harm: wrong answer
State: partly fixed
Found by: a developer who made plain copies of a server under load

**How it showed.** A running PostgreSQL was copied file by file, and the copy was started. In one of 18 such copies under load, a count differed from the table. With a delete that only the table's file had, the table went from 100 rows to 70, and searches still counted 100.
If that delete had been rolled back, the nodes had nothing that the copy lacked, and the index was not even rebuilt.

**Cause.** The copy is corrupt, but PostgreSQL starts it. Its rows name transactions that it has not begun, and appear or vanish when those ids are used again. Nothing is written then, so nothing is captured.

**Fix.** A build first reads the header of every version, dead ones too. It refuses the table with XX001 if one names a transaction or a multixact that has not begun, or if a page's LSN is beyond the WAL.
Ids that the server has used since it started need no refusal. If the new owner has ended, the row's visibility is final, whatever its hint bits say. If it is running, the build waits for it before it takes its snapshot.
If it is the builder itself, which has neither locked the table for writing nor changed it, the build is refused. Frozen ids and those of mere lockers are ignored, since they may be of any age.

And the relay has every index rebuilt if the data directory was copied from a server that had not been shut down. The file `snapdex/running` holds its own birth time. At first it [missed some copies](postgres-copy-put-back-over-its-folder.md).

These remain:

- Snapshots of several disks keep birth times, and some file systems have none. Checking every indexed table after every crash was first judged too long an outage. It is now done [while writes go on](../postgres-epochs.md#the-check-after-a-crash), and misses only the two narrow cases named there.
- A page from the future that the copy has changed before the build has a plausible LSN in memory. If the server crashes before it writes that page, recovery skips the change, and the table loses a commit that the index has. This follows from PostgreSQL's code, and was not reproduced.
- The table itself is not repaired. It may have parts of transactions that never committed, and the index then has them too.

**Test.** The tests in `postgres::newer_tables`.

**Cost.** Each build reads its table once more. A copy of a server that crashed or was killed is sound, but rebuilds its indexes too. Each start of the relay syncs one more small file.
