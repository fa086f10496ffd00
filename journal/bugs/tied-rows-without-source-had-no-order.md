# Two rows with one key had no order if `_source` was left out

Harm: wrong answer
State: fixed
Found by: `differential::postgres_asynchronous_repeatable_read_without_copies`, in a rare run

**How it showed.** A `REPEATABLE READ` writer saw a key twice, and asked for `docvalue_fields` and no `_source`. The index and the oracle listed the two rows in opposite orders.

**Cause.** Such a tie was broken by the printed `_source`, which both rows lacked.

**Fix.** The columns that `fields` and `highlight` read break it too, and then `_ignored`, `_explanation` and the inner hits, so two hits that still tie are printed alike.
At first those three were left out, and the comparison with the oracle let such hits swap. It then failed by chance when a page ended between them. It now allows no difference.
Scores break such a tie only if the request needs them. The oracle used to compare them always, and the index computes none for a sort by a field.

**Test.** `a_key_that_is_seen_twice_has_one_order` in `crates/engine/search/tests/search/rounds.rs`, and `rows_with_one_key_have_one_order_whatever_their_hits_differ_in` in `tests/suite/tied_rows.rs`.
