# `snapdex vouch` was refused while a group waited, if every process answered

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** In `given_up_move_and_vouch_is_refused`, `index_built_beside_a_full_disk_and_then_a_restart` and `full_disk_holds_up_an_intact_majority`, commits stopped and the documented remedy was refused.

**Cause.** A process can answer although its member of one group does not.

**Fix.** The command is refused only if every group has a leader too. These groups now also go on without an operator, with [a witness](intact-majority-waited-for-vouch.md) or [promises](four-voters-made-no-promises.md).

**Test.** `cleanup::operators::an_operator_may_vouch_when_every_member_answers_but_a_group_waits`.

**Cost.** None.
