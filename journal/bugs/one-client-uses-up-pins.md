# One client could use up every other client's pins

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** One address opened 10,000 pins for a day, and every other address then got 429, for other indexes too
(`one_client_uses_up_pins`).

**Cause.** There was one limit for all clients together.

**Fix.** A request for a pin names the client's address. That address is refused once it holds nine times as many pins as are still
free. A first fix doubled the total, so that a client by itself could hold as many as before, but that broke the promise of at most 10,000.

**Test.** `pin_deadlines::tests::one_client_cannot_use_up_anothers_pins_and_all_share_one_limit`.

**Cost.** `PinSnapshot` has a new field. One address can hold 9,000 pins instead of 10,000, and opening one counts the open
ones. Clients behind one proxy share an address.
