# A pin or scroll of a pattern saw half a transaction

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A transaction made and indexed `logs_N`, and moved a row into it. About one in a hundred scrolls of `logs_*` that began meanwhile lacked that row, with all three databases. Also, a pin of several indexes whose names have commas counted other indexes.

**Cause.** The node looked the names up at one snapshot, and the database then pinned a later one. The pin's names are joined by commas.

**Fix.** The node looks the names up again at the new pin. If they stand for other indexes or generations there, it releases the pin and begins again. It refuses a pin whose joined names do not read back.

**Test.** `a_pin_or_scroll_of_a_pattern_has_the_indexes_of_its_own_snapshot` and `a_pin_never_takes_a_name_with_a_comma_for_two_others` in `tests/suite/scroll.rs`.

**Cost.** One more round trip to the database for each new pin or scroll.
