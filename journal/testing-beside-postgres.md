# Testing beside PostgreSQL

## An oracle for a database that has none

Every script, the differential test and the benchmark compare a search with `snapdex.scan` at the same
snapshot, and PostgreSQL has no such function. There were three ways to get one.

| way | why, or why not |
|---|---|
| Put `scan` in the extension. | It would share the extension's reading of rows and of snapshots, which are what is on trial. |
| Translate each search to SQL. | The benchmark's peer does that for a few shapes. Scores, ties and most aggregations have no SQL. |
| **SELECT the rows, and count them in the test.** | PostgreSQL decides what is visible, and the existing oracle counts. |

Under READ COMMITTED the SELECT must be in the *same statement* as the search, and for a cursor in the same
cursor. A `STABLE` function reads at its caller's snapshot, so the tests add one called `snapdex.scan`. It returns
the table as JSON, and the session turns any such cell into a response (`tests/src/oracle.rs`). No script needed a
second form. Of the 82 that there were, 77 run beside PostgreSQL. Five of those had relied on READ COMMITTED
being the default, and now say so. The other five name their reason and their counterpart.

At the benchmark's size the table is read by eight `COPY` sessions that import the pin. Checking 83 answers at
5 M rows took 71 s, on a shared machine with a load of 100 to 200.

## What it found

The first version of the extension gave no wrong answer in any script written from the design alone. The
wrong answers came from reading its code for places where PostgreSQL itself is not transactional: `COPY FREEZE`
after a `TRUNCATE`, and the moment between a truncation and its trigger. The differential test found, in its first
seconds, two ways in which a token closed at the wrong rollback. All are in [the list](bugs-found.md).

One failure was a wrong guess of ours. A search in a volatile SQL function seemed to miss the rows that its
statement had written. PostgreSQL had inlined the function, so the search rightly had the outer statement's
snapshot. In PL/pgSQL it sees them.

## Running PostgreSQL for `dev`

**As root.** PostgreSQL refuses to, and another user cannot reach a folder under one of mode 0700, which is what
most test tools make. Opening the folders above it would change what is not ours. A user namespace would give a
server with no password root's files. So the launcher opens the folder, becomes `nobody`, and names it as
`/proc/self/fd/N`. The same descriptor holds the folder's lock in every backend, so a restart after `kill -9`
waits for the last of them, and a stale `postmaster.pid` can safely be removed.

**Several builds at once.** Debian's `extension_destdir` loads an extension from any folder. Each server gets a
copy of its checkout's build, and nothing is installed to run the tests.

**Two surprises.** An extension that is created in single-user mode gets an id below 16,384, so `pg_dump` takes
it for built in and leaves it out; the test of a restored dump showed that. And `initdb` syncs its thousand files
one after another. That took 0.3 s more than not syncing on an idle disk, and starting took 33 s on a busy machine.
The launcher now syncs them itself, 64 at a time.
