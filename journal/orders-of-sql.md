# Orders that differ from SQL's

`size >= 'medium'` on an enum found `small`, since a keyword holds the label and compares bytes. Addresses had the same fault, and so had every text in a database whose default collation is a language's,
which most have. A median of two values was the higher, which is neither of SQL's definitions. Only the chosen designs were built, and the others have no figures.

## Enums and addresses

- **Store the rank.** `ALTER TYPE … ADD VALUE … BEFORE` changes ranks and today needs no rebuild. Every existing index would need one, and keywords would print something else than they store.
- **Send the labels with each search,** and turn a range into `terms`. That serves ranges, but a sort needs a table from ordinals to ranks in every collector, and addresses gain nothing.
- **Chosen: refuse in the parser.** A mapping has always had its columns' types, so this holds for every existing index, for views, and for any place in which a query or a sort can stand.

A field's own `"collation": "C"` accepts the order of the text. That of the whole mapping does not: users add it for their texts, and the upgrade from format 7 added it unasked.

Every order of buckets ends with `_key` ascending, and Java's clients spell that out. Refusing it would refuse their plain facets, so only a leading or descending `_key` is refused.
`_id` keeps the order of its text where the key has an enum or an address. Paging, scrolls and `verify` need some total order, and a mapping does not have the types of unmapped key columns.

A uuid and a `char(n)` do order as their texts, but a range's bound was not respelt as a `term`'s is, so an upper-case uuid or a padded text fell in the wrong place.

## The database's collation

The nodes did not know it.

- **Put it in the mapping.** Stored mappings lack it, so nearly every index in a real database would be rebuilt at the upgrade, with its searches refused meanwhile.
- **Ask the database when a request has such a range.** That costs those requests a round trip, and fails on a standby whose primary is down.
- **Chosen: send it with the snapshot,** as row-level security is. It is one byte for an index in a bytewise database, and otherwise adds the names of the columns that declare a collation, which are usually none.

Leaves parse the body again and are not told. So the parser does not judge, but lists the keywords that have a range, and the root checks the list. The cache of parsed aggregations keeps that list too.
Looking for `Query::Range` in the parsed request would not do: a `prefix` is one too, and a range that is empty by bytes has become `Query::None`.

## Percentiles

`percentile_disc(f)` is value number `ceil(f * n)`, worked out in doubles. We follow its rounding, by which 7% of 100 values is the eighth. `f` must be the double that SQL reads:
99.9 / 100 is above 0.999, and chose the last of 1,000 values. The comparison with OpenSearch asks it for percents that are 10⁻⁷ less, so that the values are still compared exactly.
