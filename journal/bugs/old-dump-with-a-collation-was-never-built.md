# An index with a collation, dumped on 86db9f1a, was never built

Harm: broken promise
State: fixed

**Found by** an independent tester of operations (a model).

**How it showed.** Every build of it was refused, although an upgrade in place added `"collation": "C"`.

**Cause.** Only a row with a generation was recognised as an earlier release's.

**Fix.** Each row says which format it was built in, dumped or not.

**Test.** `a_dump_of_format_7_is_built_with_its_collation_and_a_renamed_column`.

**Cost.** None.
