# A failed rebuild replaced the connector's body, and renamed the index

Harm: loss of a definition
State: fixed
Found by: an independent tester of the connector (a model)

After a typo in `rebuild_index`, the index had the new name, and its next automatic rebuild failed for good.

**Cause.** Only the latest request was stored.

**Fix.** The accepted [definition](../connector-definitions.md) is stored apart, and the index keeps its names until a build succeeds.

**Test.** `managed::definitions::a_rebuild_that_fails_changes_nothing`.

**Cost.** A new body that a row has failed is not tried again by itself once the row is mended.
