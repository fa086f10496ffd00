# Values inside JSON were misread, or left out with no trace

**Symptom.** The date `"1999"` was indexed as 1,999 milliseconds, although a request read it as the year. 7.5 was left out of a `long`. 3.3000000000000003 in a `scaled_float` failed the `INSERT`, and 1e39 in a `float` became infinity.

**Cause.** Rows had their own reader, which ignored the field's `format`, tried milliseconds first, and took only what it could hold exactly.

**Fix.** Rows [share the requests' reader](../values-inside-json.md), and coerce as OpenSearch does. What still does not fit is listed in `_ignored`. Indexes with fields inside JSON have a new storage version, so their database rebuilds them.

**Tests.** `tests/suite/json_values.rs`, `tests/suite/upgrade/json_values.rs` and `tests/opensearch/mappings.rs`.
