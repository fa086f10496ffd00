# A policy showed hidden rows through a field that loses values

Harm: security
State: fixed
Found by: an independent tester of tables (a model)

**How it showed.** Under `place IS NULL`, a search showed a row whose point was off the globe. Under `code NOT IN (…)` with a padded `varchar`, it showed the blocked row of a table whose `char(3)` key was not mapped.

**Cause.** The translation listed the fields that it distrusted, and accepted the rest. A `geo_point` leaves invalid points out, and `ids` compares padding.

**Fix.** It lists the pairs of column type and field type that keep every value, and refuses the rest. An unmapped key is compared only with values that have one spelling.

**Test.** `a_point_off_the_globe_is_not_taken_for_null` and `an_unmapped_key_is_not_compared_with_a_padded_text` in `tests/suite/postgres/policy_types.rs`.

**Cost.** `IS NULL` on a place or a vector is refused. So is comparing an unmapped key with a text that ends in a space; mapping the key as a `keyword` allows it.
