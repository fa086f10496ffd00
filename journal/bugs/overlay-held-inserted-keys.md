# One search after inserting long keys took several times a node's memory

Harm: crash
State: fixed
Found by: an independent tester (a model)

**How it showed.** A transaction inserted 500,000 rows with keys of 2 KB, and searched once. A node of 256 MiB took 1,263.

**Cause.** The overlay kept the text of every changed key, but `--change-memory` counts that only for side records.

**Fix.** A key of over 48 bytes that has only been inserted is known by a seeded hash of 128 bits. Counting the text in the budget would have refused loads that work today and never search.

**Test.** `an_overlay_does_not_hold_the_text_of_inserted_keys`.

**Cost.** Two SipHash passes over each long key, in a writer's own searches.
