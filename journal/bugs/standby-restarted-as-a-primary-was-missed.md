# Searches missed the writes of a standby that was restarted as a primary

Harm: wrong answer
State: partly fixed
Found by: an independent tester (a model)

**How it showed.** A listed standby was stopped, lost `standby.signal`, and was started. Searches of the old primary returned a row that had been deleted there, with green health.

**Cause.** Such a server keeps its timeline, so it was neither fenced nor taken for a successor.

**Fix.** While a listed host is another primary of the same system, on no earlier timeline, and takes writes, searches without a token are refused and health is red. No trigger can fence it, since nothing in SQL tells it from a primary that has been restarted. So its writes are still missed until the connector sees it, which takes a quarter of a second if it is listed and reachable.

**Test.** `managed::failovers::searches_are_refused_while_a_standby_has_been_restarted_as_a_primary`.

**Cost.** A copy of the primary that is started at a listed address stops those searches too.
