# A test waited for a checkpoint that need never come

Harm: test fault
State: fixed
Found by: a developer, in a run of the tests (a model)

**How it showed.** `health_is_not_green_until_a_store_has_replaced_its_checkpoint` failed in its set-up under load, with a checkpoint of 57 MB where it wanted 60.

**Cause.** A checkpoint had fallen due in the middle of the load. A store does not write another for less than a sixteenth of its size.

**Fix.** The set-up waits for the size that this rule assures. What the test checks is unchanged.
