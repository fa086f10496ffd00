# After an upgrade, an abandoned folder of the previous release passed for a prefix of the live log

Harm: lost commit
State: fixed
Found by: an independent tester of the operator's tools

**How it showed.** The stores were restored under the previous release, and then upgraded. One was given its folder from before the restore. Health was green, and when that store led, 21 of 50 commits were gone and 20 discarded rows were back.

**Cause.** The previous release gave its terms no nonces, so two logs agreed on every entry before the first nonce. Both histories had used the same terms, so Raft's own check passed too.

**Fix.** A log that has entries and no nonce cannot be compared with one that has committed a term with a nonce, and counts as another history. It gives way to a majority, and outvotes nobody.
Two boots that met while they could be compared stay comparable. So a store that lags during the upgrade keeps its log, and an emptied one can be refilled through the old entries.

The folders that are there at the upgrade itself are trusted as the previous release trusted them, since none of them says which history it has.

**Test.** `an_abandoned_disk_from_before_there_were_nonces_is_not_taken_for_a_prefix`, `a_member_that_lags_in_an_upgrade_keeps_its_log` and `disks_from_before_there_were_nonces_outvote_no_later_one` in `consensus`.
What remains is shown there by `an_abandoned_disk_that_is_there_at_the_upgrade_is_not_taken_for_a_prefix`, which is expected to panic. It has no script with real processes, which would need the previous release's binary.

**Cost.** A store that comes back with any backup from before the upgrade sets it aside and copies a peer, where it used to catch up. So does one that restarts during the upgrade, before it has the first new entry.
If two come back so, the stores report rival histories and wait for an operator. The only two stores [may wait](two-stores-wait-for-a-folder-without-nonces.md) if one does.

**Later.** That rule and its tests are gone, and so is what remained: such a log is now [migrated](../migrating-format-6.md) when it is opened.
