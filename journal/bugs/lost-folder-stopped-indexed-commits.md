# A server that lost its folder took no indexed commit

Harm: hang
State: fixed
Found by: the promise checker, run by a maintainer (a model)

**How it showed.** After the `snapdex` folder was deleted, every commit beside the stale index lost its connection to the relay.

**Cause.** The map knows a server by its folder's id, so the epoch could not be confirmed. The refusal then read a setting off the main thread, and panicked.

**Fix.** A server whose folder has never known an epoch is confirmed if the map's holder has its address. The refusal is given the address.

**Test.** `postgres::they_hold_when_transactions_are_in_doubt_and_the_relay_is_replaced`, and `an_operators_word_does_not_outlast_the_maps_refusal`.

**Cost.** Such a server is not told apart from a successor with the same address. The README lists that.
