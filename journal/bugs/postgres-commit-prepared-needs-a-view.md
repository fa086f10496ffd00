# `COMMIT PREPARED` needed a privilege, or waited for itself

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Even on tables with no index, it was refused if `pg_prepared_xacts` had been revoked, and waited for
ever in a session whose default is `SERIALIZABLE READ ONLY DEFERRABLE` (`commit_prepared_needs_a_view`).

**Cause.** The extension found the transaction's id by querying that view as the caller.

**Fix.** It calls the function behind the view directly, with no snapshot and no check of privileges.

**Test.** The scenario `postgres/two_phase/without_the_view`.

**Cost.** None.
