# Runs of the promise checker left to chance some things that they must have

Harm: test fault
State: fixed

**How it showed.** On an overloaded machine, runs failed `Enough` with no transaction's answer across a cleanup, although every answer was right.

**Cause.** A cleanup took 13 to 73 s there, and no client held its snapshot for more than 7 s. Besides, a run had 120 s for all that it lacked.
And one test needs a prepared transaction to commit after a restart. Only a handful outlive one, and each was rolled back with a chance of one in five.

**Fix.** A run that lacks answers across a cleanup or a vacuum holds a pin and a transaction until one has passed. It goes on for as long as it gains
something that it lacks. A prepared transaction that has outlived a restart commits, unless another such has. No threshold has changed.

**Test.** The runs in `tests/promises`. With each cleanup delayed by 20 s, `they_hold_when_the_relay_is_stopped` fails without the fix and passes with it.

**Cost.** None.
