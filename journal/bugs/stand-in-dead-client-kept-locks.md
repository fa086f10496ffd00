# A dead client with a megabyte of unread input kept its locks

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `a_dead_client_keeps_its_locks`.

**Cause.** The session stopped watching its socket when it stopped reading ahead.

**Fix.** It goes on looking, ten times a second, for the socket to be reset or closed.

**Test.** `a_client_that_dies_with_much_unread_input_frees_its_locks`.

**Cost.** None.
