# Capturing PostgreSQL's changes

**The problem.** A side record names a key, so a writer's changes must reach the shards in the order in which they
were made. And a search must see what its own statement's earlier commands did. AFTER triggers give neither: they
fire when the statement ends, and a statement that one of them runs has its own triggers fired first.

| option | why not |
|---|---|
| AFTER triggers, and refuse a search while any is pending | Nested changes still arrive out of order. Sorting by command id does not mend that: an outer statement can insert a key that an inner, later-numbered one has just freed. |
| BEFORE triggers | Another trigger, a conflict or a concurrent update may yet change or skip the row. |
| An index access method | It hears of neither deletes nor HOT updates. |
| Wrapping the table access method | The heap's own code checks that it is not wrapped. |
| **The `WHEN` condition of an AFTER trigger** | Chosen. |

PostgreSQL evaluates the condition straight after the row is written, to decide whether to queue the event. Ours
captures the row and says no. It is given `ctid`s and not rows, because a whole row as a value has all its large
columns read in, mapped or not. With the stored tuples in hand, an update that changed no mapped column is seen by
comparing bytes, and is not sent.

**PostgreSQL's command ids are not stamps.** After `ROLLBACK TO`, the next statement can have the id of the one that
failed, so a rolled-back range of ids would take it along. We number commands ourselves.

**Adding the triggers.** That takes a lock which keeps writers out until the transaction ends, and `create_index` is a
function inside the caller's transaction. Scanning first and catching up under the lock would hold writers up for a
second scan. So a worker adds them in a transaction of its own, and which generations they feed is a matter for the
relay, outside any transaction. We first missed that taking a lock which one already has brings no news of the
catalogues: a caller that had read the table never saw the worker's triggers. And the worker first waited 0.3 s for its
lock each time, which under the promise checker's overlapping writers took 10 s and more to succeed. It now doubles its
patience; beside seven writers of a second each, a build of 500,000 rows then took 4.9 s in all.

**`TRUNCATE`.** PostgreSQL shows an older snapshot an empty table, and the first version (2bb4789) answered likewise.
A reviewer pointed out that `COPY FREEZE` then shows that snapshot the new rows. Such snapshots are now refused.

**Two-phase commit.** Shards drop open writers when an incarnation ends, and a prepared transaction survives that.
Keeping the incarnation alive would need streams that resume, which is a change to the cluster. Finding the changes
again in the heap would need a scan of each table. So each writer keeps a copy of what it sent, in memory up to a
mebibyte, and only where `max_prepared_transactions` allows any to be prepared.

**The horizon.** The first version (2bb4789) held it at the least `xmin` of any backend. That is `VACUUM`'s rule, and has
both its faults: one report keeps every version since it began, and one open writer holds back every other backend's
`xmin`. Now a REPEATABLE READ transaction registers its snapshot when it first searches, and a backend that had no
snapshot at the last survey is known to have none older.

## Rows that are stored and not yet captured

We had assumed that only an earlier trigger's condition, or a function that is wrongly declared `IMMUTABLE`, could run between a row's
change and its capture. A review found two more ways. `COPY` stores up to 1,000 rows before it evaluates any condition, so a *later* trigger's
condition sees them too. And a cast to a domain is allowed in an SQL index, whatever its constraint calls. In both, SQL saw rows that the
search did not, and a write from there failed the shard with "ended row 2, which has no live version".

These options were weighed, and only the last was built:

- Refuse tables with such triggers or indexes. That refuses much that is harmless, and `ALTER DOMAIN` can add a constraint later without locking the table.
- Make `COPY` store rows one at a time. That leaves the index expressions.
- Check at each capture that the new row is still live. That misses searches, and a key that is used again.
- Compare the number of captured rows with the heap's own count for the transaction. The heap counts a row as it stores it, so this does not
  depend on knowing where a user's code can run. Its cost has not been measured.

At first the counts were compared at each capture. `COPY` is rightly ahead of its captures, so it was exempt, and a nested `COPY` gave a wrong
answer. They are now compared once, when a writing statement begins, in the one hook that both the executor and `COPY` call. That hook also turns
`track_counts` on for the transaction if it is off. Refusing such writes would have been simpler, but would let one setting stop an application.
That missed logical replication, which has no statements, and `RESET ALL` within one. So `on` also becomes the default of each process that writes.
