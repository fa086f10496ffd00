# A revoked key's pins went on holding back VACUUM

Harm: security
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** A key pinned a snapshot for a day, and was revoked. `VACUUM` freed nothing in any table, and `snapdex pins` did not say whose pin it was.

**Cause.** A pin did not record its key.

**Fix.** Its token ends with 48 bits of the key's hash, so the stand-in's pins keep that through a restart with no change to its log. The database releases the pins of revoked keys before a revocation is acknowledged, and every second, which catches a request that was under way.

**Test.** `access::key_copies::revoking_a_key_releases_its_pins_and_no_others`, and the two after it.

**Cost.** Such a token has 80 random bits in place of 128.
