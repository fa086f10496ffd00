# A deposed store reported a dropped index as lost

Harm: broken promise
State: fixed

**How it showed.** Seed 12 of `simulate --faults restore,kill,blackout,isolation`. A store was cut off from the others, whose new leader dropped the index. The old one then logged that the index was lost.
Nothing else came of it, since it could commit nothing. But an operator would be alarmed, and the simulation fails on that line.

**Cause.** The link took any generation that the map lacks for a lost one, although its own list of indexes is current only while it leads.

**Fix.** It confirms that it leads after the map has answered.

At first it took a fresh snapshot for that, which PostgreSQL's relay cannot give while its catalogue is locked. A lost index then kept its table from being written, as the scenario
`an_index_lost_behind_a_lock` showed. A relay has no rival, so it now confirms at once.

**Test.** `a_deposed_leader_does_not_take_a_dropped_index_for_a_lost_one`.

**Cost.** One round among the stores, whenever the nodes do not know a generation.
