# With the connector, the slot left on a former primary is never synchronised, so switching back rebuilds every index

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: no rebuild, or a warning from the status that names the slot. Got: the former primary logs "same name slot ... already exists on the standby", and synchronises no slot. Its own holds WAL until it is lost. Switching back rebuilds every index, and the status had said nothing.

**Cause,** as read from the code or the manual. Nothing drops the slot on a server that has become a standby.

**Test.** [`the_slot_left_on_a_former_primary_stops_its_synchronisation`](../../tests/known-issues/connector/the_slot_left_on_a_former_primary_stops_its_synchronisation.py) has the steps, and is expected to fail.
