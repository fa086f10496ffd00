# The cost of the many terms of prefixes and typos

Searches as one types, `random_order`, `percentiles_by_month` and the `text` family gain least on OpenSearch in `bench/run varied`.
**Six small changes saved about a tenth on some of them. OpenSearch was not run again, so no goal is shown to be met.**

## The changes

They were built and timed together, so what each gains by itself is not known. The shares are from profiles before them, at 3 million rows.

| change | the cost that it aims at |
|---|---|
| A prefix's docs are kept from matching until scoring, for up to four prefixes in a part. | Reading and uniting postings was 23% of `as_you_type`, and 28% of `bool_prefix`. |
| Over eight scored terms are found by a hash table. | The binary search was 4% of `searchkit`, and 6% of `phrase_prefix`. |
| A rare term's postings are searched for among the docs, and not the docs among them. | Up to 10% of `search_ui`. The profile does not tell that loop from others. |
| A term that a part lacks is left out of sums, and no postings are copied for it. | Copies of all kinds were 6% of `searchkit`, and 10% of `phrase_prefix`. |
| Letters that a word lacks rule a term out before its edits are counted. | 1% of `searchkit`. |
| Percentiles in buckets test a number against each prefix in 64 bits. | The search in 128 bits was 23% of `percentiles_by_month`, and its loop 10%. |

## Results

This is `varied --seed 7 --rows 2000000`, the seed that was profiled, on 32 cores with a load of 120 to 400. The ratios are of CPU per search, after over before.
`random_order` only had a function inlined, which gained nothing that we could see, so it shows the noise. The first pair is mostly noise.

| kind | before, median µs | in turn | both at once |
|---|---|---|---|
| `searchkit` | 7,742 | 0.71; 0.85; 0.97 | 0.96; 0.81; 0.83 |
| `search_ui` | 3,402 | 0.71; 0.82; 1.12 | 0.92; 0.89; 0.94 |
| `fuzzy_words` | 4,157 | 0.82; 0.83; 1.22 | 0.85; 0.91; 0.94 |
| `phrase_prefix` | 862 | 0.72; 0.93; 0.93 | 0.86; 0.87; 0.88 |
| `bool_prefix` | 857 | 0.78; 0.83; 0.91 | 0.93; 0.80; 0.88 |
| `as_you_type` | 1,071 | 0.78; 0.92; 0.92 | 0.93; 0.82; 0.84 |
| `percentiles_by_month` | 8,004 | 0.72; 0.94; 0.98 | 0.91; 0.84; 0.87 |
| `random_order` | 5,494 | 0.73; 1.00; 1.02 | 0.87; 1.05; 1.13 |

## What is left

- `random_order` spends 54% on hashing text keys. A quicker hash would change the order that a seed gives.
- `searchkit` spends 18% on following automata through dictionaries. That is cached, except in this benchmark.
- `as_you_type` spends 6% on reading text keys to break ties.
- `text/phrase` spends most on decoding and comparing positions. At this size `text/all_words` has no hot spot but waking threads, 15%. Neither was worked on.
