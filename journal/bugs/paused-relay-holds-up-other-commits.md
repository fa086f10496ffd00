# A paused relay can hold up commits to other tables

Harm: hang
State: open
Found by: an independent tester of the known issues (a model)

**How it showed.** The relay got SIGSTOP again and again under searches. At one of those pauses, an insert into a table with no index waited past its `statement_timeout`.

**Cause.** The relay was stopped within one of PostgreSQL's lightweight locks. Taking a snapshot needs `ProcArrayLock`, and so does every commit. Any process can do this: on a server without the extension, pausing a backend that only repeated `SELECT 1` stopped such an insert too.

**Fix.** None is possible in an extension. Resume the process. These were considered:

- *Take snapshots in another process.* A pause of that one does the same.
- *Read the array of processes without the lock.* The result could include a transaction and leave out one that it had seen, and `VACUUM` could pass its `xmin`.
- *Make snapshots from the WAL.* Commits become visible in another order, and a pin must be one that SQL can import. The relay also writes the WAL, under locks of the same kind.

**Test.** `a_paused_relay_holds_up_commits_to_other_tables` in `tests/known-issues`, which is expected to fail.

**Cost.** None.
