# The top products by a sum of doubles were refused on idle nodes

Harm: needless refusal
State: fixed
Found by: an independent tester (a model)

**How it showed.** The top 100 of a million products got 429 on six idle nodes of 2 GiB.

**Cause.** A round was sized at 128 bytes for each group. An exact sum of doubles alone takes about 140, and a group can have six metrics.

**Fix.** A round is sized by its metrics' states too.

**Test.** `a_round_of_sums_of_doubles_fits_the_roots_memory` in `crates/engine/search/src/reduce/reducer.rs`.

**Cost.** Where memory limits a round, such a search takes about three times as many.
