# On the stand-in, a pin outlived its index or an upgrade

Harm: other
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** After `drop_index`, or an upgrade that rebuilt the index, a pin answered only 404. But it kept the stores' dead versions for up to a day.

**Cause.** The stand-in's pins are in its log, and only expiry ended them.

**Fix.** It now shares PostgreSQL's rule, by which such a pin ends after 30 s without use (`link/orphaned_pins.rs`). A leader that finds an index of another release ends its pins at once.

**Test.** `an_idle_pin_ends_once_its_index_is_gone` in the store's tests, and `upgrade::pins::they_end_at_once`.

**Cost.** None.
