# Readers queued behind `drop_index` during a report

Harm: hang
State: fixed

**Found by** an independent tester of everyday use (a model).

**How it showed.** With a report open, `drop_index` waited for its lock, and every `SELECT` of the table waited behind that.

**Cause.** Readers were spared only while it waited for writers.

**Fix.** It waits for the table's users without asking for a lock, until such a wait is brief. What counts as brief grows with each round, so it cannot starve.

**Test.** `readers_pass_a_drop_that_waits_for_a_report`.

**Cost.** Under long transactions that always overlap, the drop takes a few more of them, and readers do queue in the end.
