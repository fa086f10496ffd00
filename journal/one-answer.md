# One answer, from two implementations

**The problem.** The index is checked against `snapdex.scan`. If the two may differ in the last digit
of a score, the check needs a tolerance, and then hits that nearly tie may swap places and it needs
another. A real mistake can hide in either.

**What we did.** `docs/search.md` fixes every byte of a response, down to the order of the float
operations, and the check is equality of text. To keep that affordable, the parser brings thirteen
kinds of query down to eleven small nodes, of which only two have a score of their own. Every bound
becomes a half-open range in the field's own type, a prefix too. No other design was built.

The price is that the parser, the tokenizer and the printing of `format`s are shared, so the check
cannot see a mistake in them. They have tests with values worked out by hand. Date rounding, which
the index takes from the parser's crate, is written a second time in the scan.

**Where we had to choose.**

- A `term` on a keyword scores 1, not BM25. OpenSearch changed this in 3.0 (its pull request 17889).
- A missing sort value is `null`. OpenSearch prints the largest `long`, which a `bigint` can hold, so
  paging with it could skip or repeat rows.
- `histogram` works in doubles as OpenSearch does, so 0.3 with an interval of 0.1 is in the step
  before. `range` and `terms` are exact.

**What went wrong.** The first calendar stopped where `jiff`'s timestamps do, a day before the end of
9999, so the common "never" of 9999-12-31 was counted on the wrong day. Both sides followed the
specification and agreed; it was found by reading. Dates are now moved by whole 400-year cycles.

**Measured,** on a shared and busy machine (load 30 on 32 cores), one run each.

| | |
|---|---|
| seeds 0 to 4,999: 200,000 random searches and their next pages, on one share and on 1 to 7 | no difference |
| three mistakes planted in the scan (length rounding, `after`, clock changes) | each caught by the default 200 seeds |
| reading a Larkspur search, the mean of 20,000 | 19 µs, of which the JSON takes 11 |
| scanning 10 M Larkspur rows on 16 threads: no match; the finance report; a search by words | 1.4 s; 2.8 s; 4.0 to 4.8 s |
| the most memory that any of those scans took | 281 MiB |

The scans made their rows as they went, which is nearly all of the 1.4 s. A search by words reads them twice.
