# Old names

Most of this journal was written before the code was given the field's usual names. Its pages are left as they were, so this is a key to them.
The crates were also moved into groups: `memory` and `priority` became `runtime`, `scan` became `oracle`, and `planted` became `planted-bugs`.
The names of tests in [bugs-found.md](bugs-found.md) may begin with a module's old name.

## Visibility and storage

| old | new |
|---|---|
| signature, `Signature`; `mvcc/signature.rs` | nonce, `IncarnationNonce`; `mvcc/incarnation.rs` |
| succession | `IncarnationStart` |
| `Mark`, `Marks` | `HighWaterMark`, `HighWaterMarks` ("mark" for short) |
| `Own`, `Running`, `RolledBack`, `Outcome`, `Event`, `Batch` (mvcc) | `OwnChanges`, `RunningWriters`, `RolledBackCommands`, `WriterOutcome`, `FeedEvent`, `ChangeBatch` |
| base, `Change::Base`, `BaseSender` | backfill, `Change::Backfill`, `BackfillSender` |
| convoy | `GroupCommit` |
| gathering, presence | `Batcher`, `BatchGuard` |
| `Stream`, `Queue`, `Window`, `Run` (link) | `ChangeStream`, `ChangeQueue`, `SendWindow`, `EncodedChanges` |
| `Due`, `Receipt`, `Verdict` (link) | `FlushUrgency`, `SentBatch`, `AckOutcome` |
| stir, hurry, seek | `update_queue`, `flush`, `flush_for_read` |
| `Preparation`, hand over | `PendingCommit`, `disarm_abort` |
| `Trim`, spared, `Retention` | `FeedTrim`, retained, `FeedRetention` |
| `Deadlines`, `Leases` | `PinDeadlines`, `HorizonLeases` |
| `State`, `Unproven`, `Gap` (index) | `ReplicaState`, `CatchUpError`, `FeedGap` |
| steps of the proof, as `docs/visibility.md` numbered them: 1, 2, 3, 4, 5 | 1, 5, 4, 3, 2 |
| ledger, `SavedLedger`, `Origin` | `PartState`, `SavedPartState`, `InitialPartState` (the files are still `.origin` and `.history`) |
| history, effect, `Delta` (index) | `UndoLog`, `UndoRecord`, `VisibilityDelta` |
| news (index) | unsaved commits |
| lineage (index) | `IncarnationChain` |
| intake, `outcomes.rs`, `Streams` | `index/apply.rs`, `OutcomeQueue`, `StreamProgress` |
| `rewind.rs`, `overlay.rs`, `replay.rs` | `past_views.rs`, `own_changes.rs`, `commit_replay.rs` |
| policy, patience, census (index), `tiers.rs` | `MergePolicy`, `MergeThresholds`, `VersionCounts`, `tiered_merge.rs` |
| at rest | idle |
| `Job`, `Done`, capture, `Rewrite` | `BackgroundJob`, `FinishedJob`, `CheckpointInput`, `SegmentRewrite` |
| strays, spent | obsolete files |
| sound, condemn | intact, `mark_damaged` |
| `Docs`, `DocSet` (index), `Pages` | `SparseDocSet`, `DocBitmap` (one type with the search's `Bitmap`, now in `segment`), `PagedBitmap` |
| lane, coding | `PackedInts`, `IntEncoding` |
| `Numbers`, `Keywords`, `Keys`, `Lengths` | `NumericColumn`, `KeywordColumn`, `KeyColumn`, `LengthColumn` |
| `Spans`, `Strings`, `Stored` | `OffsetTable`, `StringArray`, `StoredText` |
| cells | `FieldValueReader` |
| `Reader`, `Terms`, guide | `PartReader`, `TermDictionary`, sparse index |
| `Bands`, `Sketch` | `RangePostings` (one range is still a band), `ColumnSketch` |
| `Gaps`, piece, `packed.rs` | `DocGapEncoding`, `PostingsChunk`, `postings_format.rs` |
| lineage (segment), moment | `ViewDiffLog`, `ViewId` |
| tripwire, look | `FileWatch`, `EventsDrained` |
| scribe, sink | `SegmentWriter`, `SegmentFileWriter` |
| warm, sift, spell | `prefetch`, `retain_set`, `decode_bitmap` |
| memo (query) | `AggregationParseCache` |
| `Steps`, `DateSteps`, `Values`, `Units` | `HistogramInterval`, `DateBucketing`, `ValuesSource`, `FlooredDecimal` |

## Searching

| old | new |
|---|---|
| gatherer, `Gather`, `gather.rs` | root, `RootSearch`, `root.rs` |
| share, `Share`, `share.rs` | leaf, `LeafSearch`, `leaf.rs` |
| `Round`, `Partial`, `Step`, `round.rs` | `RoundRequest`, `RoundResponse`, `RoundOutcome`, `messages.rs` |
| `Findings` | `SavedMatches` |
| `Pace` | `YieldCheck` |
| `Answer`, `Envelope`, `answer()` | `SearchResult`, `ResponseMetadata`, `search_locally()` |
| ask, `Ask`, `Reply`, `Task` | `AggregationRequest`, `AggregationReply`, `HitsRequest` |
| `Ask::{Figures, Top, Best, Count, Within, Each}` | `AggregationRequest::{Metric, TopByCount, TopByOrder, CountGroups, EnterGroups, FixedBuckets}` |
| allowance (of a reply) | `group_limit` |
| a top, `Top`; the rest, `best_of_rest` | `TopGroups`; omitted groups, `best_omitted` |
| label, `Label`, `Datum` | `OrderedKey`, `DecodedValue` |
| figures, `Figures`, `Figure` | `MetricState`, `MetricValue` |
| word, `Words`, `Weights`, `WordStatistics` | term, `ScoredTerms`, `QueryWeights`, `TermStatistics` |
| `Bitmap`, `Rows`, `Kept`, `MatchSet`, `docs.rs` | `DocBitmap`, `LeafDocs`, `CompressedDocSet`, `LazyMatches`, `doc_set.rs` and `lazy_doc_set.rs` |
| `sum.rs`, `Sums`, `Digits` | `exact_sum.rs`, `ExactSums`, `SplitSumDigits` |
| `Caches`, `Cache`, `CacheReport` | `SearchCaches`, `CacheHandle`, `CacheStatistics` |
| note, `Place`, `cache/notes.rs` | cache entry, `CacheSlot`, `cache/entry_table.rs` |
| glossary, `cache/ordinals.rs` | `GlobalOrdinals`, `cache/global_ordinals.rs` |
| memo, `CountCache`, `cache/counts.rs` | `AggregationCache`, `cache/aggregation_cache.rs` |
| base (of cached counts), `Base` | baseline, `BaselineDocs` |
| `Recall`, `cache/recall.rs`; spelling | match cache, `CachingMatcher`, `cache/match_cache.rs`; `query_key` |
| `Census`, `matching/census.rs` | `TermVisibility`, `cache/term_visibility.rs` |
| `FirstDocs` | `SortedDocsCache` |
| `Champions`, `Contest`, finalists, bar, ceiling | `ChampionList`, `SingleTermWeight`, candidates, threshold, block bound |
| prospects, `MaxScore` | `BlockMaxScorer` |
| `Formula`, `Tiers` | `Bm25Scorer`, `ScoreTiers` |
| `Shortlist`, `Finalists` | `HitReducer`, `ProvisionalCandidates` |
| `Lexicon`, `Compiler`, `Cursor` | `TermStates`, `QueryCompiler`, `PostingsCursor` |
| `matching/lead.rs`, `matching/bands.rs`, `BandLookup` | `matching/planner.rs`, `matching/numeric_range.rs`, `RangePostingsLookup` |
| merging, `merging/`, `Merger` | reduce, `reduce/`, `AggregationReducer` |
| tally, `Tally`; `Choice`, `Wanted` | `ReduceState`; `BucketSelection`, `SelectionCriteria` |
| `merging/top.rs`, `judge`, `Verdict`, `Seen`, `Mention` | `reduce/top_by_count.rs`, `prove_top_groups`, `TopGroupsProof`, `CandidateGroup`, `GroupOccurrence` |
| `merging/best.rs`, `Pager`, `Gaps` | `reduce/top_by_metric.rs`, `PageCursor`, `EmptyBucketFiller` |
| `Block`, `Pass`, `Scan`, `Node` (in `aggregation/`) | `RowBlock`, `CollectionPass`, `PartScan`, `AggregationNode` |
| `Source`, `Groups`, `Metrics`, `Extremes` | `GroupKeySource`, `GroupAccumulator`, `MetricAccumulator`, `MinMaxByBucket` |
| `TermSlots`, `Window`, `WithinCollector` | `TermOrdinalTable`, `PageWindow`, `SelectedGroupsCollector` |
| the scan (`crates/scan`), its `Census`, `Rows`, `Candidate`, `Report` | the oracle (`crates/stand-in/oracle`), `TableStatistics`, `TableRows`, `RowMatcher`, `AggregationPrinter` |
| tests `notes.rs`, `bounds.rs`, `extremes.rs`, `counting.rs`, `layout.rs` | `cached_hits.rs`, `hit_pruning.rs`, `edge_cases.rs`, `total_hits.rs`, `test_index.rs` |
| the example's `--shares` | `--leaves` |

## The cluster

| old | new |
|---|---|
| `Canvass` (protocol) | `LeaderLookup` |
| `Fitness` (protocol/fitness.rs) | `LeaderFitness` |
| `Folder` (protocol) | `DataFolder` |
| `Grant` (protocol) | `SearchSnapshot` |
| `Stage` (protocol/latency.rs) | `CommitStage` |
| `Latencies` (protocol/latency.rs) | `CommitLatencies` |
| `Layout` (protocol/map) | `IndexRouting` |
| `Boot` (protocol/map) | `BootId` |
| `Rank` (protocol/map) | `MapVersion` |
| `Move` (protocol/map) | `ReplicaMove` |
| `Stage` (protocol/map) | `MoveStage` |
| `Site` (protocol/map) | `NodeInfo` |
| `Settings` (protocol/map) | `PlacementSettings` |
| `Monitor` (protocol/monitor.rs) | `FailureDetector` |
| `Versions` (protocol/status.rs) | `TableVersionCounts` |
| `Problem` (protocol/status.rs) | `ClusterProblem` |
| `Fresh` (protocol/to_database.rs) | `GetFreshSnapshot` |
| `Resolve` (protocol/to_database.rs) | `ResolveToken` |
| `Pin` (protocol/to_database.rs) | `PinSnapshot` |
| `Describe` (protocol/to_database.rs) | `GetStoreReport` |
| `Lease` (protocol/to_database.rs) | `HorizonLease` |
| `Terms` (protocol/to_database.rs) | `LeaseReply` |
| `Refusal` (protocol/to_database.rs) | `DatabaseError` |
| `Append` (protocol/to_node.rs) | `AppendBatch` |
| `Appended` (protocol/to_node.rs) | `AppendReply` |
| `Applied` (protocol/to_node.rs) | `AppliedSerial` |
| `Logged` (protocol/to_node.rs) | `LogEntryId` |
| `Committed` (protocol/to_node.rs) | `CommitNotice` |
| `Report` (protocol/to_node.rs) | `GetNodeReport` |
| `Search` (protocol/to_node.rs) | `SearchAtSnapshot` |
| `Cleaned` (protocol/upkeep.rs) | `CleanupProgress` |
| `Vouch` (protocol/upkeep.rs) | `VouchForSurvivors` |
| `Import` (consensus) | `CheckpointImport` |
| `Export` (consensus) | `CheckpointExport` |
| `Fetched` (consensus) | `FetchedCheckpoint` |
| `Confirmed` (consensus) | `ReadIndex` |
| `Origin` (consensus) | `StartMode` |
| `Failure` (consensus) | `LogFailure` |
| `Pledge` (consensus) | `PairingPromise` |
| `Point` (consensus) | `LogId` |
| `Rejoin` (consensus) | `RejoinState` |
| `Report` (consensus) | `RejoinReport` |
| `Role` (consensus) | `RejoinRole` |
| `Disk` (disk) | `DiskMonitor` |
| `Restart` (disk) | `ProcessRestart` |
| `Damage` (disk) | `DamagedFile` |
| `Shared` (runtime) | `BudgetCounters` |
| `runtime/priority/spread.rs` | `affinity.rs` |
| `protocol/canvass.rs` | `leader_lookup.rs` |
| `protocol/directory.rs` | `discovery.rs` |
| `protocol/files.rs` | `atomic_file.rs` |
| `protocol/folder.rs` | `data_folder.rs` |
| `protocol/grant.rs` | `search_snapshot.rs` |
| `protocol/map_copy.rs` | `cached_map.rs` |
| `protocol/monitor.rs` | `failure_detector.rs` |
| `protocol/upkeep.rs` | `maintenance.rs` |
| `protocol/record.rs` | `state_file.rs` |
| `protocol/transport/pulse.rs` | `keepalive.rs` |
| `Ask` (protocol/canvass.rs) | `TestRequest` |
| `Announcement` (protocol/directory.rs) | `AddressAnnouncement` |
| `Identity` (protocol/folder.rs) | `FolderIdentity` |
| `Counters` (protocol/latency.rs) | `AtomicHistogram` |
| `Failed` (protocol/record.rs) | `FileError` |
| `Shared` (protocol/monitor.rs) | `DetectorShared` |
| `State` (protocol/monitor.rs) | `DetectorState` |
| `Link` (protocol/monitor.rs) | `PeerLink` |
| `Window` (protocol/monitor.rs) | `LatencyWindow` |
| `Probe` (protocol/monitor.rs) | `HealthProbe` |
| `Pulse` (protocol/transport) | `Keepalive` |
| `Caller` (protocol/transport) | `ClientKeepalive` |
| `Callee` (protocol/transport) | `ServerKeepalive` |
| `Kind` (protocol/transport) | `FrameKind` |
| `Received` (protocol/transport) | `ReceivedTotals` |
| `Call` (protocol/transport) | `PendingCall` |
| `Queue` (protocol/transport) | `SendQueue` |
| `Replying` (protocol/transport) | `ReplyFuture` |
| `Replies` (protocol/transport) | `ReplySender` |
| `Ended` (protocol/transport) | `ConnectionEnd` |
| `Note` (protocol/tests) | `TestMessage` |
| `Presence` (consensus) | `GroupState` |
| `Shared` (consensus) | `ConsensusShared` |
| `Indexed` (consensus) | `EntryIndexer` |
| `Flaw` (consensus) | `EngineError` |
| `Undo` (consensus) | `RecoveryBackup` |
| `Bundle` (consensus) | `MessageBatch` |
| `Input` (consensus) | `DriverInput` |
| `Call` (consensus) | `GroupCall` |
| `Driver` (consensus) | `RaftDriver` |
| `Confirmation` (consensus) | `ReadIndexWaiter` |
| `Need` (consensus) | `CheckpointRequest` |
| `Applied` (consensus) | `ApplyProgress` |
| `Refusals` (consensus) | `PendingRejections` |
| `Round` (consensus) | `ReadIndexRound` |
| `Handover` (consensus) | `LeadershipTransfer` |
| `Hard` (consensus) | `StoredHardState` |
| `Outline` (consensus) | `LogMeta` |
| `Span` (consensus) | `EntryRun` |
| `Stored` (consensus) | `StoredLog` |
| `Unsynced` (consensus) | `UnsyncedWrite` |
| `Pairing` (consensus) | `PairingState` |
| `Asked` (consensus) | `RequestedPromise` |
| `Given` (consensus) | `GivenPromise` |
| `Session` (consensus) | `PeerSession` |
| `Sessions` (consensus) | `PeerSessions` |
| `Ticket` (consensus) | `BootNonce` |
| `Arrival` (consensus) | `NonceCheck` |
| `Standing` (consensus) | `FitnessReport` |
| `Aim` (consensus) | `TargetMembers` |
| `Reason` (consensus) | `TransferReason` |
| `Probation` (consensus) | `LeadershipBackoff` |
| `Body` (consensus) | `MessageBody` |
| `Held` (consensus) | `OfferedCheckpoint` |
| `Patience` (consensus) | `TransferTimeouts` |
| `Scratch` (consensus) | `TempDir` |
| `Offer` (consensus) | `CheckpointOffer` |
| `Problem` (consensus) | `FetchError` |
| `Exporter` (consensus) | `CheckpointExporter` |
| `Fetcher` (consensus) | `CheckpointFetcher` |
| `Judge` (consensus) | `InvariantChecker` |
| `Bench` (consensus) | `TransferFixture` |
| `Outcome` (consensus/events.rs) | `ImportReporter` |
| `Outcome` (consensus/member/leader.rs) | `ProposalWaiter` |
| `Disk` (consensus/disk) | `LogStore` |
| `Change` (consensus/disk) | `LogChange` |
| `Write` (consensus/consensus.rs) | `LogWrite` |
| `Log` (consensus/member) | `GroupLog` |
| `Files` (consensus/disk) | `SyncTrackingFileSystem` |
| `File` (consensus/disk/engine.rs) | `LogFile` |
| `Inner` (consensus/disk/engine.rs) | `RaftEngine` |
| `Open` (consensus/transfer) | `OpenTransfer` |
| `Read` (consensus/transfer) | `ReadChunk` |
| `Close` (consensus/transfer) | `CloseTransfer` |
| `consensus/disk` | `log_store` |
| `consensus/transfer` | `checkpoint_transfer` |
| `consensus/disk/zeroing.rs` | `zero_fill.rs` |
| `consensus/disk/shrink.rs` | `purge.rs` |
| `consensus/transfer/scratch.rs` | `temp_dir.rs` |
| `consensus/member/steering.rs` | `conf_change.rs` |
| `consensus/member/session.rs` | `peer_session.rs` |
| `consensus/member/succession.rs` | `leader_transfer.rs` |
| `consensus/member/simulation/judge.rs` | `invariants.rs` |
| `consensus/member/simulation/stories.rs` | `scenarios.rs` |
| `consensus/member/simulation/world.rs` | `simulated_group.rs` |
| `Shared` (disk) | `DiskShared` |
| `Reading` (disk) | `ChecksumReader` |
| `Space` (disk) | `FreeSpace` |
| `Keeper` (node) | `MapVoter` |
| `Applier` (node) | `MapApplier` |
| `Saved` (node) | `SavedMap` |
| `Roll` (node) | `InitialNodes` |
| `Stalls` (node) | `StalledCopies` |
| `Survey` (node) | `NodeReports` |
| `Database` (node) | `DatabaseClient` |
| `Stores` (node) | `StoreClient` |
| `Executor` (node) | `RequestExecutor` |
| `Phase` (node) | `ConnectionPhase` |
| `Holds` (node) | `LeaseState` |
| `Hold` (node) | `LeaseGuard` |
| `Picture` (node) | `StatusBuilder` |
| `Assignment` (node) | `LeafAssignment` |
| `Attempt` (node) | `LeafAttempt` |
| `Attempts` (node) | `RoundAttempts` |
| `Finished` (node) | `FinishedAttempts` |
| `Distances` (node) | `RoundTripTimes` |
| `Work` (node) | `LeafWork` |
| `Leaves` (node) | `LeafClient` |
| `Busy` (node) | `BusyNotice` |
| `Seen` (node) | `LoadHistory` |
| `Stall` (node) | `HedgeReason` |
| `Failures` (node) | `FailedReplicas` |
| `Queue` (node) | `RunQueue` |
| `Ticket` (node) | `QueueKey` |
| `Account` (node) | `CpuAccount` |
| `Verdict` (node) | `SliceOutcome` |
| `Standing` (node) | `SearchPriority` |
| `Candidate` (node) | `CandidateNode` |
| `Published` (node) | `PublishedState` |
| `Errand` (node) | `CleanupPhase` |
| `Input` (node) | `ReplicaInput` |
| `Driver` (node) | `ReplicaDriver` |
| `Feed` (node) | `FeedDispatcher` |
| `Lull` (node) | `EmptyFeedRange` |
| `Forecast` (node) | `EarlyAck` |
| `Outline` (node) | `BatchHeader` |
| `Slots` (node) | `JobPool` |
| `Demand` (node) | `SearchedPosition` |
| `Shards` (node) | `LocalReplicas` |
| `Row` (node/map) | `ShardPlacement` |
| `Step` (node/map) | `PlannedMove` |
| `Condition` (node/map) | `NodeCondition` |
| `Need` (node/map) | `MoveReason` |
| `Planner` (node/map) | `MovePlanner` |
| `Group` (node/placement/survey.rs) | `GroupSummary` |
| `Group` (node/placement/tests.rs) | `GroupSummary` |
| `Waiter` (node/database.rs) | `SnapshotWaiter` |
| `Shared` (node/executor.rs) | `ExecutorShared` |
| `State` (node/executor.rs) | `ExecutorState` |
| `Call` (node/http) | `HttpRequest` |
| `Failure` (node/http) | `HttpError` |
| `Reply` (node/http) | `HandlerResult` |
| `Wanted` (node/http) | `SettingsUpdate` |
| `Header` (node/http) | `MultiSearchHeader` |
| `Setting` (node/http) | `CleanupSetting` |
| `State` (node/search/admission.rs) | `AdmissionState` |
| `Store` (node/search/contexts.rs) | `ContextStore` |
| `Shared` (node/search/leaf.rs) | `LeafShared` |
| `Job` (node/search/leaf.rs) | `LeafJob` |
| `Running` (node/search/leaf.rs) | `RunningGuard` |
| `Shared` (node/search/queue.rs) | `SchedulerShared` |
| `State` (node/search/queue.rs) | `SchedulerState` |
| `Waiter` (node/search/queue.rs) | `QueuedSearch` |
| `Worker` (node/search/queue.rs) | `SearchThread` |
| `Job` (node/search/queue.rs) | `SearchJob` |
| `Given` (node/search/selection.rs) | `FixedCosts` |
| `Spread` (node/search/selection.rs) | `LoadSpread` |
| `Spread` (node) | `LoadSpread` |
| `Rest` (node/shards) | `LingerTimer` |
| `node/map/founding.rs` | `bootstrap.rs` |
| `node/map/steward.rs` | `allocator.rs` |
| `node/map/stalls.rs` | `stalled_copies.rs` |
| `node/placement/board.rs` | `cluster_model.rs` |
| `node/placement/ring.rs` | `initial_placement.rs` |
| `node/placement/stages.rs` | `move_stages.rs` |
| `node/placement/leaders.rs` | `leader_balance.rs` |
| `node/placement/survey.rs` | `node_reports.rs` |
| `node/http/call.rs` | `request.rs` |
| `node/http/pacing.rs` | `rate_limit.rs` |
| `node/http/upkeep.rs` | `maintenance.rs` |
| `node/search/distances.rs` | `round_trips.rs` |
| `node/search/leaves.rs` | `leaf_client.rs` |
| `node/search/queue.rs` | `run_queue.rs` |
| `node/search/costs.rs` | `replica_costs.rs` |
| `node/search/loads.rs` | `node_loads.rs` |
| `node/search/selection.rs` | `replica_selection.rs` |
| `node/search/pruning.rs` | `shard_pruning.rs` |
| `node/shards/forecast.rs` | `early_ack.rs` |
| `node/shards/hosted.rs` | `replica_handle.rs` |
| `node/shards/mend.rs` | `driver/repair.rs` |
| `node/shards/rest.rs` | `input_batching.rs` |
| `node/shards/tails.rs` | `tail_budget.rs` |
| `node/shared_survey.rs` | `coalesced_poll.rs` |
| `Shape` (cli) | `DevTopology` |
| `Place` (cli) | `MemberAddresses` |
| `Death` (cli) | `ProcessExit` |
| `Sides` (cli) | `TableAndIndex` |
| `Cell` (cli) | `TableValue` |
| `Pages` (cli) | `TablePager` |
| `Entry` (cli) | `MemberEntry` |
| `Cleaned` (cli) | `CleanupReply` |
| `Vouched` (cli) | `VouchReply` |
| `Settings` (cli/serve.rs) | `MemberSettings` |
| `Database` (cli/dev) | `DatabaseKind` |
| `Role` (cli/serve.rs) | `MemberRole` |
| `Server` (cli/postgres/mod.rs) | `PostgresServer` |
| `Transfer` (consensus/checkpoint_transfer/fetch.rs) | `ActiveTransfer` |
| `Reader` (consensus/log_store/engine.rs) | `LogFileReader` |
| `Leadership` (consensus) | `LeaderState` |
| `Follower` (consensus) | `FollowerState` |
| `Election` (consensus) | `ElectionTimer` |
| `Cancel` (node) | `CancelAttempt` |
| `Responses` (node) | `LeafResponses` |
| `Tokens` (node/http/pins.rs) | `PitIds` |
| `consensus/member/applied.rs` | `apply_progress.rs` |
| `consensus/member/simulation/pairs.rs` | `pairing.rs` |
| `consensus/member/simulation/moves.rs` | `conf_change.rs` |
| `node/map/edits.rs` | `changes.rs` |
| `disk/scrub.rs` | `scrubber.rs` |
| `disk/disk.rs` | `monitor.rs` |
| `disk/space.rs` | `free_space.rs` |
| suspect; whole (rejoin rule) | recovering; recovered |
| floor; bar (rejoin rule) | `min_term`; `min_log` |
| fit (a Raft member) | in sync |
| pledge | pairing promise (`holds_promise` in status) |
| probation; handicap | leadership backoff; `UnfitReason` |
| aim; steering | target members; membership change (`conf_change.rs`) |
| confirm, confirmation | `read_index`, ReadIndex |
| cut (a log) | compact |
| reach (of the log) | last synced batch |
| keeper; steward; founding | map voter; allocator; bootstrap |
| holder; host (map) | `replica_nodes`; `member_nodes` |
| survey | `call_all`, poll, `NodeReports` |
| deal; lull; doubt (feed) | dispatch; `EmptyFeedRange`; invalidate |
| rest; bell, ring, foretell | linger; `ReplicaWaker`, `wake`, `wake_siblings` |
| bench; place; favour (run queue) | long queue; long slot; boost |
| beat | heartbeat |
| metric `snapdex_search_shares_total` | `snapdex_search_leaf_requests_total` |
| health's `disk_troubles`; disk state `sound`; group's `whole` | `disk_problems`; `healthy`; `all_in_sync` |

## The stand-in, and test support

| old | new |
|---|---|
| escort, `Escort` (`sql`) | `TransactionHooks` |
| escort, `Escort`, `store/escort/` | `StoreTransaction`, `store/transaction/` |
| tenure, `Tenure` | `Leadership` |
| `Work` | `SessionTransaction` |
| relay, `Relay` (`store`); `owes` | `ChangeForwarder`; `has_unsent` |
| labour | `block_if_large` |
| cramped; `room.rs` | `is_low_on_disk`; `low_disk.rs` |
| `Allowance`, `Share` (`store`) | `WriteMemoryBudget`, `WriteMemoryReservation` |
| deposed, `Deposed`; take office | `LeadershipLost`; `begin_incarnation` |
| `Queue`, `Receipt` | `ProposalQueue`, `ApplyNotifier` |
| `Capture`, `Captures`, `Keeper` | `ChangeCapture`, `ChangeCaptureRegistry`, `CaptureOwner` |
| `Export`, `Exports` | `ExportedSnapshot`, `TransactionTokens` |
| `Build`, `Claim`; base (of a build) | `IndexBuild`, `GenerationGuard`; backfill |
| `Operation`, `State`, `Replica` (`store`) | `LogOperation`, `ReplicatedState`, `StoreReplica` |
| `Frozen`, `Thawed`, `Rest`, note | `CheckpointInput`, `LoadedCheckpoint`, `CheckpointMetadata`, blob |
| `Reservation`, `reserved.rs` | `ReservedPosition`, `large_commits.rs` |
| `PacedFile`; at rest | `ThrottledFile`; idle |
| overlay, `Overlay` | write set, `WriteSet` |
| register, `Register`; `Kept`; `Reach` | `SnapshotRegistry`; `RetainedPositions`; `SnapshotScope` |
| chores; `Census` (`rows`) | `CleanupQueue`; `VersionCounts` |
| base, `Base`, computed rows (`rows`) | `RowGenerator`, `GeneratedRows` |
| departure; warm | redirect; prefetch |
| `Record`, `Step`, `Definition`, `Attachment` | `CommitRecord`, `RecordOperation`, `CatalogueChange`, `AttachedSearchIndex` |
| `View`, `Rows`, `Selection` (`rows`) | `TableView`, `RowIterator`, `RowSelection` |
| `Name`, `Claim`, `Owner`, circle (locks) | `LockTag`, `LockRequest`, `LockOwner`, cycle |
| `SplitMap` | `PartitionedHashMap` |
| hoisted, `Hoisted`; `Service` | init plan, `InitPlan`; `SessionFunction` |
| `Contention`; `Mark` (`sql`) | `LockWaitPolicy`; `NamedSavepoint` |
| `Pace`; turn (`sql`) | `YieldCheck`; time slice |
| greeting, `Greeting` | startup message, `StartupRequest` |
| `Memory`, `Held` (`sql`) | `MemoryCharge`, `ChargedIterator` |
| `Purpose`, `Call`, `Notices` | `SnapshotPurpose`, `SnapdexFunctionCall`, `NoticeSender` |
| `Criteria`, `Wording`, `Order`, `Rows` (`larkspur`) | `SearchCriteria`, `MatchMode`, `HitOrder`, `CopyRowSource` |

## PostgreSQL

| old | new |
|---|---|
| clerk, `Clerk`, `relay/clerk.rs` | the relay's main thread, `MainThread`, `relay/main_thread.rs` |
| chronicle, `Chronicle`, `relay/chronicle.rs` | `WalState`, `relay/wal_state.rs` |
| history, `History`, `relay/history.rs` | `CommitOrder`, `relay/commit_order.rs` |
| note, `Note`, `note.rs` | Snapdex record, `WalRecord`, `wal_record.rs` |
| fitter, `backend/fitter.rs`, `Fitting` | trigger installer, `backend/trigger_installer.rs`, `TriggerState` |
| the present | the latest snapshot, `latest` |
| to place a snapshot | to map it to the feed, `to_feed_snapshot` |
| survey | poll of the backends |
| `Standing`, `Doubtful` | `Ownership`, `PossibleCopy` |
| origin, `Origin` | `FeedId` |
| shape, `Shape`, `shape.rs` | `Projection`, `projection.rs` |
| cells, `Cells`, `pg/cells.rs` | `Tuple`, `pg/tuple.rs` |
| place (of a row; of a column) | TID; column index |
| shortcut, `pg/shortcut.rs` | `pg/trigger_fast_path.rs` |
| base (of a build) | backfill |
| `Edits`, `backend/edits.rs` | `IndexChanges`, `backend/index_changes.rs` |
| `Captured`, `backend/captured.rs` | `CapturedCounts`, `backend/captured_counts.rs` |
| `backend/audit.rs` | `backend/capture_audit.rs` |
| `Overwrites`, `backend/overwrites.rs` | `ConcurrentOverwrites`, `backend/concurrent_overwrites.rs` |
| `Commands`, `backend/commands.rs` | `CommandNumbering`, `backend/command_numbering.rs` |
| `KeyCheck`, `pg/key_check.rs` | `PrimaryKeyCheck`, `pg/primary_key_check.rs` |
| `Holds`, `Holder`, `relay/holds.rs` | `HeldSnapshots`, `SnapshotOwner`, `relay/held_snapshots.rs` |
| `Backends`, `relay/backends.rs` | `BackendSnapshots`, `relay/backend_snapshots.rs` |
| `Log`, `relay/log.rs` | `FeedLog`, `relay/feed_log.rs` |
| `Identity`, `Descriptor`, `Fence`, `View` | `TableIdentity`, `IndexDescriptor`, `CommitFence`, `StatementSnapshot` |
| `pg/shared.rs`, `pg/slot.rs`, `relay/frames.rs`, `relay/disk.rs` | `pg/shared_memory.rs`, `pg/replication_slot.rs`, `relay/frame_reader.rs`, `relay/disk_space.rs` |

## Tests and the benchmark

| old | new |
|---|---|
| `Score` (bench/src/check.rs) | `CheckCounts` |
| `Audit` (bench/src/full) | `AuditRecord` |
| `Slice` (bench/src/scenarios) | `SliceScenario` |
| `Writes` (bench/src/scenarios) | `WritesScenario` |
| `Segment` (simulation) | `TcpSegment` |
| `Commit` (tests/src/hosts) | `SentCommit` |
| `tests/parity/wire.rs` | `raw_pg_client.rs` |
| `tests/promises/doctored.rs` | `falsified_histories.rs` |
| `tests/runner/stage.rs` | `scenario_cluster.rs` |
| `tests/src/group.rs` | `process_group.rs` |
| `tests/src/growth.rs` | `add_nodes.rs` |
| `tests/src/machines.rs` | `fault_shim.rs` |
| `tests/src/promises/judge/asides.rs` | `extra_searches.rs` |
| `tests/src/promises/judge/chains.rs` | `commit_chains.rs` |
| `tests/src/promises/judge/refusals.rs` | `request_errors.rs` |
| `tests/src/promises/judge/reports.rs` | `random_searches.rs` |
| `tests/src/promises/judge/contents.rs` | `answer_contents.rs` |
| `tests/src/promises/judge/order.rs` | `commit_order.rs` |
| `tests/src/promises/aside.rs` | `extra_search.rs` |
| `tests/src/promises/report.rs` | `random_search.rs` |
| `tests/src/promises/record.rs` | `history.rs` |
| `tests/src/promises/tally.rs` | `statistics.rs` |
| `tests/src/promises/run/faults/hands.rs` | `primitives.rs` |
| `tests/src/promises/run/faults/lasting.rs` | `persistent.rs` |
| `tests/src/promises/run/faults/roster.rs` | `membership.rs` |
| `tests/src/promises/run/janitor.rs` | `postgres_maintenance.rs` |
| `tests/src/promises/run/question.rs` | `read_query.rs` |
| `tests/src/promises/run/wire.rs` | `raw_pg_client.rs` |
| `tests/src/promises/judge` | `checker` |
| `tests/suite/nodes/shuffle.rs` | `random_membership.rs` |
| `tests/suite/shop.rs` | `sample_table.rs` |
| `tests/suite/transfer.rs` | `checkpoint_transfer.rs` |
| `tests/suite/cleanup/orphans.rs` | `orphaned_side_records.rs` |

## A second pass

Some of the new names above were changed again after [a blind test](names.md).

| old | new |
|---|---|
| `ProvisionalHits` | `LocallyScoredHits` |
| `ProvisionalCollector` | `LocalScoreCollector` |
| `ProvisionalCandidates` | `LocallyScoredCandidates` |
| `CapturedCounts` | `CapturedRowTotals` |
| `FeedImage` | `CommitFeedImage` |
| `UndoLogFile` | `SavedUndoLogReference` |
| `BatchCompletion` | `WakeConsumerOnDrop` |
| `BatchGuard` | `BatchInFlightGuard` |
| `ReduceContext` | `RoundRequestPlanner` |
| `MatchTrigger` | `SearchPrefilter` |
| `AuditRecord` | `ReportAndHealthRecord` |
| `DriverRecord` | `DriverRoundRecord` |
| `BuildRecord` | `IndexBuildRecord` |
| `RecordFolder` | `StageResultsFolder` |
| `MergedStep` | `CombinedLoadStep` |
| `StepSpec` | `LoadStepSpec` |
| `StepRecord` | `LoadStepRecord` |
| `RunningStep` | `RunningLoadStep` |
| `StepResult` | `LoadStepResult` |
| `CliffsRun` | `PerformanceCliffsRun` |
| `SliceScenario` | `NodeShareScenario` |
| `WideScenario` | `ManyNodesScenario` |
| `VariedRun` | `SearchKindsBenchmark` |
| `KindComparison` | `RequestKindComparison` |
| `RankReassignments` | `PopularityRankChanges` |
| `DriverIndex` | `LoadDriverNumber` |
| `CheckKind` | `CheckedAnswerKind` |
| `ComparedCluster` | `CpuComparisonSide` |
| `DemoState` | `DemoLoadProgress` |
| `MemberEntry` | `MemberConfigEntry` |
| `ConsensusShared` | `SharedRaftResources` |
| `JoinId` | `GroupJoinId` |
| `GroupCall` | `RaftGroupCommand` |
| `DriverContext` | `RaftDriverResources` |
| `CheckpointExport` | `CheckpointExportRequest` |
| `ImportReporter` | `CheckpointImportReporter` |
| `ImportState` | `CheckpointImportState` |
| `EntryIndexer` | `EntryIndexAccessor` |
| `RecoveryBackup` | `PreRecoveryLogBackup` |
| `EntryRun` | `SameTermEntryRun` |
| `PairingState` | `PartnerPromises` |
| `RequestedPromise` | `RequestedPartnerPromise` |
| `GivenPromise` | `GivenPartnerPromise` |
| `PromiseState` | `PartnerPromiseState` |
| `PairingPromise` | `ExclusivePartnerPromise` |
| `HeldPairingPromise` | `HeldPartnerPromise` |
| `PairingMessage` | `PartnerPromiseMessage` |
| `FitnessReport` | `LeaderFitnessReport` |
| `RecoveryPoll` | `RejoinPoll` |
| `RecoveryResponder` | `RejoinPollResponder` |
| `DiskShared` | `SharedDiskMonitorState` |
| `LinkShared` | `SharedLinkState` |
| `ExecutorShared` | `SharedExecutorState` |
| `LeafShared` | `SharedLeafResources` |
| `SchedulerShared` | `SharedSchedulerState` |
| `DetectorShared` | `SharedDetectorState` |
| `InitialNodes` | `BootstrapNodes` |
| `SearchStages` | `SearchStageTimings` |
| `CommitStages` | `CommitStageHistograms` |
| `GroupSummary` | `ReplicaReportsSummary` |
| `ContextId` | `SearchContextId` |
| `ContextStore` | `SearchContextTable` |
| `RunningGuard` | `RunningAttemptGuard` |
| `InProgressGuard` | `SearchInProgressGuard` |
| `FinishedAttempts` | `FinishedAttemptTotals` |
| `SliceOutcome` | `TimeSliceOutcome` |
| `PermitState` | `CorePermitState` |
| `SearchedPosition` | `LatestSearchedPosition` |
| `PublishedState` | `PublishedReplicaState` |
| `TailBudget` | `TailMemoryBudget` |
| `SearchLease` | `SearchHorizonLease` |
| `CheckLinks` | `GetPeerHealth` |
| `LinkReport` | `PeerHealthReport` |
| `PeerLink` | `PeerConnectionHealth` |
| `ReceivedTotals` | `ReceivedFrameTotals` |
| `DrainGuard` | `CloseOutboxOnDrop` |
| `CatalogueEntry` | `IndexCatalogueEntry` |
| `DesiredState` | `DesiredNodeState` |
| `BodyMember` | `JsonBodyMember` |
| `CountLimit` | `RequestItemLimit` |
| `BoundRequest` | `ParsedIndexRequest` |
| `SaveContext` | `PartSaveParameters` |
| `PartState` | `PartWithVisibility` |
| `OutcomeQueue` | `PendingFeedEventQueue` |
| `AppliedChange` | `UndoableOverlayChange` |
| `SharedList` | `SharedAppendOnlyList` |
| `SharedChunk` | `SharedListChunk` |
| `ReplicaLimits` | `ReplicaSizeThresholds` |
| `ReplicaPhase` | `ReplicaLifecyclePhase` |
| `BlockNumbers` | `BlockNumericValues` |
| `CachedTimeCell` | `DateRoundingCacheEntry` |
| `CountedExtreme` | `ExtremeWithRowCount` |
| `PageWindow` | `PageKeyRange` |
| `PageWindows` | `PageKeyRanges` |
| `PageWindowFilter` | `PageKeyRangeFilter` |
| `PageInProgress` | `GroupPageInProgress` |
| `PartScan` | `PartScanInfo` |
| `StateWriter` | `CollectorStateWriter` |
| `StateReader` | `CollectorStateReader` |
| `OmittedGroups` | `GroupsOmittedFromCache` |
| `AggregationShape` | `BucketingKind` |
| `FullCacheEntries` | `FullAggregationCacheEntries` |
| `DocCorrections` | `DocSetCorrections` |
| `TermTexts` | `GlobalOrdinalTexts` |
| `CacheHandle` | `IndexCacheHandle` |
| `TermVisibility` | `TermHiddenDocs` |
| `SavedMatches` | `MatchesBetweenRounds` |
| `PartSearch` | `DocRangeSearch` |
| `DocLocator` | `PostingsBlockDocLocator` |
| `SelectionCriteria` | `BucketSelectionCriteria` |
| `ReduceState` | `AggregationReduceState` |
| `ResponseBudget` | `ResponseSizeBudget` |
| `CheckCounter` | `DeadlineCheckCounter` |
| `CallbackOnCheck` | `DeadlineCheckCallback` |
| `ScoreInputs` | `DocScoreInputs` |
| `PendingTier` | `PendingScoreTier` |
| `EventsDrained` | `InotifyDrainedProof` |
| `FileWatch` | `FileModificationWatch` |
| `StoredLayout` | `StoredTextLayout` |
| `TermsState` | `TailTermsState` |
| `FlipRingBuffer` | `VisibilityFlipRingBuffer` |
| `TermTable` | `TermHashTable` |
| `KeyTable` | `PrimaryKeyHashTable` |
| `KeyTableLayout` | `PrimaryKeyHashTableLayout` |
| `MergeContext` | `SegmentMergeInputs` |
| `RowVariety` | `RandomRowVariety` |
| `RecordOperation` | `CommitRecordOperation` |
| `RetainedPositions` | `RetainedSnapshotPositions` |
| `WriteProgress` | `StatementWriteProgress` |
| `CandidateRows` | `ScanCandidateRows` |
| `ChargedIterator` | `MemoryChargedIterator` |
| `PauseReason` | `TimeSliceEndReason` |
| `BracketLevel` | `BracketDepthEstimate` |
| `CaptureOwner` | `ChangeCaptureOwner` |
| `CheckpointDraft` | `UninstalledCheckpointFile` |
| `UnqueuedCommit` | `CommitAwaitingDurability` |
| `GenerationGuard` | `GenerationKeepAliveGuard` |
| `ApplyAction` | `TableApplyAction` |
| `RowCleaner` | `RowVersionCleaner` |
| `CommandRun` | `CommandRange` |
| `StorageMove` | `TableStorageMove` |
| `HeaderReader` | `WalHeaderReader` |
| `IncompleteRecord` | `IncompleteWalRecord` |
| `RunningCommand` | `RunningUtilityCommand` |
| `RowCounts` | `ChangedRowCounts` |
| `CommitFence` | `IncarnationCommitFence` |
| `WalState` | `WalReplayState` |
| `FeedLog` | `DurableFeedLog` |
| `SeedPlan` | `SeededRunPlan` |
| `RunPermit` | `ThreadRunPermit` |
| `ExtraSearch` | `ExtraSearchAtSnapshot` |
| `ProcessCondition` | `ProcessFaultState` |
| `SharedState` | `RelaySharedCounters` |
| `AttackAction` | `HostileClientAction` |
| `CopyLines` | `CopyTextLines` |
| `CounterReading` | `ClusterCounterReading` |
| `ClaimMode` | `RowClaimMode` |
| `SecondStats` | `PerSecondStats` |
| `UsageCounters` | `ResourceUsageCounters` |
| `NodeServices` | `ReplicaDependencies` |
| `DatabaseState` | `SharedDatabaseState` |
| `ServerResources` | `SharedServerResources` |
| `TargetMembers` | `DesiredMembership` |
| `LogMeta` | `RaftLogMetadata` |
| `OverlayKeyState` | `OverlayPrimaryKeyState` |
| `PartViews` | `CommittedAndOwnViews` |
| `FieldState` | `TailFieldSummary` |
| `CopyProgress` | `ReplicaCopyProgress` |
| `ScanInput` | `OracleScanInput` |
| `RowClass` | `EquivalentRowGroup` |
| `HasHits` | `JsonWithHits` |
| `Feed` | `CommitFeed` |
| `cli::Client` | `ClusterHttpClient` |
| `Differences` | `RowDifferences` |
| `Ownership` | `ClusterOwnership` |
| `Spool` | `PreparedTransactionSpool` |
| `Chaos` | `RandomFaultInjector` |
| `Safeguard` | `ProtocolSafeguard` |
| `bench/src/full/record.rs` | `bench/src/full/stage_result_files.rs` |
| `crates/cli/src/client.rs` | `crates/cli/src/cluster_http_client.rs` |
| `crates/cli/src/nodes.rs` | `crates/cli/src/node_admin_commands.rs` |
| `crates/cluster/consensus/src/member/pairing.rs` | `crates/cluster/consensus/src/member/partner_promises.rs` |
| `crates/cluster/consensus/src/member/simulation/pairing.rs` | `crates/cluster/consensus/src/member/simulation/restarts_with_one_member_down.rs` |
| `crates/cluster/consensus/tests/sockets/moves.rs` | `crates/cluster/consensus/tests/sockets/membership_changes.rs` |
| `crates/cluster/disk/src/damage.rs` | `crates/cluster/disk/src/damaged_files.rs` |
| `crates/cluster/node/src/problems.rs` | `crates/cluster/node/src/problem_diagnosis.rs` |
| `crates/cluster/node/src/group.rs` | `crates/cluster/node/src/raft_group_helpers.rs` |
| `crates/common/query/src/parse/matching.rs` | `crates/common/query/src/parse/full_text_queries.rs` |
| `crates/engine/index/src/outcome_queue.rs` | `crates/engine/index/src/pending_feed_events.rs` |
| `crates/engine/index/src/unresolved.rs` | `crates/engine/index/src/unresolved_changes.rs` |
| `crates/engine/search/src/aggregation/page_window.rs` | `crates/engine/search/src/aggregation/page_key_range.rs` |
| `crates/engine/search/src/hits/provisional.rs` | `crates/engine/search/src/hits/local_scoring.rs` |
| `crates/engine/search/tests/search/agreement.rs` | `crates/engine/search/tests/search/layout_equivalence.rs` |
| `crates/engine/search/tests/search/provisional.rs` | `crates/engine/search/tests/search/local_scoring.rs` |
| `crates/engine/segment/tests/parts/agreement.rs` | `crates/engine/segment/tests/parts/seal_and_merge_equivalence.rs` |
| `crates/stand-in/oracle/tests/worked.rs` | `crates/stand-in/oracle/tests/hand_computed.rs` |
| `postgres/src/backend/captured_counts.rs` | `postgres/src/backend/uncaptured_rows.rs` |
| `postgres/src/backend/capture_audit.rs` | `postgres/src/backend/uncaptured_write_check.rs` |
| `postgres/src/pg/identity.rs` | `postgres/src/pg/table_identity.rs` |
| `simulation/src/faults/links.rs` | `simulation/src/faults/network_faults.rs` |
| `tests/runner/summary.rs` | `tests/runner/answer_summaries.rs` |
| `tests/src/promises/run/faults/links.rs` | `tests/src/promises/run/faults/network_faults.rs` |
| `tests/suite/clocks.rs` | `tests/suite/clock_jumps.rs` |
| `tests/suite/majorities.rs` | `tests/suite/commit_quorums.rs` |
| `tests/suite/bulk.rs` | `tests/suite/huge_transaction.rs` |
| `tests/suite/postgres/building.rs` | `tests/suite/postgres/concurrent_index_build.rs` |
| `tests/suite/postgres/copies.rs` | `tests/suite/postgres/standbys_and_copies.rs` |
| `tests/suite/pruning.rs` | `tests/suite/shard_pruning.rs` |
| `tests/suite/clients.rs` | `tests/suite/third_party_clients.rs` |
