# Two rows with one key had no order if `_source` was left out

Harm: wrong answer
State: fixed, apart from the cases below
Found by: `differential::postgres_asynchronous_repeatable_read_without_copies`, in a rare run

**How it showed.** A `REPEATABLE READ` writer saw a key twice, and asked for `docvalue_fields` and no `_source`. The index and the oracle listed the two rows in opposite orders.

**Cause.** Such a tie was broken by the printed `_source`, which both rows lacked.

**Fix.** The columns that `fields` and `highlight` read break it last. Two such rows that differ only in `_ignored`, `_explanation` or their inner hits may still come in either order, which the comparison with the oracle allows for.
Scores break such a tie only if the request needs them. The oracle used to compare them always, and the index computes none for a sort by a field.

**Test.** `a_key_that_is_seen_twice_has_one_order` in `crates/engine/search/tests/search/rounds.rs`.
