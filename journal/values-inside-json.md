# Values inside JSON

## The problem

A row's JSON had a reader of its own, which took a value only if nothing was lost. It [misread a year, dropped 7.5 from a `long`, and failed an `INSERT`](bugs/json-values-were-misread.md)
for a computed price. Nothing showed which rows had lost a value.

## Decisions

| question | options | choice |
|---|---|---|
| Who reads a date? | Teach the second reader about years, or share the first. | The requests' reader moved into the schema crate. So every readable `format` works inside JSON, and the two cannot drift apart. |
| A date that is not in the field's `format` | Ignore it, as OpenSearch does, or try ISO 8601 and milliseconds, as the last release did. | ISO 8601 is kept, since views write it. Milliseconds are kept only with 12 or 13 digits, or `20270304` would again land in 1970. |
| The JSON number 1999 | Milliseconds, as in our requests, or the year, as in OpenSearch. | The year. A request's rule exists so that sort values read back, which does not concern a row. |
| Rounding a `scaled_float` | Multiply a double, or round the decimal text. | The text, with halves going up as in Java's `Math.round`. A `numeric` column still refuses, since its answers must equal SQL's. |
| Where `_ignored` lives | A new field type or option, or a keyword with no origin. | The keyword. No stored type changes, and queries, aggregations, restrictions and merges need no new code. |
| Which indexes have it | All, or those with fields inside JSON. | Only those, so the others keep their segments and their speed. Elsewhere `exists`, `term` and `terms` match nothing. An index whose only fallible field is a `geo_point` on a plain column refuses them, since "nothing" could be wrong. |
| How a hit gets it | Fetch the JSON and read it again, or read the stored names. | The stored names, which cost one lookup in a column that is nearly always empty. |

`_ignored` is worked out in a second pass over a row's JSON fields. Recording failures in the first pass would save that, but a row and each of its children are separate documents,
and the oracle reads fields in any order. The cost has not been measured.
