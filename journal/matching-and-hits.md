# Matching, and hits by bounds

**Decision:** a share first finds all of its matches, as cheaply as it can, and then picks hits from them by bounds. It
does not prune while it matches, as engines do that need no exact total.

The ceilings of "ORs and phrases again" have since been [replaced](bitmaps-and-max-score.md), as has the scan of a column for a range.

## The problem

Without any facet, a search of the Larkspur mix cost 510 µs at 10 M rows, and a one-word search 700. The profile was
flat: each match was decoded three times (to count the word, to match and to score), tested against the view twice,
and then had its length fetched, was scored with two divisions, and was compared as a 128-bit number. Only twenty of
ten thousand were ever hits.

The usual cure is to skip matches that cannot be hits. We may not: the total, the facets and the word's document
frequency at the snapshot all need every match. But they need only its *number*, which costs about a nanosecond. So the
expensive part is skipped, and the cheap part is kept.

## How it was measured

With `crates/engine/search/examples/larkspur --no-facets`: 10 M rows in nine parts, from the body's text to the response's. The
machine was shared and busy, and the same binary varied by up to a factor of two, so read each row only against the
size of the change. Every step gave the same digest of all responses.

| mean µs a search | all | one word | two words | browse | seller | bytes a version |
|---|---|---|---|---|---|---|
| before | 510 | 699 | 217 | 789 | 457 | 97.0 |
| matches first; impacts and zones; ranks before labels; `_source` by column | 346 | 511 | 173 | 386 | 304 | 97.3 |
| the better contenders stay when ties are labelled | 204 | 209 | 134 | 296 | 242 | 97.3 |
| bands; patched gaps; words looked up in all parts at once | 183 | 185 | 116 | 284 | 187 | 92.4 |

Scanning a dense stretch as a bitmap came after the new counting, so it has no row of its own. With facets and their
cache, browsing then cost 299 µs, about what it had cost without any facet.

## What was done

- **Impacts.** No score can be stored, since every commit moves the statistics. But a block of postings can store its
  shortest doc, its shortest doc that repeats the word, and its highest frequency: three bytes, which bound the score at
  any snapshot. In short texts the best hits are nearly all repeats, so most blocks are never opened for scoring.
- **Zones.** A sort by a number visits zones of 128 docs best bound first. In doc order, "newest first" over rows that
  were written in order of time would make every doc a new best.
- **Ranks before labels.** A contender is one integer until the end. Before, every tie with the worst hit had its key
  read and a label written.
- **Runs.** A term of the field that a segment is sorted by is a range of docs. It narrows the other clauses, and its
  postings are not read.
- **Bands** replace the list of docs in order of value: postings for each few hundred docs' worth of values, checked on
  the column. **Patched gaps** suit words that come in bursts, as they do in a sorted segment. Together they saved 4.9
  bytes a version.

## Wrong guesses

- The first version with impacts hardly helped one-word searches, and I suspected loose bounds. The bounds were fine.
  When ties filled the list of contenders I labelled *all* of them, the good ones too, so the list never again held
  twenty better than the tie, and the bar never rose. The answers were right all along; only the profile showed it.
- I planned MaxScore for words joined by OR, and did not build it. Exact document frequencies read every posting anyway,
  so skipping could save only a constant factor. Adding up scores in a window of docs is one pass, in order.
- I hoped to do without a hash table for the dictionary, by taking the steps of all parts' binary searches together
  (`eec2187`). With 60 shards, lookups were still 40% of a search. A table on the heap, at about seven bytes a term, won
  each of three runs in turn: 2,407, 2,125 and 2,339 µs against 3,621, 2,658 and 3,004 with 540 parts; and 164, 153 and
  163 against 221, 175 and 169 with nine.

## Real text

All that was shaped on titles of eight rare words, and on the passages of `bench/run text` it lost to OpenSearch. The
same rows and searches, in four segments with one doc in 53 hidden, 100 searches of each kind, on the same busy machine:

| mean ms a search | matches | before | after |
|---|---|---|---|
| any of 10 to 50 words | 554,000 | 35.3 | 3.6 |
| any word of a sentence | 1,182,000 | 14.0 | 2.9 |
| any of 3 words, sorted by a keyword of 1.3 M values | 138,000 | 7.4 | 1.3 |

- A block of postings whose docs are close together is now a bitmap, so "the" is counted and united by whole words.
- With several words, real scores are added up, and not ceilings. A block's shortest passage is far shorter than most.
- A sort by keyword compares ordinals within a segment, and reads the text only of those that lead.
- Most of the first row was one bad rule: prospects were used only if there were under four postings a match, and a
  query that repeats a common word has more. The scorer's cost is matches *times words*, and the rule now says so.
- Words go unread while together they could give half of a hit's score. Shares of 0.25, 0.4 and 0.55 gave 5.0, 3.5 and
  2.9 ms for sentences, and made no difference to the first row.

## ORs and phrases again

On a node, OpenSearch still won on ORs with no facets, and tied on phrases. The engine alone, over 2 M such passages in four
segments, 400 searches of each kind, four times over. Both binaries ran on one core at once, and the answers were equal.

| CPU seconds | before | after |
|---|---|---|
| any of 10 to 50 words | 4.42 | 3.03 |
| any word of a sentence | 3.48 | 2.06 |
| a phrase of 3 words | 3.35 | 1.71 |

- **A phrase goes a word at a time.** The rarest word's occurrences are thinned out by each other word in turn, and a block's
  frequencies are summed once. Before, every doc was sought three times in every word.
- **Three ceilings** in place of real scores for every posting: see `scoring/prospects.rs`. Alone, they gained next to nothing,
  and nor did any of eight settings of which words go unread.
- **A first bar.** Handing the search its own final bar took a third off, which showed where the time went: the bar rose too
  slowly. So the docs that score most by the rarest words are now scored first, and a bar is set before anything is offered.
- Bitmap blocks are united straight from the file, and postings are prefetched six blocks ahead, which gave up to 5%.
  A few docs are merged into one long list without a sort.

## Other shapes

Thirty-seven requests of other shapes, at 10 M rows, best of three each. Three common ones were mended: zones of the
primary key took `match_all` from 37 ms to 1.8 and a page by `_id` from 48 to 5.0, and working `must_not` out on whole
words of the bitmap took it from 74 to 1.9. These remained slow: all rows sorted by a field of ten values (110 ms, since a
million ties are labelled) or by a keyword (38 ms); a range of dates with no other clause (27 ms, since dates have no
bands); and `terms` ordered by a metric, over 183,000 matches (162 ms). They were mended later:

| ms at 50 M rows, no cache | before | after | how |
|---|---|---|---|
| all rows by a number with ten values | 537 | 12 | ties are told apart by rank and key, and whole zones by their least key |
| by a keyword with five | 2,432 | 16 | the same, over the postings of the first terms |
| by a keyword with 50,000 | 197 | 22 | the same |
| one week of dates | 141 | 61 | numbers of over 25 bits are scanned four at a time. Repeated, it takes 12. |
| 50,000 terms by a metric, over a million matches | 503, 632 | 76, 74 | a cube needed 32 rows a term, and now needs 8 |

## Can the tests fail?

`tests/search/bounds.rs` compares with the scan on 20,000 uneven rows. It caught each of six mistakes that were put in
by hand: a bar 1% too high, a skipped word or a constant left out of the ceiling, a zone dropped on a tie, a band taken
as exact, and NULLs left out of a zone's bounds.
