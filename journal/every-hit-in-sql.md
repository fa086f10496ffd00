# Every hit in SQL

`snapdex.hits` was one search, so it returned ten rows without a `size`, and at most 10,000 with one. An `UPDATE … WHERE id IN (…)` changed 10 rows of 328,626, with no error.

## Options

| option | outcome |
|---|---|
| One reply that streams from the nodes | Not built. The protocol has only requests and replies, and a stream would tie a search to one node for its whole life. |
| The connector pages, and streams rows through `dblink` | An earlier attempt raced at the end of the stream. |
| SQL asks for a page at a time, and a node works out each page | Chosen. The extension and the connector each have a short loop, and `hit_pages.rs` has all the rest. No message or stored type changes. |

The first page is the caller's own search for up to 10,000 hits, so a small search costs what it did, and `collapse` still works in it. Later pages add `_id` to the sort, and double up to 100,000 hits or 8 MiB.
A page that a node has no room for is quartered. The next is twice the size that worked, because in the earlier attempt pages never grew back.

## Traps

- `now` moves between pages, and so does a `random_score` without a seed. The place that SQL sends back holds the time.
- A writer in `REPEATABLE READ` can see one key twice, and `search_after` would skip the second row. A full page leaves its last hit, and any that tie with it, to the next.
- A function that returns a row a call would search a cursor's later pages under another role or search path. The extension fills a tuplestore in one call. The price is that `LIMIT` saves nothing.
- An overload for `jsonb` in SQL would be `VOLATILE` in the extension, and so take a snapshot of its own. Those overloads are in C.

The planner's estimate does not ask the cluster, since `EXPLAIN` and planning would then wait for it. It is 1% of the table, which is PostgreSQL's `DEFAULT_MATCHING_SEL`.

## Figures

`SELECT count(*)` of the hits, in a table of a million rows with 3 shards on 3 nodes. These are the ranges of three runs of a release build, on cores that were shared with builds at a load of about 60.

| hits | extension | connector |
|---|---|---|
| 100,000 by score | 0.26 to 0.30 s | 0.33 to 0.34 s |
| 1,000,000 by score | 2.3 to 2.8 s | 3.1 to 3.2 s |
| 1,000,000 by `_id` | 1.9 to 2.1 s | 2.3 to 2.4 s |

One later run, of a million out of two million rows beside compilers on every core, took 14 s. A tenth of that table took 0.7 s.

The goal of a million in a second is missed, and the time has not been profiled. Two things are known to be wasted: a node prints each page as a whole response and then parses it, and no page is searched while SQL stores the last.
