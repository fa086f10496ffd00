# A new slot waited for writers whose searches waited for it

Harm: hang
State: fixed
Found by: the checker of the promises

**How it showed.** After a promotion or a lost slot, the connector took 51 to 69 s to create its slot, beside writers that search their own edits.

**Cause.** That waits three times for all open writers. Each search of theirs waited 10 s for the connector, and others queued behind their locks.

**Fix.** Once the slot has taken 2 s, searches with a token are refused at once. Every index is stale by then anyway.

**Test.** `managed::unreported_changes::a_writers_search_does_not_wait_for_the_new_slot_that_waits_for_it`.

**Cost.** A reader's search that might have outlasted both the slot and a small build is refused too.
