# Children that are numbered apart from rows

## Where children live

Lucene puts a row's children just before it, among the same doc numbers. Then every search must mask children out, and every column has gaps.
Here each nested path has its own doc numbers in each part, in the rows' order, with two tables to go from rows to children and back.

Children have no visibility of their own. Their view is derived from their rows', so replication, cleanup and own edits did not change. The filters, scorers and
collectors run on children as they do on rows, so whatever can be asked of a row can be asked of a child.

Considered, and not built:

- A hidden index of children, joined by key. Each search would pay for a hash join, and two indexes would have to be kept at one snapshot.
- Arrays that are aligned by position, as ClickHouse's `Nested` is. Postings could not say which child has a word, so there would be no BM25 of children.

A field from JSON used to be stored as a list, because any row might have several values. Nearly no child has. A part now reads such a field as a
plain column if none of its docs has two values.

## Measurements

`bench/run varied --seed 7 --rows 20000000 --rate 375 --kinds nested/` has 2 M listings with 7 M variants in six shards. This is one run of each system, on an overloaded machine.

| CPU per search, ms | Snapdex | OpenSearch |
|---|---|---|
| `filter` | 2.5 | 11.3 |
| `filter_with_facets` | 12.9 | 148.8 |
| `category_with_facets` | 1.3 | 11.9 |
| `words_with_facets` | 1.2 | 11.3 |
| `inner_hits` | 0.9 | 6.7 |
| `sorted_by_price` | 1.2 | 8.1 |

The same filter and facets were also run on 1 M listings in one shard, whose variants were mapped in three ways. Only the first gives the right answer.

| CPU per search, ms | `nested` | `object` | plain columns, of one variant |
|---|---|---|---|
| colour, size and stock | 1.4 | 1.9 | 0.6 |
| with facets, in one category | 1.5 | 1.7 | 0.7 |
| with facets, in all | 5.1 | 14.2 | 0.8 |

## What is left

Facets over many matches do avoidable work. A `reverse_nested` below `terms` takes a second round, in which the children are grouped again. It could be sent with each group,
as metrics are, but a page of groups can be flushed between two children of one row, which would then count twice. The `nested` aggregation also lists a part's children once more
than it needs to, for the filters that may lie below it.
