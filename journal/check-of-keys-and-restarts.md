# An independent check of keys, restarts and the shorter commit path

Scoped keys, TLS between members, the handover on SIGTERM, commits by a store's followers, overlapping requests for snapshots, the pacing of bulk work and the
caches of pages had been tested only by their authors. This check read those changes, and ran clients against them.

## Keys

A table of 60,000 rows had three tenants, with 70%, 20% and 10% of them, since a segment's matches are cached only where most of it is visible. Two tenants had a key with a filter,
and a table of their rows alone. Random searches were sent by the two keys and the admin key in turn, twice each, so that each met what the others had cached. Every response had to equal
that of the tenant's own table, or of the whole, without caches. Rows were inserted, deleted and moved between tenants from one round to the next.

All 7,680 did. They had typos, `nested` with inner hits, `knn`, `explain`, highlights, `collapse`, suggesters, `global` and `min_doc_count: 0`. Those with `knn` ran beside a connector, and no index was of a view.
Some fifty requests by hand, through aliases, pins, tokens, scrolls, `_mget`, `_msearch` and the operators' routes, showed no excluded row either. A node that was paused during a revocation refused the key on waking.
The secret was replaced under 663 commits and 436 searches with PostgreSQL, and none failed.

| found | done |
|---|---|
| A filter with `"should": []`, `"filter": null` or a bound of `null` opened every row. A program makes the first for a user with no tenants. | Such a key is refused. Testing the parsed query for `match_all` would miss a blank beside a real clause, and needs an index that may not exist yet. |
| A key for `_all` opened no index, so its searches found nothing. | It means `*`. |
| After `dev`'s secret is replaced, commands with `--dir` send the old keys until `dev` restarts. A revoked key's pins stay. | The manual says so. |
| The 403 for another's pin names that pin's index. | Nothing: `/metrics` shows the names to anybody. |

## Faults

Reading found no wrong answer and no lost commit. The runs were of commits from `441d8f44` to `9ee4e715`, on one machine with a load average of 100 to 230.

| check | seeds | outcome |
|---|---|---|
| `check-promises`: 18 runs with the stand-in, 17 with the extension and 2 with a connector | from 910,000 and 1,000,000 | 1,048 faults, 60,369 acknowledged commits and 434,986 answers, with no violation |
| `simulate` | 910000..910400 | all passed, with 16,324 faults |
| the six consensus simulations of two and three members | 910000..913000 | [one stall](bugs/stalls-seen-once-in-simulations.md) in 18,000 |

Six of the checker's runs had two or three rolling restarts each. Five were of `9ee4e715`. The extension was always an earlier build than the nodes, and paced bulk work in 7 of its 17 runs.
