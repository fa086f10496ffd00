# One client could use up every other client's pins

Harm: hang
State: fixed

**How it showed.** One address opened 10,000 pins for a day, and every other address then got 429, for other indexes too
(`one_client_uses_up_pins`).

**Cause.** There was one limit for all clients together.

**Fix.** A request for a pin names the client's address. That address is refused once it holds as many pins as are still
free. The total is doubled, so that a client by itself can hold as many as before.

**Test.** `pin_deadlines::tests::one_client_cannot_use_up_anothers_pins`.

**Cost.** `PinSnapshot` has a new field. There may be 20,000 pins instead of 10,000, and opening one counts the open
ones. Clients behind one proxy share an address.
