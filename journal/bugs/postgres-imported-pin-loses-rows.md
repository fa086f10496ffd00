# SQL at an imported pin lacked rows if the relay exited during the import

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A backend was delayed after the relay had answered its `SET TRANSACTION SNAPSHOT`. The relay
restarted and `VACUUM` ran. The import succeeded, and SQL counted 60 of the pin's 100 rows
(`imported_pin_loses_rows_to_vacuum`).

**Cause.** Until the backend has set its own `xmin`, only the relay's slot holds `VACUUM` back, and that hold ends with
the relay.

**Fix.** After setting its `xmin`, the backend checks in shared memory that the relay which answered is still serving.
If not, the import fails with 72000.

**Test.** `postgres::vacuum::a_pin_is_not_imported_if_the_relay_exits_during_the_import`.

**Cost.** None.
