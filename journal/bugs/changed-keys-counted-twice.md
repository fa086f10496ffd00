# Changing the keys of 12,000 rows passed the limit of 20,000 rows

Harm: refusal
State: fixed
Found by: an independent tester of the connector (a model)

The search got 53000.

**Cause.** Old and new keys were counted together, and each key's text twice.

**Fix.** They are counted apart, and the notes may take 10 MiB.

**Test.** `managed::own_edits::a_row_counts_once_although_its_key_changes`.

**Cost.** A very large writer notes keys for longer before it stops.
