# No mapping could hide one member of a JSON column

Harm: security
State: fixed
Found by: an independent tester (a model)

**How it showed.** A mapping of `attrs.colour` put the private `attrs.cost` into every hit, and an exclusion of that was refused.

**Cause.** A mapping could record only whole columns as hidden.

**Fix.** Each such exclusion is kept as a field that holds nothing, so no stored type has changed. The parser adds them to the exclusions of every search, which covers all kinds of hit, and `fields` and `highlight` leave them out.

**Test.** `tests/suite/hidden_members.rs`.

**Cost.** Such a column is taken apart for each hit, and `snapdex verify` compares only the index's keys, as with any exclusion.
