# A store with a damaged log waited for a dead store, although its partner had every commit

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** One store was down, and another restarted with a damaged log. The database stayed down (`damaged_store_log_while_another_store_is_down`).

**Cause.** Before it set its log aside, a store waited until both others said that they had theirs.

**Fix.** One store that holds a pairing promise is enough. The rejoin rule now counts the emptied log as lost in any case.

**Test.** `a_store_with_a_damaged_log_rejoins_its_partner_while_the_third_is_down`.

**Cost.** None.
