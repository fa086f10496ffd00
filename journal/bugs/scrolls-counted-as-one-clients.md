# One client's scrolls used up everybody's

Harm: refusal
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** After one address had begun 9,000 scrolls, another's first got 429.

**Cause.** The fast path of `/INDEX/_search` left out the client's address, to save an allocation, and a scroll begins there.

**Fix.** Every request carries its address.

**Test.** `a_scroll_counts_among_the_pins_of_its_own_address` in `tests/suite/scroll.rs`.

**Cost.** That allocation.
