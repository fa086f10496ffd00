# A restored table's former key showed a private column in `_id`

Harm: leak
State: fixed
Found by: a developer (a model), while changing the rule for restores

**How it showed.** By reading: a dump from when the primary key had a private column was built with that key.

**Cause.** Only the mapped columns were compared.

**Fix.** A restored table's key may have only columns that the index showed.

**Test.** `managed::column_marks::a_dump_from_before_a_renaming_or_another_key_needs_a_body`.
