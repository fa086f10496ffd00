# A key without the right `pin` extended a pin

Harm: security
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A key that could only search made a pin of 3 s last 24 hours, and so held back `VACUUM`.

**Cause.** Rights went by the route, and a `pit`'s `keep_alive` is in the body of a search.

**Fix.** `keep_alive` needs the right `pin`, in `_search`, `_count` and `_msearch`.

**Test.** `only_a_key_that_may_pin_can_keep_a_pin_alive` in `tests/suite/access/scoped_keys.rs`.

**Cost.** Such a key must leave `keep_alive` out.
