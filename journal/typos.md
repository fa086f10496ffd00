# Typos that no invisible row can steer

## The problem

A fuzzy word or a phrase prefix stands for the first `max_expansions` terms of a dictionary. Our dictionaries also hold the terms of deleted, aborted
and uncommitted rows, and each shard has its own. Cutting there, as OpenSearch does, would make an answer depend on merges and on sharding.

## Rewriting after one round

Terms are ordered by their text alone, so a term among the index's first N is among the first N of every leaf that has it. One round therefore gives the
exact terms and their whole document frequencies. It also counts the query's other terms, so the next round scores with the true statistics: two rounds in all,
and no message if one node has all the shards. `min_score` and `cross_fields` use the same round.

The request is then rewritten to plain queries. Lucene's blended idf becomes a factor in each term's boost, so the scorer, its bounds and the caches did not change.
`boosting` and both query strings are only parsed.

Considered, and not built:

- Letting each leaf search with its own expansions, and checking afterwards. Every term has the idf of the commonest, so the hits would still need a second round.
- Filling the expansions into the parsed request in place. Parsed aggregations are shared between requests, so one snapshot's terms could have reached another.

## Finding the terms

CPU per search in µs, from `bench/run varied --seed 7 --rows 3000000 --kinds typing/`, with caches off. The vocabulary is a hard case: a million words of seven letters,
each with about 1,400 others within two edits. Each figure is one run on a machine that was overloaded by other work. Kinds that did not change moved by up to 25% between runs.

| step | `fuzzy_words` | `any_case` | `wildcard` | `searchkit` |
|---|---|---|---|---|
| OpenSearch | 29,578 | 913 | 3,105 | 49,898 |
| an automaton that gallops through the sorted terms | 19,272 | 1,087 | 2,010 | not run |
| a trie on the heap, and edits counted by the automaton | 9,234 | 482 | 2,443 | 13,306 |
| one edit first, and two only up to the last term that fits; no filter for a nested disjunction | 4,304 | 348 | 1,998 | 8,452 |

I had guessed that building the automaton would dominate. It was under 1%, and galloping was 69%: each rejected prefix cost several cache misses.
The trie does nothing for a leading `*`, which must read every term. That kind costs 0.64 of OpenSearch's CPU, and `as_you_type` 0.59, against a goal of 0.5.
The latter reads a prefix's postings once for matching and again for scoring, and breaks very many ties by text keys.

## What the comparisons found

- The oracle showed that a sloppy phrase can be more frequent than its first word, which broke the bound that pruning used. It also showed that the cache of sorted docs ignored `min_score`.
- Lucene merges equal terms of nested disjunctions although their faked frequencies differ. OpenSearch's shortcuts for four aggregations ignore `min_score`, and its phrase suggester
  smooths in another way once a shard has one segment. We copy none of these, and the manual lists them.
- The suggesters' ranking is written once, as a function of counts. The oracle checks the counts, and OpenSearch checks the ranking.
