# After `suspend_index`, a server that `adopt` had replaced acknowledged commits

Harm: loss
State: fixed
Found by: a lead from reading the code, which a developer (a model) reproduced

**How it showed.** A lone server's index was suspended, and its rebuild was held up. Its relay was paused while another server was adopted. When the relay went on, it confirmed a commit, though no link was cut. Without the pause, and with a restart in its place, one run each showed nothing.

**Cause.** A waiver was tried before the map, and ended only once the server had heard of its successor.

**Fix.** Once the map has answered, a waiver counts only if that has since been silent for a second. A server that is cut off still goes on, since that is what the operator's word is for.

**Test.** `a_suspension_waives_nothing_on_a_replaced_server_that_reaches_the_map`. The bug is a race, so without the fix it fails only in some runs.

**Cost.** Writes wait for about a second whenever the map falls silent again.
