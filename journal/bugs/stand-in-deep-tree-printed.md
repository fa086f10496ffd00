# Printing a deep syntax tree overflowed the leading store's stack

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `printing_a_deep_tree_overflows_the_stack`.

**Cause.** The binder printed types for errors, and defaults for the catalogue, before it had checked their depth.

**Fix.** An unsupported type is not printed, and a default is printed only after it has been bound.

**Test.** `deep_trees_are_not_printed`.

**Cost.** The error for an unsupported type no longer names it.
