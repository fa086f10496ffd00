# A large transaction filled PostgreSQL's data disk

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** With `max_prepared_transactions` above 0, a large transaction that was never prepared filled the data
directory. PostgreSQL panicked, and the file stayed, because the relay could not start on a full disk
(`large_transaction_fills_the_data_disk`).

**Cause.** Each writer keeps a copy of its changes in case it is prepared. That had no limit, was kept after a write
error, and was deleted only by a running relay.

**Fix.** The copy is given up and deleted when it passes `temp_file_limit`, when the disk has less than twice its
reserve, or at an error. Only `PREPARE` then fails. A starting relay deletes the files of ended transactions before it
writes anything.

**Test.** The scenario `postgres/two_phase/too_large_to_keep`, for the limit, and
`postgres::health::a_large_writer_keeps_no_file_on_a_disk_that_is_nearly_full`.

**Cost.** A transaction whose changes exceed `temp_file_limit` can no longer be prepared.
