# A long script took gigabytes of a store's memory

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `a_long_script_exhausts_memory`.

**Cause.** Every statement's tree, of about 13 kB, was built before any was charged.

**Fix.** Beyond its first 16 statements, a script keeps only their tokens. Each statement is charged as it is read, and a large tree is charged while it grows.

**Test.** `a_long_script_does_not_hold_the_trees_of_all_its_statements` and `parsing_stops_as_soon_as_it_takes_too_much_memory`.

**Cost.** The later statements of a script are parsed twice.
