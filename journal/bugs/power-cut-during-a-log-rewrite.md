# A power cut while the log was being rewritten kept a lone store from ever starting again

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** In `power_cut_while_the_log_is_rewritten`, one unsynced page was lost, and the store refused its log although the old file was intact.

**Cause.** The log's library copies old entries in several batches to one fsync, but at start it verifies only the entries of the last batch. A torn earlier batch then hid the sound originals.

**Fix.** Each write to a file of copied entries is synced before the next, as ordinary batches already were.

**Test.** `log_store::engine::tests::only_writes_of_moved_entries_are_synced_at_once`.

**Cost.** One fsync for each 128 KiB of entries that a purge copies. It is on the purging thread, except in the last step of shrinking an idle log.
