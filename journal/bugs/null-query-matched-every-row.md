# A query that was `null` matched every row

Harm: loss
State: fixed
Found by: an independent tester (a model)

**How it showed.** A `DELETE` by `snapdex.hits('t', jsonb_build_object('query', saved.query))` emptied the table when the saved query was NULL. An empty text, a `null` in a `bool`'s `filter`, and a `restriction` that was `null` meant every row too.

**Cause.** Every `null` was taken for a member that had been left out, in the wrong belief that OpenSearch does so.

**Fix.** An option of a search may be `null` only if its parser lists it so. SQL, a `restriction` and a key's filter take no `null` in a query at all. [The design](../bodies-that-say-nothing.md) has the rest of the audit.

**Test.** `tests/suite/sql_bodies.rs`, with the extension, the connector and the stand-in, and `crates/common/query/tests/parsing/missing_values.rs`.

**Cost.** A client that sent `"search_after": null` for its first page, or SQL that passed NULL for an open bound, must leave the member out.
