# Comparing with real SQL

**The problem.** A histogram put the decimal 4.6 in the bucket 4.5, and every test passed. The oracle shares the engine's parser and had
the same formula, so it could not disagree.

**What was built.** `tests/suite/postgres/against_sql` draws each request as two texts, JSON and SQL, and asks both within one
REPEATABLE READ transaction that has edits of its own. Half of the requests go over HTTP with that transaction's token.

- Every column is compared in one of three SQL types: `numeric`, `float8`, or `text COLLATE "C"`. So a new column type is one entry in a list.
- One SQL query for a whole tree of aggregations would have been a second engine. Instead the query for buckets also lists each bucket's rows,
  and a sub-aggregation is checked over those rows, for up to four buckets.
- A histogram's key is found by a remainder. `floor(v / interval)` would round, since PostgreSQL limits the digits of a quotient.
- Sums of doubles are compared within 1e-13 of the sum of their magnitudes, because SQL's own sum depends on the order of rows. All else is exact.
- The time zones are ones without an ambiguous midnight, where `date_trunc` takes the later instant and a `date_histogram` the earlier.

**What it found.** It failed before the fix of decimal histograms, and passed after it. It found no other fault in the types of that time.
It does not try other spellings of a value: a uuid without hyphens and an `inet` with `/32` were found by trying them directly.

**Cost.** 2,000 requests took 5.5 s in a test build.
