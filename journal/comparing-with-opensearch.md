# Exact histograms, boolean scores, and the comparison with OpenSearch

## The problem

The oracle shares the engine's parser and formulas, so a request that both misread passed every test. Trying reported
problems by hand, with SQL and OpenSearch 3.9 as judges, gave wrong answers with a 200: 26 of 51 buckets of ratings
differed from `GROUP BY`, a yearly histogram had 54,948 buckets, and a common flag outranked a rare word.

## Histograms of integers and decimals

The parser now gives the interval and the offset as whole units of the finest scale among them and the field, and
steps are found by integer division.

- Big integers for every step would have no limit, but keys are `i128` all through the engine. Instead a key has at most 38
  digits. A value beyond that gets a marker as its step, and the root refuses a response that has such a bucket. Refusing
  in the parser was not possible, since a field's type does not say how large its values are.
- The loop over a block still divides doubles, because integer division is not vectorised. It is exact while every operand
  is a whole number below 2^49. Larger numbers take `i128` division, one at a time.
- Keys stay in OpenSearch's form, `50.0`, except beyond 2^53, where a point would make clients read a double and page wrongly.

## Boolean scores

A boolean has no postings, so it could not be scored as a word. But its BM25 is the same in every row. A leaf counts
the rows with the value and with any value, through the match cache, and replaces the clause with a constant once it has
the whole index's counts. Score tiers and pruning then needed no change. The cost is a second round with several leaves,
since provisional scores do not cover booleans. Filters are not affected.

## The comparison

The first run differed in 1,124 of 4,801 requests. These were our faults, and are fixed:

- `terms` and `range` for one boolean are scored like `term`.
- `extended_bounds.min` extended a histogram upwards too, and `max` downwards.
- A field named twice in `multi_match` had the product of its boosts, and not the last.
- `basic_date_time` printed `-0330` for `-03:30`.
- `missing` and bounds could not be written in a number `format`.

Most of the rest were OpenSearch's, and took longer to tell apart:

- Its `scaled_float` reads 35 back as 0.35000000000000003, and a descending sort on one missed the top rows. So it is given
  decimals as `double`.
- It counts an `exists` on a text from the terms' statistics, but finds the hits by norms. We first took that for a
  difference in `range` without bounds, and "fixed" ours, which the next run showed to be wrong. A `post_filter` avoids the shortcut,
  but then a sorted `match_all` gave too low a total with `"relation": "eq"` until `track_total_hits` was set.
- Even with one shard, `terms` with `min_doc_count` loses buckets. `shard_min_doc_count` did not help, and `shard_size` did.
- Its filter rewrite caused a new kind of wrong bucket every 30,000 requests or so. We excused two kinds, and then turned it off.
- It ran out of a 2 GB heap on histograms that Snapdex refuses for their buckets, so those are not sent.

Excusing a whole request whenever a known difference could apply would have left little to compare. So a difference is undone
where possible, by rewriting OpenSearch's request or taking one member out, and otherwise excuses one aggregation or page.
Three requests in four find rows and are compared in full.
