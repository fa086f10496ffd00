# Intact logs and checkpoints were set aside as damaged after an error such as EACCES

Harm: lost commit
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** In `intact_logs_are_discarded_after_an_os_error` every node discarded its log. In `store_checkpoints_are_discarded_after_an_os_error` all three stores replaced the only copies of the tables with empty ones.

**Cause.** The log's library drops an error's number, so our test for errors that say nothing about the contents never matched. For a store's checkpoint and a node's map, any error counted as damage.

**Fix.** One function, `is_damage`, decides for all of them: only wrong bytes, a short file and EIO from a read are damage. Our file system under the log records the first call that failed. A checkpoint that really is damaged stays in place, and is read again every five seconds, until another store says that it has the tables.

**Test.** `damage::an_error_that_passes_costs_no_member_its_only_copy`, and `log_store::engine::tests::a_file_that_cannot_be_opened_is_not_taken_to_be_unreadable`.

**Cost.** A store with a damaged checkpoint waits for one peer before it joins its group. `CheckDisk`'s reply has one more field.
