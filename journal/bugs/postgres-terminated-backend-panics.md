# A terminated backend panicked as it exited

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A backend that was terminated while it waited for the relay logged "RefCell already borrowed", and
left its temporary tables (`terminated_backend_panics_as_it_exits`).

**Cause.** It exits without unwinding, so the extension's session was still borrowed when the transaction that drops
those tables reached the commit hook.

**Fix.** The hook does nothing if the session is borrowed.

**Test.** The scenario `postgres/failures/terminated_with_a_temporary_table`.

**Cost.** None.
