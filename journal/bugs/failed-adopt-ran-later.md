# An `adopt` that had reported failure ran later, and deposed a promoted standby

Harm: loss
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** `snapdex adopt --accept-loss` failed after 20 s, since the restored server could not call the nodes. The standby was promoted instead, and took commits. The restored server then came back, and got the epoch (`an_adopt_that_failed_later_deposes_the_promoted_standby`).

**Cause.** The command sent any request that took over 2 s to another node as well. The map's leader queued those copies, and gave each its own 20 s.

**Fix.** A command that must not be repeated first finds a node that answers, and sends its request only there: `adopt`, `accept-loss`, `vouch`, `pins --release`, `keys create` and `keys revoke`. Other clients may repeat requests too, so the leader refuses an adoption that had to wait for another, unless that has given the same server the epoch.

**Test.** `epochs::an_adoption_that_waited_for_another_is_not_carried_out`.

**Cost.** If the chosen node dies meanwhile, the command says that its outcome is unknown, and has to be run again.
