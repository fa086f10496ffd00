# A forgotten standby enrolled again after `adopt`

Harm: loss, wrong answer
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** A standby was forgotten, and went on streaming. Its primary moved and was adopted. The standby was then promoted for another use, and deposed production (`a_forgotten_standby_enrols_again_after_adopt`).

**Cause.** An adoption empties the list of standbys, which also holds [those that are forgotten](forgotten-standby-enrolled-again.md).

**Fix.** Those stay, unless one of them is the server that is adopted.

**Test.** `a_forgotten_standby_stays_so_through_any_adoption_but_its_own`.

**Cost.** None.
