# A seed of the simulation no longer replayed exactly

Harm: test fault
State: fixed

**How it showed.** `a_seed_replays_exactly` failed every time, once stores began to [announce their folders](stale-folder-took-a-moved-stores-nodes.md). The events were the same, but the hash of the bytes sent was not.

**Cause.** A folder's fingerprint covers the real machine's boot id and device, and the folder's real path, which is new in each run.

**Fix.** A simulated machine was given no boot id, so its store announced no fingerprint. Fingerprints have since been removed, and this with them.

**Test.** `a_seed_replays_exactly`, which is unchanged.

**Cost.** None.
