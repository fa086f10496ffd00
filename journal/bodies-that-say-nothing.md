# Bodies that say nothing

`snapdex.hits` drives `UPDATE` and `DELETE`. Testers emptied tables with a query that was `null`, a body that was one comment, and `NOT _id:>5`. In each, a part of the request went missing, and what was left meant every row.

## The rule

| where | `null` |
|---|---|
| an index's definition | is the same as leaving the option out, since stored bodies may have it |
| a search over HTTP | is refused unless the parser lists the option with a `?`, as it does where OpenSearch takes one |
| a search in SQL, a `restriction`, a key's filter | is refused in a query even there |

The check is where an object of options is opened, so a new option refuses `null` unasked. The members at the top of a body are checked as soon as it is read, because a page of `snapdex.hits` replaces `size` before the parser sees it.

## Options

- **A walk over the JSON** needs no flag in the parser, but cannot tell a `range`'s `from` from a search's, or a query from a `meta`.
- **Letting SQL keep a `null` bound beside a real one** refuses less. But `{"gte": start, "lt": NULL}` deletes everything from `start` on, where SQL's own comparison deletes nothing.
- **Refusing every object whose order matters, whatever its type,** needs no mark for `jsonb`. But pipelines have no form as an array, so nobody could have asked for two.

## The audit

These also became "all" or "none", and are now refused: a blank line of `_msearch`, `_count?q=` beside a query, and in SQL or a `restriction` an `ids` without `values`, and a `bool` that asks for one of its `should` and has no positive clause. At first an empty `filter` beside the empty `should` let it pass, and a tester emptied a table with that.

These stay, with or without `must_not`, because each is the right answer to what was asked, and is OpenSearch's:

| request | matches |
|---|---|
| `{}`, or a `bool` or `function_score` with no condition, or an empty `filter` or `must` | every row: all of no conditions hold |
| an empty `terms`, `ids` or `dis_max`; a value or a key that the type cannot hold | no row |
| a text with no terms | no row, unless `zero_terms_query` says otherwise |
| an empty `prefix`; a `range` with no bounds | every row with a value |
| a pattern that fits no field's name; `ignore_unmapped`; `lenient` | no row |
| `_search?q=` beside a query | what `q` matches |

A key's filter refuses those of them that hide no row.
