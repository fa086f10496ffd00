# `ids` missed a `char(n)`, an address or a `citext` as SQL spells it

Harm: loss
State: fixed if the key's column is mapped
Found by: an independent tester (a model)

**How it showed.** A `DELETE` of all but some `ids` removed those too, when they were a padded `char(8)`, `10.0.0.1/32`, or a `citext` in lower case. A `term` missed `10/8` and `010.000.000.001`.

**Cause.** A primary key knows all these types only as text. Addresses were read by Rust's strict parser.

**Fix.** A key is respelt by its column's type, and a `citext` key is looked up in its keyword. IPv4 is read as PostgreSQL reads it. The type of a key's column is known only if that is mapped: to record it for every key needs a new stored format.

**Test.** `a_key_or_an_address_may_be_spelt_as_sql_takes_it` in `tests/suite/search_answers.rs`. The script of this name in `tests/known-issues/search` shows what is left.
