# A rebuild that added a field showed the columns that `_source` excluded

Harm: security
State: fixed
Found by: an independent tester (a model)

**How it showed.** A body with `properties` and no `_source` put an excluded `email` into every hit, with no notice.

**Cause.** Such a body replaced the whole of `mappings`.

**Fix.** `_source` stays, apart from the options that the body gives. A `null` no longer resets it either, since that is what a missing value becomes in SQL.
A tester then showed that the kept names can mean other columns after a restore. If the columns are in doubt, the body must give them again.
The stand-in remembered only which mapped columns were hidden, so it now stores `_source` as it was given.

**Test.** `keeps_what_is_left_out` and `asks_for_the_source_after_a_restore` in `tests/suite/rebuild_bodies.rs`, and `crates/common/query/tests/parsing/merging.rs`.

**Cost.** To show every column again, a body must say `"excludes": []`.
