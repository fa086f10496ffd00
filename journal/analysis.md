# Analysers that give OpenSearch's terms

## The problem

"boot" did not find "boots", and Thai was indexed letter by letter, so the word for cat matched those for dog and cow. The oracle
could not see either, since it shares the tokenizer. Only Lucene itself could be the judge.

## The standard tokenizer

It used to filter the pieces that `unicode-segmentation` cuts. Adding a rule for Thai would have left other differences: Lucene has
its own grammar for emoji, is built from Unicode 12.1, and cuts a long word where its buffer ends, and not every 255 characters.
So the grammar is now a DFA over 30 classes of characters, which come from `regex-syntax`'s tables, limited by age.

Each of 210,000 code points was tried in 15 contexts against Lucene 10.5.1. That found 15 ranges that Unicode has reclassified, which
are now exceptions. After that, none of 1.8 million lines differed: 1.4 million translated messages in some 190 locales, and 400,000 random ones.

## Stemmers

The first guess was that any Snowball crate would do. It was wrong, because Snowball changes between releases. These are the words of
each language's translated messages whose stems differ from Lucene's:

| crate | English (170,378) | French (28,261) | German (33,389) | Russian (25,560) | languages with no difference |
|---|---|---|---|---|---|
| `rust-stemmers` 1.3 | 11 | 23 | 219 | 477 | 10 of 17 |
| `snowball_stemmers_rs` 1.1 | 80 | 1,229 | 701 | 0 | 13 of 25 |
| `waken_snowball` 0.1 | 52 | 1,229 | 428 | 0 | 18 of 25 |
| `tantivy-stemmers` 0.4 | 0 | 0 | 219 | 0 | 23 of 24 |

The last is pinned. Respelling `ae` as `ä` before its German stemmer still left `system` different, so that one is written out, as are
Porter's (Snowball's `porter` is not Lucene's) and the light stemmers.

## Bounding the cost

A node analyses a row after it has committed, so it cannot refuse one, and dropping tokens would give wrong answers. Analysing in
the trigger as well would make every write pay twice. Instead tokens are streamed, and each part states its worst growth, which
`create_index` multiplies and limits. The bound is loose: it stops n-grams of n-grams, but Searchkick's n-grams of 1 to 50 still make 50 tokens of each character.

## Scores

Lucene leaves stacked tokens out of a row's length, but not out of the field's mean length. A segment has one column of lengths for
each field, so a field whose analyser can stack gets a hidden second field that only counts. Segments and views needed no change.

`SynonymQuery`, `MultiPhraseQuery` and `SpanNearQuery` are one query here, `Spans`. Two bounds had to change for it. A phrase's weight
includes terms that only other leaves have, so the ratios of a leaf's own terms no longer bound its score. And a term can now
be more frequent than its row is long.

Some of Lucene's oddities are kept, because a search must find the same rows: a phrase over a graph loses the gaps between its steps,
and `shingle` can drop the last word after a stop word.
