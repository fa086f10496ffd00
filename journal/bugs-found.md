# Bugs that fault checks found

| what | found by | the fix | its test |
|---|---|---|---|
| With huge pages off, a node's memory came back only to 1.3 times its fresh size, because each thread pinned allocator pages of its own. | continuous integration; see [giving-space-back.md](giving-space-back.md#pages-that-are-never-empty) | The allocator is jemalloc, and a quiet process turns huge pages off. | `cleanup::space::a_held_snapshot_costs_one_version_a_row_and_its_release_gives_everything_back` |
| A store that was short of room never wrote another checkpoint, so dropping a table freed nothing. | filling a real tmpfs; see [disks.md](disks.md) | It keeps room for one, tries, and gives up in time. | `full_disks::a_store_keeps_room_for_the_checkpoint_that_frees_its_space` |
| A log that had failed a read within two seconds of its first write was cut short at the next start, as if by a crash, and not set aside. | the test beside it | A failed read notes the log's reach at once. | `damage::a_leader_that_cannot_read_its_log_starts_again_without_it` |
| An fsync that failed while the Raft log was being opened or closed aborted the process, from the engine's destructors. Had only one failed, the sound log would have been called damaged and set aside. | the [simulation](simulation.md), 9 seeds of 700 | The engine's file system notes the failure, which is then the disk's and not the log's, and dropping the engine cannot panic. | `seeds::no_process_dies_of_a_failing_disk` |
| A node whose disk failed while it saved the map exited, instead of waiting for the disk: the error had lost its cause. | the simulation, 6 seeds of 700 | The system's error stays in the chain. | `record::a_failure_keeps_the_systems_error` |
| A first start that was cut short left only the identity file that has no checksum. If that was then damaged, the folder was refused until an operator emptied it. | the simulation, 3 seeds of 700 | The file with the checksum is written first. | `folder::a_first_start_that_was_cut_short_and_then_damaged_is_begun_again` |
| A copy that never ended made the stores keep the whole feed, of every shard, without limit. | review | Only its own shard's records are kept, and only so many. | `retention::a_copy_that_never_ends_holds_only_its_own_shards_records_and_only_so_many` |
| A move to a node that answered the map's leader, but could not reach the shard, was never called off. | review | A node whose copy stands still for five minutes is given nothing for one. | `stalls::a_node_whose_copy_stands_still_rests_and_is_then_tried_again` |
| A shard's leader that stopped between acknowledging a batch and telling its followers left no replica able to answer a fresh search until the election ended. | reading the code after `bench/run failover` missed its limit; see [the journal](hedging-and-failover.md) | The link tells the replicas of the last acknowledgement. | `stories::a_follower_takes_the_proposers_word_for_a_commit_only_if_it_has_the_entry`, for the follower's part only |
| Of a pool of clients that connected at once after a failover, all beyond 128 could wait a second. | `bench/run failover` | A longer backlog. | `transport::a_crowd_can_connect_before_anybody_is_accepted` |
| After a founder was removed and every node's folder was lost, the nodes waited for it for ever, because their commands still named it. | the check of the promises, seed 10110 | The stores say which nodes were removed, and a new map remembers them too. | `lost_disks::emptied_nodes_do_not_wait_for_one_that_was_removed` |
| A commit that took effect was reported as 57P01, which means that it did not. A deposed store sent that as its farewell just behind the true answer, and a driver that read both at once reported the second. | `check-hosts`, with the leading store cut off on a slow network; see [power-loss.md](power-loss.md) | Straight after a commit the farewell is a warning. | `interruptions::no_error_follows_a_commit_that_could_be_taken_for_its_answer` |
| A move was given up while its newcomer was in a membership that was logged and not committed. The newcomer deleted its replica, two members that had restarted waited for its word, and the shard took no more commits. | the simulation, 1 seed of 3,000; the cause was read from its story | A move ends only when the group's leader has no change of membership pending. | `placement::a_newcomer_that_is_given_up_stays_while_a_change_may_still_add_it` |
| The fix for a lost index that was called dropped was made twice, and then each copy was taken out in favour of the other. SQL said 42P01 again. | the test beside it | One of them is back. | `lost_disks::an_index_can_be_built_again_after_every_node_is_emptied` |
| If the database was restored from a backup under a running node, while one of its replicas was reading the feed by itself, what the node had dealt of the old history could carry that replica past commits of the new: a wrong answer. It was never seen to happen. | review | A replica that learns of an incarnation from elsewhere believes nothing that was dealt before. | `feed::what_is_doubted_moves_no_replica`, which does not run the driver |
| A Raft log that was cut short under a running process made the engine panic at the next read, and the process exit. | the check of the promises, seed 21016 | A short read is an error, so the log is set aside. | `disk::an_entry_that_is_cut_from_its_file_fails_the_log`. `damage::a_leader_whose_log_is_cut_short_starts_again_without_it` passed 3 times of 5 without the fix, probably because the leader's next write lengthens the file. |
| A node came back with a disk from before every node's folder was lost, and health stayed yellow. Its log of the old map shared a Raft group with the new map's. | the check of the promises, seed 21023 | Each founding of a map has a group of its own. | `lost_disks::a_disk_from_before_every_node_was_emptied_catches_up` |
| Under 25,000 transactions a second, a node that had lost its disk never came back. Each copy of a shard took 110 s, the feed was kept for 40, and so it copied again, for ever. Only replicas that were being *moved* had their feed kept. | `bench/run full` on five machines; see [full-size.md](full-size.md) | A shard's feed is kept for any replica whose node answers. | `retention::the_feed_is_kept_for_a_replica_that_is_filled_again_however_busy_the_others_are` |
| Beside PostgreSQL, a token was closed by a second rollback over commands that it already left out, and another stayed open after the rollback of an update that had changed nothing. | the differential test; the second also by the check of the promises, seed 30003 | A token reaches only to the last command that it sees, and every update is a command. | `tokens/closed_by_a_savepoint` |
| Beside PostgreSQL, a snapshot from before a `TRUNCATE` was shown an empty index, though `COPY FREEZE` shows it the new rows: a wrong answer. | review | Such a snapshot is refused. | `postgres/tables/truncate_and_old_snapshots` |
| Beside PostgreSQL, another table's trigger could search a table that had been truncated before its index was: a wrong answer. | review | It is refused. | `postgres/tables/truncate_with_triggers` |
| A SERIALIZABLE DEFERRABLE transaction could write, become READ ONLY, and search without predicate locks. | review | The test is whether PostgreSQL is tracking its reads. | `postgres/traps/11_serializable` |
| On PostgreSQL, a token outlived the rollback of a command that it included, if that command had sent nothing: its table had no live index. Answers were exact. | the check of the promises, seed 30007 | A subtransaction's every writing command is numbered, whatever it writes. | `postgres/searching/tokens_and_other_tables` |
| On PostgreSQL, a new snapshot was refused as too old (72000) during the `COMMIT PREPARED` of a transaction that was prepared before the relay started. | the check of the promises, seed 30305 | The relay remembers which old ids it has seen running, and asks whether the others committed. | `history::a_snapshot_that_may_leave_out_a_forgotten_commit_is_refused` |
| A backend that waited for the relay did not notice that the postmaster had been killed, and kept PostgreSQL from starting for 15 s. | the check of the promises, seed 30007 | It looks between two waits. | the same check |
| On PostgreSQL, a prepared transaction whose file of changes was damaged could never commit, and one cut between two changes would have lost the rest. | the check of the promises, seed 30500 | The file has a checksum. If that fails, the commit goes ahead and the indexes become stale. | the same check, with `DamageRelay` |
| A node that was short of room stopped cleaning, just when it mattered. The policy named one rewrite, often a merge or a worn segment with its juniors, and if that did not fit, no smaller one was tried. | review | Only rewrites that fit are chosen among, down to one segment by itself. | `cleanup::cleanup_goes_on_where_there_is_no_room_for_a_merge` |
| On PostgreSQL, tokens stayed open for up to 10 s after their rollback, if the request to close them was queued behind changes that no shard was taking. | the check of the promises, seed 30800 | A writer closes its tokens on a connection of their own. | `postgres/failures/tokens_close_beside_a_silent_cluster` |
| A store that was started again 0.1 s after `kill -9` found its SQL port in use, and exited. The holder was not seen. The harness had just bound that port to see that it was free, so most likely a child that another test was starting had a copy of that socket. A killed process can hold its ports after its folder too, and only `dev` allowed for that. | the check of the promises, seed 5, on a busy machine | Every process waits up to 2 s for a port. | `server::a_port_that_is_in_use_is_waited_for_but_not_for_ever` |
| On PostgreSQL, a feed that was begun within a second of the last took the same incarnation from the clock, and so its first build the same generation. The shards' serials gave it away, and `rebuild_index` failed; no answer was wrong. | `postgres/failures/the_slot_falls_behind`, when it happened to run in one second | A new feed begins beyond the old checkpoint's incarnation. With no checkpoint it waits a second, which is not enough if restarts had run further ahead of the clock; `start_over` then mends it. | `chronicle::a_feed_that_is_begun_at_once_repeats_no_incarnation_of_the_last` |
| On PostgreSQL, an index that came from a dump could be called missing (42P01) instead of stale, until the next change to any index: the relay did not know that its row had come. | `copies::a_restored_dump_takes_writes_and_is_refused_until_it_is_indexed_again`, on a busy machine | The relay reads the catalogue again before it tells SQL that there is no index, and each second. | `postgres/tables/a_row_from_a_dump` |
| An `_msearch` of 18 kB took a node past 10 GB. Responses, unread or not, and unfinished bodies were not counted against memory. | an outside review | The allocator charges each request to a budget; see [overload.md](overload.md). | `hostile::a_small_request_for_gigabytes_of_responses_is_refused` and its neighbours |
| A `_source` pattern of four million stars stopped commits, because requests were parsed on the threads that carry Raft's messages. | an outside review | Searches have their own threads and connections, and patterns have a limit. | `bodies::limits_are_enforced`, for the limit |
| Idle HTTP connections used up the open files, and the node then took its disk to have failed. | an outside review | Connections may take half of the files, and idle ones are closed. | `hostile::idle_connections_take_neither_the_nodes_files_nor_other_clients_places` |
| The best hit was dropped when it was a very long text: `total: 20000` with no hits. A ceiling took the score of one occurrence, which had cancelled to a few correct digits, and scaled it up by thousands. A slack of 0.1% did not cover that. | outside review | Ceilings are computed without cancellation, and the margin comes from a written error analysis; see [score-bounds.md](score-bounds.md). | `extremes::a_very_long_text_that_scores_best_is_the_first_hit`, `bounds::bounds_rule_out_no_very_long_text` |
| The length of a text of 2²⁴ words or more could be rounded up where Lucene rounds it down, which changed its score. | reading every bound again | The low bits are cleared before the conversion to a float. | `bm25::a_length_that_no_float_holds_is_rounded_down` |
| A phrase of 1,000 b's over a text of 200,000 b's took time in proportion to their product, and ran on after its timeout. Work was counted by the doc, however many clauses or positions a doc cost. | outside review | Filters, scorers, phrases and term expansion count their own work. A phrase with repeats is counted by Knuth-Morris-Pratt. | `extremes::slow_queries_over_few_docs_notice_the_deadline`, `extremes::the_work_of_a_phrase_does_not_grow_with_its_repeats` |
| Not yet a bug: wildcard match arms would have scored a new kind of query as 0, in the engine and the oracle alike. | outside review | The variants are listed. | `clippy::wildcard_enum_match_arm`, in `search`, `segment` and `scan` |
| On PostgreSQL, a role with TRIGGER could call `snapdex.capture` from its own trigger's condition, and so remove a live row from the index or crash the server. | outside review | The extension's own calls bear a mark that SQL cannot make, and the rows must be the transaction's own. See [postgres-identity.md](postgres-identity.md). | `postgres/refusals/forged_by_a_trigger` |
| On PostgreSQL, a role that had made the schema `snapdex` could overload `capture`, and have a superuser run it. | outside review | The extension is not created in a schema that others control. The triggers' calls have exact types, and their functions must belong to the extension. | `postgres/refusals/a_schema_made_beforehand`, `an_overloaded_capture` |
| On PostgreSQL, a transaction that imported a pin missed rows in an SQL index that had been built concurrently since. | outside review | Its planner ignores newer indexes. | `postgres/searching/a_pin_and_concurrent_builds` |
| On PostgreSQL, a database that was replaced by its copy was served the discarded one's rows. | outside review | An index records its database, and the relay sees in the WAL that one was dropped. | `copies::a_database_that_is_replaced_by_its_copy_has_stale_indexes`, `copies::a_database_that_is_replaced_under_the_same_oid_has_stale_indexes` |
| On PostgreSQL, restoring a data-only dump gave an index a second row in the catalogue, and a `TRUNCATE` then left its rows. | outside review | Only the row that the extension wrote describes an index, and the index records its table's storage. | `copies::data_that_is_restored_into_its_own_database_leaves_one_exact_index` |
| On PostgreSQL, DDL inside a rewrite was taken for the end of the rewrite, and the old values stayed indexed. | outside review | A table counts as rewritten when its storage has changed. | `postgres/tables/rewritten_by_a_function_that_runs_ddl` |
| On PostgreSQL, a search in a parallel worker missed its transaction's changes. | outside review | It is refused. | `postgres/searching/in_a_parallel_worker` |
| On PostgreSQL, the index went on serving a column that `DISCARD TEMP` had dropped. So it did after any change while the event triggers were off. | outside review | The table's identity is checked wherever a search is granted. | `postgres/tables/a_column_dropped_by_discard`, `changed_without_event_triggers` |
| On PostgreSQL, a rule's action saw two versions of a row after a concurrent update, and its search saw one. | outside review | That search is refused with 57014. | `postgres/searching/in_a_rule_after_a_concurrent_update` |
| On PostgreSQL, a snapshot was refused as too old by an index that was built at an equal snapshot, if a horizon had come between the two. | outside review | A snapshot's position is that of its last commit. | `postgres/tables/truncate_beside_an_equal_snapshot` |
| On PostgreSQL, a trigger's condition that ran before the capture could delete the new row, and the shard then failed. | review | Such a trigger is refused. | `postgres/refusals/a_condition_before_the_capture` |
| On PostgreSQL, a `VACUUM FULL` that was waiting for `snapdex.indexes` stopped the relay, and so all searches and indexed commits. | outside review | Readers do not keep that lock, and the relay does not queue for it. | `postgres/failures/vacuum_full_waits_for_a_lock` |
| On PostgreSQL, ten connections could make the relay hold 643 MB of tokens. | outside review | Tokens share a memory budget. | `postgres/searching/too_many_tokens` |
| On PostgreSQL, any role could hold back `VACUUM` in every database by taking a token. | outside review | A token is held by its own backend's `xmin`. | `vacuum::a_token_holds_vacuum_back_in_its_own_database_only` |
| On PostgreSQL, `statement_timeout` did not bound the wait for the shards at a commit. | outside review | The extension applies it there. | `postgres/failures/statement_timeout_at_commit` |
| A write that rolled back corrupted a `range` count, and the cache kept the error. The search checked that a column fitted 64 bits, and later opened the tail again, which by then held an outlier that no view showed. | outside review | A view has one fixed state of the tail; see [tail.md](tail.md#one-fixed-state-without-a-lock). | `extremes::an_outlier_that_is_written_during_a_search_changes_no_count`, `tails::later_rows_change_no_state` |
| A slow search stopped commits. It held the tail's read lock, the applier waited for that, and commits waited for the applier. | outside review | Readers of a tail take no lock. | `extremes::an_append_does_not_wait_for_a_search_of_the_tail`, `slow_searches::commits_go_on_while_a_very_slow_search_runs` |
| A node that was cut only from the database went on leading its shards, and a store that was cut only from the nodes went on leading the database. Commits stopped, and health did not say why. | outside review | Leadership goes to a fitter member; see [fitness-to-lead.md](fitness-to-lead.md). | the simulation's `partial-cut`; the checker's `PartialCut` |
| A member with a slow network or disk kept its leadership, and health stayed green. | outside review | The same. | `slow-link`, `slow-disk`; `SlowMember` |
| With one member down, a restart of another stopped their groups until an operator vouched. | outside review | The survivors give each other [pledges](two-of-three.md). | `restart-while-down`; `RestartWhileDown` |
| Health was green while PostgreSQL's disk was full. | outside review | The relay reports the room that PostgreSQL has. | `postgres::health::health_is_not_green_while_postgres_has_no_room` |
| A test gave up waiting for a copy on a busy machine. It had four throttled moves, 65 s in all, for five deaths. A restarted node's copy of the map waits in the throttle behind two shards' read-ahead, so one wait for a node to rejoin could use up half of them. Holding the test up for 80 s makes it fail in the same way. The wait itself was a bug too, which has its own row. | a run in a fresh clone | When the moves have ended, the test makes new ones. | `nodes::a_move_survives_the_death_of_anybody_in_it` |
| One row with 30,000 tags made a nested aggregation of those tags take 4.8 GB and 15 s without a check of its deadline or its memory budget. A block was limited in rows, but each row is repeated for each parent bucket and then for each element. `value_count` inside a `terms`, and a `composite` of two arrays, did the same. | review | Blocks are also cut by their number of array elements. `value_count` reads lengths, and a `composite` keeps only as many prefixes of a row as can fill the page. | `extremes::nesting_a_long_array_in_itself_takes_little_memory` |
| On PostgreSQL, any role in any database could stop all searches and indexed commits for good, with one `pg_logical_emit_message` of over a gigabyte. The relay could not allocate the record, and met it again after each restart. | review | Long records of other resource managers are skipped by their headers. | `postgres::wal::the_relay_does_not_read_long_records_into_memory` |
| On PostgreSQL, a role could give its own index another's name, by renaming its table in a `TRUNCATE` trigger. HTTP searches of that name then returned its rows. | review | Every build checks the name, and not only the first. | `postgres/refusals/another_tables_name` |
| On PostgreSQL, a trigger's condition during `COPY`, or a domain's constraint in an SQL index, could search or write rows that were not yet captured. The search was wrong, and the write broke the shard. | review | Captured rows are counted against stored ones; see [postgres-capture.md](postgres-capture.md#rows-that-are-stored-and-not-yet-captured). | `postgres/refusals/a_condition_during_copy`, `an_index_expression_that_writes` |
| On PostgreSQL, any role could keep a restarted relay from serving: a `COMMIT PREPARED` that failed under a savepoint kept its fence. | review | No fence is taken in a subtransaction. | `postgres/two_phase/commit_under_a_savepoint` |
| On PostgreSQL, long bodies slowed everybody. The relay passed on searches of up to 64 MiB, and read every index's body each second. | review | The backend applies the limit, and a body is read only for its own table. | `postgres/failures/long_bodies` |
| On PostgreSQL, `PREPARE TRANSACTION` was refused after an alteration that had been rolled back. | review | That note is rolled back too. | `postgres/two_phase/after_an_undone_alteration` |
| On PostgreSQL, nothing could remove the triggers of a first build that had failed. | review | `drop_index` does. | `postgres/building/triggers_left_by_a_failure` |
| On PostgreSQL, a table's owner could crash the server by building an index inside a rewrite. A `drop_index` that was rolled back had made the extension forget the rewrite. | review | Forgetting is rolled back too. | `postgres/tables/rewritten_by_a_function_that_rolls_back` |
| On PostgreSQL, an open `REINDEX` of `snapdex.indexes` stopped the relay, which waited for the index of its TOAST table. | review | The relay tries that lock first, like the others. | `postgres/failures/reindex_of_the_catalogue` |
| A `composite` of a long keyword and an array copied the keyword into the key of every group, all in one step. One row could so exhaust a node's memory before its budget was checked. | review | Keys are made a few at a time, and their bytes count as work, so the search is refused with a 429. | `extremes::copies_of_a_long_keyword_are_charged_as_they_are_made` |
| Writing `_source`, copying sort values and testing arrays counted their work only in docs. With rows of megabytes, a search could run for seconds, or take gigabytes, between two checks. | review | They count bytes and elements too. | `extremes::the_work_of_large_values_is_counted_by_their_size` |
| On PostgreSQL, a `COPY` from an SQL index's expression reached the shards before the change that called it, and the index kept the wrong row. | review | Uncaptured rows are looked for when any writing statement begins. | `postgres/refusals/a_copy_from_an_index_expression` |
| On PostgreSQL, a token that was taken between a row's change and its capture lacked that row. | review | It is refused, as a search is. | `postgres/refusals/a_token_from_an_index_expression` |
| On PostgreSQL with `track_counts` off, such a search was wrong. Turning the setting on within a transaction refused an ordinary write. | review | Writing an indexed table turns it on, and only the rows that PostgreSQL counted are counted. | `postgres/writes/without_track_counts` |
| On PostgreSQL, a row that an index expression inserted during `CLUSTER` was lost with the old storage, and stayed in the index. | review | Writes are refused while the table's rows are being moved. | `postgres/refusals/a_write_during_cluster` |
| On PostgreSQL, a column's default could duplicate a key while one `ALTER TABLE` dropped the primary key and added it again. The index kept the wrong row. | review | Writes are refused while there is no key. | `postgres/refusals/a_write_without_the_key` |
| On PostgreSQL, `COPY FREEZE` after `CLUSTER` showed its rows to older snapshots, and their searches lacked them. | review | It is refused after a move. | `postgres/refusals/copy_freeze_after_a_move` |
| On PostgreSQL, a STABLE trigger function saw the rows of its own `COPY FREEZE`, and its search did not. | review | A frozen row belongs to the first command. | `postgres/searching/within_copy_freeze` |
| On PostgreSQL, `CLUSTER` on an index that had been built concurrently discarded rows that a pin saw. SQL at that pin then differed from the search. | review | `CLUSTER` sorts instead of scanning a B-tree that is newer than some snapshot. | `postgres/searching/a_pin_and_cluster` |
| On PostgreSQL with `track_counts` off, a write from an SQL index's expression went unnoticed and broke the shard, under logical replication or after a `RESET ALL` within the statement. | review | The setting becomes the process's default, which neither a reload nor a reset changes. | `subscriber::a_subscriber_without_track_counts_refuses_a_write_from_an_index_expression`, `subscriber::reset_all_does_not_turn_track_counts_off_in_a_statement` |
| On PostgreSQL, a build from a function that `ALTER TABLE` called read old rows with the new column types, and so followed numbers as lengths and pointers. | review | No build begins within an `ALTER TABLE` of its table. | `postgres/refusals/a_build_within_an_alteration` |
| On PostgreSQL, a REPEATABLE READ transaction that had searched, and then truncated or rebuilt a table, had its searches refused (72000) from the next cleanup on. | review | Cleanup keeps a base until its builder ends. | `postgres/tables/truncate_and_cleanup` |
| On PostgreSQL, all of a transaction's searches were refused if a table lost its name or its index while that transaction's `TRUNCATE` waited for it. | review | The note of a truncation ends with its command. | `postgres/tables/truncate_waits_for_a_swap` |
| On PostgreSQL, a member of `pg_write_all_data` could forge a row of `snapdex.indexes`, and so read another table's index and add rows to it. | review | Only a superuser may write that table. | `postgres/refusals/forged_by_a_writer_of_all_data` |
| On PostgreSQL, a table that lost its name while a `TRUNCATE` waited for it was exempt from all checks until that command ended. A trigger could drop its key, reuse one, and leave the index wrong for good. | review | A table counts as being truncated only while it stays locked. | `postgres/refusals/an_alteration_after_a_swap` |
| On PostgreSQL, an index built by a BEFORE TRUNCATE trigger showed the truncated rows to an AFTER trigger. | review | Such a build is refused. | `postgres/refusals/a_build_within_a_truncation` |
| On PostgreSQL, a role could drop or rebuild the index of a table that it had lost while it waited for the lock. | review | Ownership is checked again under the lock. | `postgres/refusals/a_former_owner` |
| On PostgreSQL, if a table lost its name while a search waited for the lock, the search returned its rows and SQL those of the new table. `drop_index` dropped the old table's index. | review | The name is looked up again under the lock. | `postgres/refusals/a_swap_during_the_wait` |
| On PostgreSQL, a role could search a table whose `SELECT` privilege it had lost while it waited for the lock. | review | The privilege is checked again under the lock. | `postgres/refusals/a_former_reader` |
| Six commits with seven million rolled-back ranges each made a batch of the feed too long for a frame, and a node that was behind never caught up. On PostgreSQL any role that could write one indexed row could do that. | review | A batch is limited by its contents too. The extension lists only ranges that changed an index, and at most a million. | `feed::a_batch_ends_after_a_very_long_commit`, `postgres/writes/many_rollbacks_elsewhere`, `commands::too_many_undone_changes_are_refused` |
| Nothing limited the shards of all indexes together. One role that created indexes of 1,024 shards took each node to 1.4 GB in 22 s, and could have gone on. | review | A cluster takes 4,096 replicas for each node. | `link::the_nodes_limit_the_replicas_of_all_indexes_together`, for the rule only |
| Silent connections to a node's port for peers took all its files. The node concluded that its disk had failed and restarted, and commits stalled for 4 s. | review | At most 128 connections may be ungreeted, and the oldest makes way. | `hostile::silent_connections_to_the_port_for_peers_do_not_take_the_nodes_files` |
| 8,192 silent connections to a store's SQL port kept new sessions out for a minute at a time. | review | The same, with a limit of 1,024. | `hostile::silent_connections_to_the_sql_port_make_way_for_others` |
| A statement gave up its thread only every 1,024 rows. Twelve sessions with slow rows held every commit for seconds, and `statement_timeout` could not stop them. | review | A turn also ends after 1 ms, and long statements leave one thread free. | `hostile::a_statement_of_a_few_slow_rows_gives_way`, `turns::tests::long_statements_leave_a_thread_free` |
| A client's token of 4 MB, or a million tokens to release, went to the store over the connection that carries the feed. Commit p99 rose 15 times. | review | The node refuses what cannot be a token, and limits its calls for clients. | `hostile::what_cannot_be_a_token_is_not_sent_to_the_database` |
| Each request for health or status asked every member, on the threads that carry commits. With 900 clients, commit p99 rose 9 times. | review | Waiting clients share a survey, and at most 40 start in a second. | `hostile::clients_that_ask_for_the_status_together_share_a_survey` |
| An `_msearch` whose searches were all refused ran in one step, outside the memory budget. A request of 66 kB built 280 MB of errors. | review | It yields after each search. | `hostile::the_errors_of_an_msearch_count_against_the_memory` |
| Grouping by a keyword copied the new texts of a whole block of rows, up to gigabytes, with no check of the deadline or the memory budget. So did listing values for `min_doc_count` 0. | review | Texts are copied a few hundred kilobytes at a time, and counted by their size. | `extremes::many_long_keywords_are_charged_as_they_are_read` |
| A nested `terms` copied one long keyword into the top of every parent bucket, hundreds of times between two checks. | review | The one function that writes labels counts their bytes. | `extremes::copies_of_a_long_keyword_in_many_tops_are_charged_as_they_are_made` |
| The matches of a common word had a size of 0 until they were listed. A `filters` over them was then not cut into pieces, and held a whole bitmap for each filter. | review | The method that hid the set's own `size_bytes` has another name. | `extremes::many_filters_over_a_common_word_keep_to_the_memory_for_groups` |
| Every 20 to 40 s under writes, all three stores copied the old part of their Raft logs at full speed, which freed nothing and took their cores from commits. The log was purged for being long, though it is cut only at a checkpoint. | CPU time per thread, second by second, in `bench/run writes` | The log is purged only when it holds garbage. | `disk::tests::a_long_log_is_not_copied_and_is_freed_once_it_is_cut` |
| A node that came back with an empty disk did not vote in the map until shards had been copied. Its copy of the map waited for the same four slots and the same throttle as theirs. | review of the test of deaths during a move | Copies of the map take no slot and are not throttled. | `transfer::an_urgent_copy_does_not_wait_behind_throttled_ones` |
| Each request for `/metrics/stores` asked every store, on the threads that carry commits. | review | Waiting clients share one survey. | `hostile::clients_that_ask_for_the_stores_metrics_together_share_a_survey` |
| The stand-in sent a `snapdex.search` body of up to 64 MiB to a node, which refuses more than 4 MiB. Twelve sessions took the store to 2.5 GB. | review | The store refuses it. | `hostile::a_body_that_is_too_large_does_not_leave_the_store` |
| Once or twice a minute under writes, all three stores copied the old part of their Raft logs at full speed, which freed nothing and took their cores from commits. The log was purged for being long, though it is cut only at a checkpoint. | CPU time per thread, second by second, in `bench/run writes` | The log is purged only when it holds garbage. | `disk::tests::a_long_log_is_not_copied_and_is_freed_once_it_is_cut` |
| Under overload, accepted searches waited for 3.7 s, because admission control took the gaps left by its own refusals for stalls. | `bench/run full` at twice the peak | A node that is refusing searches earns no stall allowance. | `admission::the_gaps_that_refusals_leave_are_not_stalls` |
| With one of three members down, a second could restart only if it was back within about a second. After that the survivor called it down too and forgot its pledge, so the group waited for an operator. | the check of the promises, seed 100011, on a very busy machine | A member keeps its partner's pledge while both others are down. | `pairs::a_survivor_may_stay_down_for_a_long_time_before_it_restarts` |
| After the leading store was killed, admission control refused part of the backlog, because slow nodes had a longer queue than the stall. | `bench/run full` with a fault | The allowance is twice the stall. | `admission::after_a_stall_a_slow_node_may_have_a_longer_queue_than_the_stall` |
| While a new replica installed a peer's checkpoint, its Raft group began to copy the same checkpoint again, and was called off only afterwards. On a slow disk, that wasted up to a whole copy. | `nodes::a_new_replica_is_copied_only_once`, on a very busy machine; see [placement.md](placement.md) | The second copy waits until the first has been installed. | `no_second_copy_begins_while_the_caller_installs_the_first`, in the consensus crate's socket tests |
| On PostgreSQL, a BRIN index's expression could write an indexed table during `VACUUM`. Other sessions leave that transaction out of their snapshots, so a reader marked its row as aborted. It then committed, and the index kept a row that SQL had lost. | review | A plain `VACUUM` cannot use the extension at all. | `postgres/refusals/a_write_during_vacuum` |
| On PostgreSQL, `CLUSTER` on a damaged SQL index repeated a row, and the index kept only one. A table's owner could cause that damage. | review | Such a copy counts as a rewrite; see [postgres-identity.md](postgres-identity.md#storage-that-changes-harmlessly). | `postgres/refusals/cluster_on_a_damaged_index` |
| On PostgreSQL, `CLUSTER` on a GiST index that had been built concurrently discarded rows that a pin saw. | review | It is refused while such a pin, or an import of it, may be open. | `postgres/searching/a_pin_and_cluster_on_gist` |
| On PostgreSQL with `old_snapshot_threshold`, SQL at an imported pin missed rows that `VACUUM` had removed. | review | The import is refused. | `postgres/refusals/an_import_with_old_snapshot_threshold` |
| A token was refused (404) by an index that its own transaction had built, if others had committed between its snapshot and the build. | review | The grant names the base to search in place of the snapshot, as SQL searches already did. | `tokens/after_an_own_build` |
| On PostgreSQL, the relay failed at every start after `pg_resetwal`, so indexed tables could not be written until somebody dropped the slot. | review | A missing file of the WAL begins a new feed. | `wraparound::an_index_is_stale_after_pg_resetwal_and_exact_across_a_wraparound` |
| On PostgreSQL, a cancellation that arrived while a build sent its notice of progress jumped over Rust's frames. Every later statement of that session failed. | review | The notice is guarded, like every other call into PostgreSQL. | None, since the moment is microseconds long. It was reproduced with a debugger's breakpoint on `errfinish`. |
| On PostgreSQL, a value of over 64 MiB in a routing column that was not mapped made the relay hang up, and the writer was told to try again. | review | It has the same limit as a row, and a clear error. | `postgres/refusals/a_long_routing_value` |
| A few sessions that made values of many megabytes stopped commits for over a second at a time, and 100 unread results took a store to 8 GB. | `bench/run hostile` | Large work moves to threads with a low priority, and all sessions share one budget of memory. | `scheduling::tests`, `hostile::all_sessions_share_one_budget_which_spares_small_statements` |
| One `LIKE` on two long texts kept a session's thread for hours, and could not be cancelled. | reading the code | One row's expressions may do a limited amount of work. | `hostile::one_row_cannot_keep_a_thread_for_long` |
| A commit that met the start of an index build was retried only after 100 ms, so a client that kept creating indexes set the p99 of all commits. | `bench/run hostile --attacks index_churn` | The session is woken at once. | that attack, since only the time differs |
| On PostgreSQL, a table's owner could stop the capture for good, and searches went on without an error. `ANALYZE` cleared `relhastriggers` in place after a `drop_index` that then aborted. | review | Removing the triggers makes a new version of the row in `pg_class`, and the flag is part of the identity; see [postgres-identity.md](postgres-identity.md#catalogue-changes-that-an-abort-does-not-undo). | `postgres/tables/analyze_after_an_aborted_drop` |
| On PostgreSQL, a `drop_index` by a function that `VACUUM` called was taken for aborted by the relay. The index went on answering, and its triggers no longer fired. | review | A plain `VACUUM` cannot change `snapdex.indexes`. | `postgres/refusals/a_drop_during_vacuum` |
| On PostgreSQL, `CLUSTER` on a damaged SQL index repeated a deleted row for older snapshots and pins, and their searches had it once. | review | `CLUSTER` sorts, or else counts as a rewrite. | `postgres/searching/before_cluster_on_a_damaged_index` |
| On PostgreSQL, a table with two rows for one primary key was indexed, and a delete of one removed the other from the index. | review | A build checks the primary key's B-tree against the rows. | `postgres/refusals/a_repeated_key` |
| On PostgreSQL, an owner could make a primary key's B-tree lack a row, index the table, and then insert that key again. A delete then removed the wrong row from the index. | review | The same. | `postgres/refusals/a_damaged_primary_key` |
| On PostgreSQL, an owner could turn off the primary key of an indexed table and repeat a key. `ANALYZE` cleared `relhasindex` after a `DISCARD TEMP` of the key's type that then aborted. | review | A write is refused while that flag is off. | `postgres/refusals/a_write_that_skips_the_key` |
| A pipeline that ended with Terminate inside a transaction block got none of its replies, not even that of an earlier `COMMIT; BEGIN`. | review | Terminate sends what is owed. | `sql/sessions/hostile/a_pipeline_that_ends_the_session_inside_a_block_is_answered_in_full` |
| The acknowledgement of a pipelined `COMMIT; BEGIN` waited for the next commit, however long that took. | review | An exchange that has committed is always answered at once. | `sql/sessions/hostile/a_commit_is_acknowledged_without_waiting_for_the_next_one_in_its_pipeline` |
| A client that did not read its deferred replies or its notices suspended its running statement, with whatever that held, beyond the reach of `statement_timeout` and of a request to cancel. | review | The statement runs while they are sent. | `sql/wire/client/a_statement_goes_on_while_its_client_does_not_read` |
| On a busy machine, a large expression could keep its worker: the handover to a new thread was given one millisecond. The test hid this by trying 100 times. | review | The handover waits until another thread has run a task. | `sql/scheduling/large_expressions_take_turns_and_leave_the_only_worker_free` |
| On PostgreSQL, a table's owner could still write without the capture, by making the triggers depend on another extension and dropping that before an `ANALYZE` and an abort. Searches then lacked those rows for good. | review | Every drop of one of the triggers makes a new version of the row in `pg_class`. | `postgres/tables/triggers_dropped_with_another_extension` |
| On PostgreSQL, an owner could drop the primary key in the middle of a statement, repeat a key, and add the primary key again. The index kept the wrong row. | review | The capture of each row checks the key. | `postgres/refusals/a_key_dropped_within_a_statement` |
| On PostgreSQL, the same could be done in separate transactions, while a lock on `snapdex.indexes` kept the relay from noticing that the key was gone. | review | The same. | `postgres/refusals/a_key_dropped_behind_a_lock` |
| On PostgreSQL, an owner could replace the primary key of an indexed table by a damaged unique index, with `ADD PRIMARY KEY USING INDEX`, and then repeat a key. | review | The constraint is part of the identity, and a new one causes a rebuild, which checks its B-tree. | `postgres/refusals/a_damaged_index_as_the_key` |
| A node that had lost only its links with the database let every search time out. | a fault test | It gets its snapshots through another node. | the simulation's lasting partial cut, which now searches at every node |
| One slow search on an idle node counted as a stall, so a flood that followed was allowed a queue of 3 s. | review | A stall needs several searches in progress. | `one_slow_search_is_not_a_stall` |
| A flood of silent HTTP connections made a node close the kept-alive connections of working clients, and a request that was on its way failed. | `bench/run hostile` | While most connections have never sent a request, only those are closed. | `node/http/connections/new_connections_are_evicted_first_only_while_they_are_the_majority` |
| A `composite` or key-ordered `terms` with pages of over 8,000 keywords counted the first rows of a large segment twice. After a flush it changed to counting by subtraction from the dictionary, which counts the whole segment. It needed a `--request-memory` of 4 GiB, the default on a machine with 16 GiB. | review | Only a scan's first block may begin a count of the whole segment. | `search/aggregation/a_long_page_that_is_flushed_in_the_middle_of_a_part_counts_each_row_once` |
| A sort by an array of keywords copied all the elements of a block of docs at once, 12 bytes for each, and checked neither its deadline nor its memory meanwhile. | review | Long arrays are read one doc at a time, and work is counted by elements. | `search/extremes/a_sort_by_long_arrays_takes_little_memory_and_checks_its_deadline` |
| On PostgreSQL, a write went uncaptured if the triggers were lost and restored between two of the relay's checks. Only the known ways of doing that were closed. | review | A writer audits itself before it commits; see [postgres-identity.md](postgres-identity.md#checking-outcomes-instead-of-causes). | `postgres/refusals/an_uncaptured_write` |
| On PostgreSQL, a key could be repeated if the primary key was not enforced for any reason but the two that we checked. | review | Each new row is looked up in the primary key's B-tree. | `postgres/refusals/a_key_that_is_not_enforced` |
| A replica skipped a committed entry that it could not decode, and reported nothing. No answer was wrong, but the shard's stream would stall with no visible cause. | review | The entry is still skipped, and an error is logged. | `node/shards/driver/an_undecodable_entry_is_an_error_but_an_empty_one_is_not` |
| Two tests of cleanup during a search assumed that scoring takes two rounds. Once it took one, they depended on a race, and one failed when its search answered from the first round. | the whole test run, on a busy machine | The test was wrong, and the system is unchanged. Its search now needs a second round, and another test checks that. | `cleanup::in_flight::the_search_takes_two_rounds` |
| A SQL session that had given up its worker for a large expression could take it back by accident, if another session was handing that worker over at the same moment. The worker's other sessions then waited for the whole expression. | review of its test | A lock keeps the return from `block_in_place` apart from handovers. | `sql/scheduling/a_detached_thread_does_not_take_the_worker_that_another_is_handing_over` |
| A scenario searched at a token just after a statement had failed, and the first of three nodes still answered. PostgreSQL sends an error before it aborts, and the test's driver did not wait for the statement to end. | the scenarios, once, on a busy machine | The test was wrong, and the system is unchanged. The runner waits for the end of a failed statement. | `tokens/closed_with_the_transaction` |
| On PostgreSQL, a table's owner who had been granted `SET` on `track_counts` could commit a wrong index. With the setting turned off in the middle of an update, a write from an SQL index's expression overtook it unnoticed. | review | A row that is captured while PostgreSQL is not counting is refused. | `postgres/refusals/track_counts_turned_off_in_a_statement` |
| On PostgreSQL, a role that could set `track_counts` could still commit a wrong index, by having no row of its transaction counted. The audit looked only at the tables that PostgreSQL listed as written. | review | It also looks at every table with captured rows. | `postgres/refusals/no_row_of_a_transaction_is_counted` |
| On PostgreSQL, any DDL reset the counts of a stale, rewritten table. A rebuild from an SQL index's expression then indexed a row twice, within a transaction that could not commit. | review | The counts are reset only by the command that replaced the table. | `postgres/refusals/a_stale_index_rebuilt_before_a_capture` |
