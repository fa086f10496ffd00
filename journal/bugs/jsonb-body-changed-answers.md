# A `jsonb` body gave other answers than its text

Harm: wrong answer
State: fixed
Found by: an independent tester (a model)

**How it showed.** A running total added up only one page of buckets, and an `order` of two keys gave other top buckets.

**Cause.** `jsonb` puts shorter names first. Pipelines run in the order of their members, and so do the keys of a `sort` or an `order`, and the `fields` of a `highlight`.

**Fix.** The functions that take `jsonb` mark the body, and the parser refuses a marked one where the order of two members could change the answer. Two queries with one `_name` were suspected too, but the parser reads queries in an order of its own.

**Test.** `tests/suite/sql_bodies.rs`, with the extension, the connector and the stand-in.

**Cost.** Such a body must be passed as `json` or `text`, or use arrays. A `jsonb` that the caller casts to `text` cannot be recognised.
