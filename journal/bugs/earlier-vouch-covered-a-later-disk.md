# A vouch that was long over let one empty disk revive a deposed primary

Harm: wrong answer, loss
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** An operator vouched while a node was down. After a later failover, which node-3 missed, node-2 restarted with an empty folder while node-1 and the new primary were down. Searches followed the deposed primary, which took commits (`an_earlier_vouch_lets_one_empty_disk_revive_a_deposed_primary`).

**Cause.** A node excused silent servers for as long as its process lived, and did so also when it attested for a peer that had started since.

**Fix.** No attestation excuses a silent server. A member that was vouched for needs none, so only those that were not are affected. A node also drops the declaration once the map's leader has answered it, so that it cannot cover a later refounding.

**Test.** `epochs::a_vouch_does_not_cover_a_voter_that_starts_later`.

**Cost.** A voter that is started after a vouch may need another.
