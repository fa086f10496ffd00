# Failing closed beside PostgreSQL

**The problem.** An outside review made the index serve old rows in four ways: replacing the database with its copy, restoring a
dump's second row into `snapdex.indexes`, running DDL inside a rewrite, and dropping a column through `DISCARD TEMP`. In each, the
extension had missed or misread an event, and took silence to mean that nothing had happened. Handling four more events would have left the fifth.

## The design

An index serves only while three facts hold. Each is checked against state, and not inferred from events.

| fact | where it is recorded | what it catches |
|---|---|---|
| The table has the identity that it had at the build. | the descriptor | rewrites, dropped columns, disabled triggers, another database under the same name |
| The generation has never stopped capturing. | the WAL, and so the relay's checkpoint | a table or a catalogue that is put back as it was; a database that is made again with the same OID |
| The descriptor's row was written by the extension. | the row's `xmin`, repeated in its bytes | rows from a dump |

Events now only *keep an index alive*: they rebuild it, or carry its identity forward. Missing one costs a rebuild and never an answer.

### When to check

| option | verdict |
|---|---|
| In the backend, at each search | Not enough: a search over HTTP has no backend. |
| In the relay, each round, from the relation cache | It needs a lock on each table. And the cache is newer than the round's snapshot, so a `VACUUM FULL` that committed in between would make a sound index stale. |
| **In the relay, from the catalogues' rows at the round's snapshot, when the table's cache entry has been invalidated** | Chosen. A round with no DDL pays for looking at one empty variable. A check is six index scans for each index. |

Invalidation messages are events too, but PostgreSQL's own correctness rests on them, and the check also runs once a second. They are sent
just after a commit becomes visible. In that instant the changed table is still locked and the commit is not acknowledged, so nobody can have seen the change.

### Storage that changes harmlessly

`VACUUM FULL`, `CLUSTER` and `SET TABLESPACE` change the relfilenode and keep the rows. "We heard of no rewrite, so it was harmless" would be the
old mistake again. So a move counts only if the innermost running command is one of those, and only from the very storage that the descriptor has.
Otherwise a `CLUSTER` would hide an unnoticed rewrite before it. The price is that these commands now write `snapdex.indexes`, and that running them
without the library makes the index stale. So does `ALTER DATABASE SET TABLESPACE`, whose WAL record is that of a dropped database.

"Keeps the rows" was too trusting for `CLUSTER`, which can copy by scanning an SQL index and does not check the primary key afterwards. An owner can damage a GiST index with an
expression that updates the table during `CREATE INDEX`, and `CLUSTER` then repeated a row. Refusing such writes would not do, because the damage can be older than our index or have
another cause.

| option | outcome |
|---|---|
| Compare a keyed hash of the live keys before and after (commit 8b3792d) | It cost two more scans, and missed a deleted row that `CLUSTER` repeated for an older snapshot. Dead rows cannot be compared, because a sound copy drops some. |
| Rebuild after every `CLUSTER` | It would refuse all older snapshots, even in the usual case of a B-tree. |
| **Never trust the SQL index: sort for a B-tree, and rebuild after a scan of any other kind** | Chosen. Both mechanisms were there already. |

The damage can also come before a build, and to the primary key itself, so a build has to check that.

| option | outcome |
|---|---|
| Sort the keys, and refuse a repeated one (commit 299d36f) | It passed a B-tree that lacked a row, and so admitted a second row for that key later. An owner can make one by clearing `relhasindex` (see below). |
| Look each row up in the B-tree | Not built. It is random I/O. |
| **Compare a keyed hash of (key, place) between the table and one pass over the B-tree, and check the order** (`pg/key_check.rs`) | Chosen. It needs no sort and no temporary files. |

For a million rows with shuffled keys and two short fields, the building backend used 0.27 s of CPU with no check, 0.40 s with the sort and 0.33 s with the hash (medians of three rebuilds, from `schedstat`, on a busy machine).

