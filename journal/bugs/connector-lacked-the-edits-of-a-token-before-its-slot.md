# The connector lacked the edits of a transaction that took a token while it was starting

Harm: other
State: fixed
Found by: the promise checker, at seed 2004112

**How it showed.** Seconds after a new slot, a fresh token got 404: "the connector no longer has this transaction's edits".

**Cause.** Only the first token with a state of the edits carries them, until the connector writes `snapdex.installation` again. It did so before it made its slot. A token from in between was too old or never decoded, and the next one relied on it.

**Fix.** It writes that row once more, after its first snapshot.

**Test.** `managed::unreported_changes::a_writer_that_took_a_token_before_the_new_slot_can_search_afterwards`.

**Cost.** One more commit each time that the connector connects.
