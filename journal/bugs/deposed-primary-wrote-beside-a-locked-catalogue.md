# A deposed primary acknowledged writes while a catalogue was locked

Harm: lost commit
State: fixed
Found by: an independent tester (a model), from a gap that [an earlier fix](tables-without-triggers-took-writes-unconfirmed.md) had left

**How it showed.** Beside `REINDEX DATABASE` in a loop, 39 of 440 inserts into an indexed table without triggers were acknowledged by a server that knew that it was deposed.

**Cause.** A session that could not read the catalogue went by what it had last read, which in a new session is nothing.

**Fix.** Unknown is no longer taken for no. The session asks the relay whether the database has a stale index, since only such an index has tables without triggers, and confirms the epoch if so. A server that knows of no other does not wait for a relay that is not serving.

Our first form failed the commit whenever that confirmation did. An independent tester (a model) then had a quarter of a staging copy's unindexed inserts refused beside `REINDEX DATABASE`. The session now waits for the catalogue until its timeout, and decides exactly.

**Test.** `a_copy_takes_unindexed_writes_once_its_catalogue_can_be_read` and `a_deposed_primary_takes_no_write_without_triggers_while_its_catalogue_is_locked`.

**Cost.** While a catalogue is locked exclusively, a commit to a table without an index may make one call to the relay. If the database also has a stale index, it needs the map's voters.
