# Scores that are exact at a snapshot

## The problem

BM25 depends on three figures: the rows with a word in the field, their total length, and the rows with the word in
question. OpenSearch takes them from one shard and includes deleted documents, so a score moves with merges and
with the number of shards. Ours must be over exactly the rows of the whole index that the snapshot sees.

## What we do

- The first two figures change with a view's bits, so a view keeps them, and they cost a search nothing.
- The third is counted for each search, by running the word's postings past the view. A part with nothing hidden just
  gives the length of the list.
- With several shares, a round of its own adds the figures up before any doc is scored. It is skipped if no word is
  scored: for `size: 0`, for a sort by fields, and for words in filters. That leaves 80% of Larkspur's searches.

## What it costs

The example `larkspur` as it then was: 10 M rows in 48 parts, 6,000 fresh searches on one core, with no network. One doc
in 50 is hidden, so no part takes the short cut. Each cell has three runs, made side by side on a shared and busy
machine, where the same work varied by up to a third.

CPU for the round of statistics, in ms, over 3 shares. For comparison we took the short cut in every part, which counts
hidden docs as OpenSearch does. It is a change of one line, gives wrong answers, and was not kept.

| search | visible docs only | hidden docs too | the whole search |
|---|---|---|---|
| one word, 9,652 matches | 0.19, 0.19, 0.22 | 0.13, 0.14, 0.15 | 2.87, 2.92, 3.57 |
| two words, 55 matches | 0.36, 0.37, 0.42 | 0.25, 0.26, 0.28 | 0.63, 0.64, 0.75 |

So leaving hidden docs out costs about 0.06 ms a word. The rest of the round is looking the word up in 48
dictionaries and opening its lists, which the search must do in any case.

The whole mix, in ms a search:

| shares | rounds | mean | median |
|---|---|---|---|
| 1 | 1 | 1.85, 1.92, 2.33 | 0.56, 0.59, 0.69 |
| 3 | 1.8 | 1.98, 1.95, 2.66 | 0.66, 0.66, 0.88 |

That difference includes fetching three tops of hits instead of one, and merging the facets. On a cluster the round
also costs a message to each share and back, which is not measured here. A node with a copy of every shard avoids it.

## What we learnt

The walk along the postings is only a third of the round. The rest goes on finding the word in every part, and for
two words that round is over half of the search. Fewer and larger parts, or remembering where a word is, would do
more than any cleverness about counting.

The round has since been made to do the matching too: see [a search over many nodes](many-shares.md).

## Options not built

- **Keeping each word's count up to date** as docs are shown and hidden. Every commit would pay for every word of
  its rows, and each older snapshot would need its own correction.
- **Guessing the figures and checking them** in the round that finds the hits. Under writes the number of rows changes
  with nearly every commit, so the guess would seldom be exact. Shares would have to send frequencies and lengths for
  the gatherer to score again, with a bound on what they left out. That may pay once the extra message is measured.
