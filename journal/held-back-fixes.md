# Fixes that are held back

Commit `57e7e2d5a` has about thirty fixes, with their tests and pages, that the present code lacks. Reverting the commit after it brings them back.
They are to a retried `COMMIT PREPARED`, a lone store's cut log, low disks, the relay, standbys and the connector.

The full tests ran only on the earlier part of them, at `ea75d9bb1`. Two failures have no known cause:

- Seed 13 of the simulation's `a_restore_loses_only_what_its_backup_lacks` ended with 25006, after a blackout and a restore.
- On PostgreSQL 18, `they_hold_beside_a_connector_through_crashes_and_a_promotion` got no fresh answer over HTTP, before any fault.

An independent tester of those fixes (a model) found two regressions in them:

- While the map is down, a table that only a view's unmapped column reads takes no write (`e3bd3ebe9`).
- A node with less memory than the others fails a view's searches with 400, and no other replica is tried (`6ed8c6697`).
