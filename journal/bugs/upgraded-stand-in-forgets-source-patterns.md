# The stand-in has forgotten the `_source` patterns of an index from an earlier release

Harm: leak
State: open
Found by: an independent tester (a model)

**How it shows.** A rebuild that maps another column shows it, though `excludes` had a pattern that fits it, or `includes` lacked it.

**Cause.** Earlier descriptors have only the columns that were hidden.

**To try.** Ask for `_source` when such an index has hidden columns and a rebuild adds one.

**Test.** [A known issue](../../tests/known-issues/operations/an_upgraded_stand_in_forgets_the_patterns_of_source.py).
