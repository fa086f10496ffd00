# The locks of builds, rebuilds and redefinitions

**The problem.** Each lock had been added for one bug, and was taken whenever its code was reached. Testers (models) showed five deadlocks and an outage.
A redefinition locked readers out, a build held its table while it waited for a type, and a command held its own exclusive lock while its rebuild waited for writers.

**The rule.** A build takes all its locks together, before it has any other, and none of them keeps a reader out.

## Readers

A session refreshes its caches only at a new lock, and fills them from the latest catalogues at any time. So one statement's SQL can have other labels or functions than its search, in either direction.

| option | outcome |
|---|---|
| Lock readers out until the commit. | It was built first. A report held the command up, every search queued behind that, and readers of two tables deadlocked. |
| Lock them out only during the commit. | The queue and the deadlock only come later. |
| A lock that a search holds for one statement. | A cached plan is chosen before any hook could take it. |
| A counter in shared memory. | Standbys would not see it. |
| **Send a notice with the invalidations**, and refuse a statement that has read and searched across one. | Chosen. The planner also refreshes the caches first, so most statements of an open transaction just go on. |

The check comes after the statement has run, since a label can be printed long after the search. The table's own invalidation would not do as the notice, because `ANALYZE` sends that too.

## Writers

| option | outcome |
|---|---|
| One fixed order. | Applications lock their tables in any order. |
| Give the rebuild up when a deadlock nears. | The index would be stale after a plain `TRUNCATE`. |
| Run the command in a subtransaction, and start again. | Its triggers would run twice. |
| **Take the locks together**, for a command before it begins. | Chosen. |

It first waits for the open writers, which blocks nobody. It then waits for one lock at a time, and holds that for at most 50 ms while it queues for the rest.
That time doubles with each attempt. Only trying the rest, as before, would never succeed on two busy tables.

## What remains

Locks that a transaction has from earlier commands cannot be given back, so a migration of several commands can still deadlock, as it can without an index.
So can a rebuild that is not foreseen, such as that of `CLUSTER`, and tables whose writers always overlap for longer than `deadlock_timeout`.
