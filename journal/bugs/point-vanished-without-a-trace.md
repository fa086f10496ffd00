# A plain column's value that was no place vanished without a trace

Harm: wrong answer
State: fixed
Found by: an independent tester (a model)

**How it showed.** A `point` with its latitude and longitude swapped was left out of its field. The hit had no `_ignored`, and a search for that was refused.

**Cause.** Only an index with fields inside JSON kept `_ignored`.

**Fix.** So does every index with a `geo_point`. One that an earlier release built refuses the search until it is rebuilt.

**Test.** `tests/suite/json_values.rs`, in its table `plain`.
