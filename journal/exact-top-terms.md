# Exact top terms

## The problem

A `terms` aggregation must give the true top buckets and a true `sum_other_doc_count`, although no node has
all the rows. A term can be first overall and in no share's top. Sending every term is right but dear: Larkspur
has 50,000 brands, and 100,000 sellers at 10 M rows.

## The protocol

Each share sends its top and the best term that it left out, which bounds all the rest. The gatherer then has a
least and a greatest count for every term, named or not (`crates/engine/search/src/merging/top.rs`), and one of three
things follows:

- The top is **proved**.
- No unnamed term can be in it, but some named ones lack a share's count. They are **recounted** in one more round.
- An unnamed term might be in it. **All** terms are read, in pages of bounded size.

Shares keep nothing between rounds, so another round runs the query again. What had to be chosen is how long
a share's top should be.

## The options

The example `larkspur` as it then was: 10 M rows in 48 parts, 6,000 fresh searches with 12,200 matches on average.
Bytes are those of all partials of a search, hits included. "Another round" is the share of all searches; the last
two columns count facets. These figures are the same on every run.

| a share sends `size` and | shares | bytes | another round | recounted | read in full |
|---|---|---|---|---|---|
| `size / 2 + 10` more, as OpenSearch does | 3 | 11,282 | 25.2% | 1,101 | 1,072 |
| | 6 | 21,826 | 26.0% | 1,160 | 1,119 |
| 256 more | 3 | 13,969 | 1.7% | 97 | 4 |
| | 6 | 25,131 | 2.9% | 158 | 18 |
| those that are close, up to 256 | 3 | 11,962 | 1.7% | 97 | 4 |
| | 6 | 22,012 | 2.9% | 158 | 18 |
| **those that are close, up to 1,024** | 3 | 13,493 | none | 0 | 0 |
| | 6 | 24,717 | none | 0 | 0 |
| those that are close, up to 4,096 | 3 | 14,293 | none | 0 | 0 |
| | 6 | 26,186 | none | 0 | 0 |
| everything | 3 | 53,416 | none | 0 | 0 |
| | 6 | 72,183 | none | 0 | 0 |

If a share's `size`-th count is `c`, a term is *close* if it has at least `min(c / 2, c − 4√c)` rows there. The first
option is at commit dab329a; the others differ from the chosen one by a constant or by dropping that test.

CPU told less, since the machine was shared and very busy. On 3 shares, in two runs, the first option took 2.6 and
2.9 ms a search and the last 2.9 and 3.9 ms. The four between took from 2.1 to 2.6 ms, in no steady order.

We chose the smallest that never took another round. It sends a fifth more than OpenSearch's rule, and a quarter
of what complete lists take.

## What we learnt

- The hard cases are brands and sellers, whose tenth count on a share is small and has hundreds of terms just below
  it. Testing for closeness saved bytes, but no rounds: only the cap did that.
- Merging the parts *within* a share costs far more than merging shares. Every ordinal that turns up in a part must
  become text, and that was over a third of the first profile. Doing it in batches, together with a faster count of
  ranges (1d762df), took a search from 2.47, 2.43 and 2.51 ms to 1.98, 1.95 and 2.66 ms in three runs side by side.
  Batching the loads alone changed nothing that we could measure. The real cure is to give a term one number in all of
  a share's segments, and has not been built.

## What it costs elsewhere

Sub-aggregations wait until their buckets are chosen. That bounds memory and makes the limit on buckets depend on
the answer alone, but each level takes a round. Exact `cardinality` reads all values in pages. CPU on one core at
10 M rows, in two runs:

| request | 1 share | 3 shares, added up |
|---|---|---|
| the finance report, 3 rounds | 2.3 and 2.5 s | 1.7 and 2.6 s, 3.5 MB |
| distinct `listed_at`, nearly one a row | 6.6 and 7.8 s | 13.6 and 15.3 s, 10 rounds, 96 MB |

One of the two runs on one share is from before 1d762df. The second row is near the default timeout, and wants work.

Not measured: an index routed by the counted column, where each term is on one share. Expect recounts there.
