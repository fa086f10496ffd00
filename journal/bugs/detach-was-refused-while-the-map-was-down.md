# `detach` was refused while the map was down

Harm: hang
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** With two nodes of three dead, indexed writes failed, and `snapdex detach` said that the server "takes writes already" (`detach_is_refused_while_the_map_is_down`).

**Cause.** It refused any server that held the epoch. A server keeps that while the map is down, and each commit now needs the map too.

**Fix.** It refuses only if the voters confirm that epoch within 5 s. Otherwise it does what `snapdex.start_over()` does.

**Test.** `the_holder_can_be_detached_only_while_the_map_is_down`.

**Cost.** None.
