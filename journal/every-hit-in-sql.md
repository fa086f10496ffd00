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
