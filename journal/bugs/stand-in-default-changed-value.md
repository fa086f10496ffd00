# A `DEFAULT` on the stand-in stored another value than the declared one

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `a_default_changes_its_value`: adjacent quotes became one, and a timestamp was read in the zone of the session that inserted.

**Cause.** The catalogue kept the parser's printing of the expression, and each statement parsed that again.

**Fix.** A constant is kept as a literal of its value. Any text that is kept is first parsed and bound again, in another zone, and is refused unless it means the same.

**Test.** `a_default_keeps_its_value_in_every_session` and `expressions_that_would_differ_are_refused`, and the table `constants` in the parity corpus.

**Cost.** A computed default with adjacent quotes, or with a timestamp that has no offset, is refused. Tables that already exist keep the text that was stored for them.
