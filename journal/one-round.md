# A scored search in one round

## The problem

BM25 needs the statistics of the whole index at the search's snapshot. So four searches in five took two rounds: one to add up the
statistics, and one to rank. At 40 nodes that was 25 requests where 14 would do. Each leaf also had to keep its views and its matches
between the rounds, and a search waited twice for its slowest leaf.

## The options

| option | why not |
|---|---|
| Rank with each leaf's own statistics, as OpenSearch does by default | The scores and the order are wrong. |
| Remember the statistics from an earlier search | Every commit changes them, and a score must be right to the last bit. |
| Send the best hits and a bound on the rest | A page usually ends inside a run of equal scores. The bound is then equal to the last hit's score, and proves nothing. |
| **The same, but with the docs near the end described by their score inputs** | This is what we built. |

A doc's score depends on the statistics and on a few small numbers of its own, its *score inputs*: frequencies, lengths, and which
optional filters it passes. Docs with equal inputs tie under any statistics, so their order among themselves is known at the leaf. The leaf
sends its hits with their inputs. For each set of inputs that scores within 2% of its last hit, it also sends the first doc that it left out.
For everything further down it sends one threshold. The root scores all of those again, and bounds what is below the threshold by the
largest ratio between a word's true weight and the leaf's estimate. `search/hits/provisional.rs` has a picture, and
`search/scoring/rescoring.rs` has the bound.

[The earlier outline](many-shares.md#not-built-one-round) expected this to be practical only for one word. It works for any query, because
the inputs are read by a second walk over the query, and only for the few docs above the threshold.

If the proof fails for a leaf, that leaf alone is asked again with the true statistics. That is the old second round, so a bad estimate costs
what every search used to cost, plus one ranking. Searches with `search_after`, with the score behind another sort key, or with more than 32
words still take two rounds.

## Figures

The example `larkspur` with 20 M rows on 14 leaves, and 3,000 searches of the mix. Rounds and bytes do not depend on the machine. The digest of
all the responses was the same before and after.

| rounds per search | before (7927e99) | after (a808cc6) |
|---|---|---|
| one word | 2.00 | 1.00 |
| two words, both required | 2.00 | 1.00 |
| two or three words, any of them | 2.00 | 1.05 |
| a phrase | 2.00 | 1.00 |
| a word with filters | 1.92 | 1.00 |
| **the whole mix** | **1.80** | **1.00** |
| bytes in all leaves' responses | 35,400 | 34,500 |

"Any of them" fails the proof most often, since a rare word's weight is the least well estimated, and there it competes with other words. Where
all words are required, a rare word leaves so few matches that the leaf sends them all.

We had feared that recounts of top terms would need the second round anyway. They did in under one search in 100, because leaves send many spare
terms with the first response.

## How it is tested

`search/tests/search/provisional.rs` compares up to 11 leaves with one, over titles from a small vocabulary, so that thousands of docs tie. In half of
its cases some leaves have other word frequencies and other lengths than the rest. We removed three parts of the proof in turn: the runners-up, the
ratio of the weights, and the allowance for the mean length. The test failed each time.

## What it does not do

In an index that is routed by a column, leaves may differ so much that the proof often fails. We have not measured that.
