# Ranges and sorts of enums, addresses and collated texts differed from SQL's

Harm: wrong answer
State: fixed

**How it showed.** `size >= 'medium'` on an enum found `small`. In an `en-US` database, `name < 'M'` missed `apple`. The median of 10 and 20 was 20.

**Cause.** Keywords compare bytes, and only a collation that a column declared was checked. The comparison with SQL cast every keyword to `text COLLATE "C"`, and so agreed.

**Fix.** Such a request is refused with its remedy (`query/parse/keyword_order.rs`). A range's bound is respelt as its uuid or `char(n)` would be, and a percentile is `percentile_disc`. [The design](../orders-of-sql.md) has the options.

**Test.** `tests/suite/postgres/orders.rs`.

**Cost.** A `range` on a text keyword in a language's database needs `"collation": "C"` in the mapping.
