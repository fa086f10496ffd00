# A store of the stand-in passed `--session-memory`

Harm: crash
State: fixed
Found by: a review of the manual's caveats (a model)

**How it showed.** Four statements that each made an array of 60 MiB grew a store with `--session-memory 32` by hundreds of MiB (`a_store_passes_its_session_memory`).

**Cause.** A session was charged only for what it held while it waited.

**Fix.** Wherever an expression counts its work, the session is also charged for what its thread has allocated in this time slice.

**Test.** `what_one_rows_expressions_hold_is_charged_before_the_row_is_done` in `stand-in/sql`.

**Cost.** A statement whose intermediate values do not fit now gets 53200.