Later writes [check their own rows](#checking-outcomes-instead-of-causes). Damage from outside, such as a change of collation, is still not noticed.

Pins need rows that are already dead, so a scan of a GiST index that is newer than a pin is refused separately, for any table.

### Catalogue changes that an abort does not undo

We assumed that the catalogues are transactional. But `ANALYZE` and `VACUUM` clear `relhastriggers` and `relhasindex` in place. After `drop_index`, an `ANALYZE` and an abort,
the triggers were back in `pg_trigger`, with the same `xmin`, and never fired again. Refusing `drop_index` while the table is in use would not do: with the extended protocol, a function that is
folded while an earlier statement is bound runs in the same transaction, and `ANALYZE` still believes that it is alone. So removing the triggers gives the row in `pg_class` a new version, which the abort discards.
The flag is also part of the identity now.
`DISCARD TEMP` can drop a key whose type is a temporary domain without `drop_index`, so a write is also refused while `relhasindex` is off.

Both fixes were at first too narrow, for one reason: the relay only samples an identity, so it misses a change that is undone before it looks again.

- `drop_index` is not the only way to drop the triggers. Their table's owner can run `ALTER TRIGGER ... DEPENDS ON EXTENSION`, and drop that extension. After the abort, a write and a `CREATE TRIGGER` left
  the identity as it had been. The new version is now made in the hook that PostgreSQL calls for every dropped object.
- The key was checked when a statement began, and only if the transaction had the table locked exclusively. But `DISCARD TEMP` can drop it in the middle of a statement, through an `INCLUDE` column, and it can be
  added again afterwards. Now the capture of each row checks that the index's own key is the primary key.

A build checks one B-tree, but the identity named only the key's column, so `ADD PRIMARY KEY USING INDEX` could swap in a damaged B-tree. The identity now has the constraint's OID, which `REINDEX CONCURRENTLY` keeps,
and a new constraint causes a rebuild. Checking only the new B-tree would be cheaper, but a function that the same `ALTER TABLE` calls could repeat a key and hide the evidence before the check.
The price is that widening a `varchar` key rebuilds the index too, because PostgreSQL makes the constraint again.

### Checking outcomes instead of causes

Eight reviews each found wrong answers, and each fix was one more special case. The last twelve were of two kinds: a write was not captured, or two live rows
got the same key. The identity could not stop either, because the relay only samples it. So the writer now checks the outcome of its own writes.

**Uncaptured writes** (`backend/audit.rs`). If the rows of our triggers in `pg_trigger` change, the identity has changed for good, since their OIDs and `xmin`s never come back.
If they do not, they tell the writer that the table may be indexed, whatever the relation cache says. Before it commits or prepares, it goes through every table that PostgreSQL's
statistics say it wrote, and compares their counts with what it captured. A mismatch refuses the commit, unless the index is stale anyway.

| option | verdict |
|---|---|
| Find the indexed tables in `snapdex.indexes` | Every commit in the database would then queue behind a lock on that table. |
| Have the relay publish them in shared memory | The list would be missing after each restart, and writers of plain tables would have to wait for it. |
| Verify the whole identity in the writer | At commit it is only one more sample: the triggers can be lost and restored within the transaction. |
| Compare the counts alone | Not enough. An `ON CONFLICT` that loses a race counts an insert and a delete, and fires no trigger, so only the difference can be compared. One statement that inserts a row and deletes another would pass. |
| **Compare the counts, and check the executor's own copy of the triggers when a statement starts** | Chosen. `COPY`, which bypasses the executor, can only insert, so its counts are exact. |
| Make the index stale instead of refusing | A refusal keeps the index exact, needs no new state, and also covers a build that is under way. |

With `before_drop` and the identity's `relhastriggers` both switched off, the attacks of `analyze_after_an_aborted_drop` and `triggers_dropped_with_another_extension` have their
write refused with 55000, and the search stays exact. We kept both all the same. No answer depends on them now, but the first keeps the index in service after an aborted drop, and the second keeps the table writable.

**Repeated keys** (`is_only_row_with_key` in `pg/key_check.rs`). The build proves that the primary key's B-tree has every row once. Each write now continues that proof: it looks its key up in
the B-tree, and must find its own row and no other live one. A HOT update that keeps the key needs no look-up. This replaced the checks of `relhasindex` and of the key's presence, for each statement and
for each row. Their four scenarios pass unchanged, and it also catches a B-tree that is not ready or not unique, which they missed.

| option | verdict |
|---|---|
| Have the shard notice a second live version | Not built. It is the only check that would not trust the B-tree, but a shard takes a new version without looking its key up, and this would add a look-up in every segment for each insert. |
| **Look the key up in the B-tree after the write** | Chosen. The pages are those that the insert has just used. |

The build's check and the constraint's OID in the identity stay, because they are the start of that proof. A B-tree that is damaged from outside misleads the look-up as it does PostgreSQL.

The backend's CPU time in microseconds per row, from `schedstat`, is below. Each figure is the least of five runs on a busy machine, and two figures are two such sets.

| | before | with the audit | with the look-up too |
|---|---|---|---|
| `INSERT` of 50,000 rows with shuffled keys | 2.0, 2.2 | 1.9 | 3.1, 3.0 |
| `UPDATE` of an unmapped column in all of them (not HOT, since the pages are full) | 3.9, 3.3 | 3.2 | 4.8, 4.6 |
| a transaction that inserts one row | 137, 128 | 125 | 119, 90 |

So the audit's cost is lost in the noise, and the look-up costs about a microsecond per row. That is 1% of a short transaction, but up to half as much again for a bulk insert of narrow rows.
To look for false refusals, eight sessions ran 46,000 upserts, deletes, key changes and `MERGE`s on twelve keys, beside `REINDEX CONCURRENTLY` of the primary key. There were none.

**The lock on `snapdex.indexes`.** `CREATE RULE` queues for an exclusive lock before it checks any privilege, so any role can stall the relay's reading of that table. We did not add a refusal,
because the same role can do the same to `pg_class` (we tried it), which stops the whole database. It is listed in [limits.md](../docs/limits.md).

### What it leaves room for

- *Partitions:* a descriptor would have one identity for each partition, and a mismatch would spoil only that one.
- *Several databases:* the WAL already records each generation's database. Whoever checks a database's identities would retire only its generations.
- *Failover:* OIDs, relfilenodes and `xmin`s are the same on a physical standby, and the records of captures are in its WAL. Nothing in an identity names a server or a timeline; that stays the feed's business.

## The other decisions

**Knowing our own triggers.** Every writer must be allowed to execute `snapdex.capture`, and its arguments can be copied from `pg_trigger`. Refusing `CREATE TRIGGER`s that
depend on it fails, because the planner inlines an SQL function that wraps it. An argument of type `internal` would break `pg_get_triggerdef`. So the call is marked in
a field of its node that no SQL text can set. The function also checks that this transaction wrote the rows, so a wrong call could no longer crash the server.

**Pins and concurrent index builds.** Making a build wait for pins would let any HTTP client stall migrations for hours. Refusing the import would race with a build that is
just finishing. Hiding newer indexes from the importer's planner does neither, and is what PostgreSQL does for `indcheckxmin`.

**A row that is seen twice.** A rule's later action can see both the version of its snapshot and its own update of a newer one. Having the replica end the newest version instead
would be wrong when the concurrent update changed no mapped column and so was never sent. Being exact would mean sending every such update that waited for a lock, which is
just what a hot counter does. So that search is refused with 57014. It is the one case here that is refused although SQL has an answer.

**The false "snapshot too old".** A snapshot was placed just before the first commit that it left out, or at the head. Horizons take up positions, so two equal snapshots could
be placed apart, and the earlier seemed not to cover a base at the later. Our first idea was to place registered snapshots again, but pins had the same fault.
A snapshot is now placed *at* the last commit that it includes, which is the same whenever it is worked out.

**Locks.** The relay's main thread queued for `snapdex.indexes` behind a `VACUUM FULL`, which was waiting for any transaction that had run DDL. Readers now let that lock go at once. But
`pg_dump` holds it too, so the relay only ever tries its locks. A session that changes the catalogue waits up to a second after its commit for the relay to read it, or a
`VACUUM FULL` of the database would lock the relay out of the change that it had just made itself.

**Tokens and `VACUUM`.** A slot's `xmin` holds back every database. A token is now held by its own backend's `xmin`, as an exported snapshot is, so a role gains nothing that
`BEGIN ISOLATION LEVEL REPEATABLE READ` did not give it. The cost is that the relay cannot tell that `xmin` from a cursor's, so a READ COMMITTED transaction with a token holds back
all cleanup of the index until it ends. A second worker that only carried an `xmin` would avoid that and would serve for pins too; it was not built.
