# A backup that is started on the primary's host takes the primary's `snapdex.store` at its next restart, which stops indexed writes and searches

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** A base backup is started on the primary's host, at another SQL port, as one does to fetch deleted rows or to test the backup. Its relay keeps trying to listen at `snapdex.store`, and gets that port as soon as the primary restarts. The primary then takes no indexed write. If a superuser rebuilds an index of the copy (step 4 of the restore), that fails, but deposes the running primary, which then needs `adopt --accept-loss`.

**Cause,** as read from the code or the manual. The copy's relay tries for ever to listen at that address, and the holder is known only by who answers there.

**Test.** [`a_backup_that_is_started_beside_its_primary_takes_its_port_at_the_next_restart`](../../tests/known-issues/operations/a_backup_that_is_started_beside_its_primary_takes_its_port_at_the_next_restart.py) has the steps, and is expected to fail.
