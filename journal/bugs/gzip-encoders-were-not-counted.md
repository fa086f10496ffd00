# Many clients that accept gzip took a small node past its memory

Harm: crash
State: fixed
Found by: two independent testers (models)

**How it showed.** 960 clients fetched pages of 60 KiB, and a node of 256 MiB took 290. Without gzip it took 118.

**Cause.** Compression yields after each 16 KiB, so every waiting response held an encoder, which no budget counted.

**Fix.** A node has one encoder for each core, and a response that may need more than one step waits for its turn. Charging the encoders would have refused responses that only need to wait.

**Test.** `responses_that_wait_for_their_turn_hold_no_encoder`.
