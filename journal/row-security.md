# Row-level security

Tables with policies could not be indexed. A search must now answer as if the hidden rows were not there.

## Where the rows are hidden

- *A filter added to the query* leaks. BM25's statistics, fuzzy expansions, suggestions and `global` all read rows that do not match.
- *Filtering the hits in PostgreSQL* leaks the same, and every count too.
- *Narrowing the views,* which we chose. The engine already ignores the versions that a snapshot does not see, so no feature needs to know of policies.

A narrowed view needs its field totals added up again, so it is cached, and corrected from the log of flips. These are medians of 150 searches for a word with one facet, from SQL and beside 200 to 300 updates per second.
The table had 500,000 rows and 1,000 tenants of uneven sizes. It was a debug build on a busy machine, in three alternating runs:

| tenant | a plain filter, as the owner | the policy | the policy, with no cache at all |
|---|---|---|---|
| 50,000 rows | 3.04, 3.28, 3.24 ms | 3.03, 3.13, 3.24 ms | 5.13, 5.40, 5.51 ms |
| 150 rows | 2.59, 2.20, 2.03 ms | 2.51, 2.21, 2.07 ms | 2.47, 2.21, 1.98 ms |

## From a policy to a query

PostgreSQL's rewriter is given `SELECT FROM table`, so roles, `FORCE`, restrictive policies and other extensions' policies need no code of ours. Values are run as query trees.
Printing them as SQL again would need `USAGE` on their functions' schemas, which a policy does not.

The restriction is a member of the body. It can only narrow, so it needs no protection from the caller, and no message changed. But the query is right for one mapping only:
after a rebuild with a normalizer it would match more rows. So the backend discards an answer from any generation but the one that it translated for.

Whether an index needs the admin key is in the catalogue that comes with each snapshot, and not in its definition. `ENABLE ROW LEVEL SECURITY` then needs no rebuild, and closes earlier pins too.
