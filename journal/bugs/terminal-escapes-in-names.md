# Commands printed terminal escapes from a table's name

Harm: security
State: fixed

**How it showed.** A review saw that `snapdex status` printed a name as it was, so a role could drive the operator's terminal.

**Cause.** Nothing escaped what the commands print.

**Fix.** Every line that a command prints has its control characters escaped.

**Test.** `control_characters_do_not_reach_the_terminal`.

**Cost.** None.
