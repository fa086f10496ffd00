# Indexes in any database

**The problem.** The relay was connected to one database, and read `snapdex.indexes` and each table's identity there with the snapshot that it gave to searches.
So no other database could have an index, and that one could not be dropped, renamed or copied. Django's test runner does all of these, and its ordinary run failed.

## How the relay learns of indexes

Only the last option was built. The others failed on paper.

| option | why not |
|---|---|
| A lasting worker in each database | `max_worker_processes` is 8 by default, and `manage.py test --parallel` makes a database for each core. Each fresh snapshot would need an answer from every worker. |
| A brief worker after each change | A fresh snapshot names no index, so every migration in a test database would hold up every search over HTTP for a fork and a connection. |
| Keeping the connection to `snapdex.database`, and something else for the others | Two ways to decide what is exact, and that database still could not be a template. |
| The whole catalogue in the relay's checkpoint | It misses what is done while the library is not loaded, and what `CREATE DATABASE` copies, so it would need the brief worker anyway. |
| **A brief worker at the relay's start, and then announcements in the WAL** | Chosen. The copy never lags, nothing new is in the checkpoint, and `drop_index` still needs no relay. |

It costs one safeguard: the relay no longer checks identities once a second. A change is now noticed by its own transaction, if that locked and invalidated a table, renamed an enum's label, or wrote a catalogue in SQL.
C code that does none of these is caught only by the writers' audits, or by the next relay.

Two things were easy to miss. `VACUUM` ignores the `xmin` of a process without a database, so a pin's rows were unprotected until the slot held them; the relay now sets the flag that a WAL sender sets.
And a copy of a database has its template's rows with their `xmin`s, which had been our proof that a row was the extension's own.

The first version gave a wrong answer, which an existing test caught. A new relay noted each transaction that was then at its commit under one database only, and `template1`'s reader replaced the note.

## Copies

Django's tests begin as soon as their database is cloned, in transactions that write and then search. A build in the background would wait for that writer, whose search would wait for the build.
So `CREATE DATABASE` commits, and then waits for the builds.

## Names

- Rebuilding at a table's rename would have kept the nodes ignorant of renames, but swapping two large tables must stay instant. The present name travels with each search instead.
- A renamed column does rebuild. Field names are in the mapping, which every replica holds, and the renaming transaction and all others need different ones at the same time.
- A second table of one name gets `SCHEMA.TABLE`, and keeps it. To take the short name when that came free would give the first index's clients the second's rows.

## `pg_restore --clean`

It drops the primary key first, which was refused. To allow that to everybody would turn a clear refusal into a stale index, so only a session with a dump's settings may. A wrong guess either way gives an error, and never a wrong answer.
Building within the restore's `ADD PRIMARY KEY` was rejected, since a cluster that is down would then leave the table without its key.
