//! The replicated state machine: the operations in the log, and the state that every store builds
//! from them.
//!
//! An entry of the log is a list of [`LogOperation`]s. Each commit, incarnation and horizon takes the
//! next position, which is the same number in the tables and in the feed. A large commit takes a
//! [later one](super::large_commits).

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use snapdex_consensus::{Completeness, Entry, Lineage};
use snapdex_link::{CommitFeed, CommitFeedImage, FeedTrim, Token};
use snapdex_mvcc::{
    Commit, FeedEvent, FeedRecord, Generation, Horizon, Incarnation, IncarnationNonce,
    IncarnationStart, Position,
};
use snapdex_protocol::record::{Floor, FolderId};
use snapdex_rows::{
    self as rows, Checkpoint, CommitRecord, Database, PendingCommit, Snapshot, VersionCounts,
};
use tokio::sync::watch;

use super::ancestry::Ancestry;
use super::large_commits::{ReservedPosition, ReservedPositions, Spacing};
use crate::index_descriptor::stale_marking;

/// One change to the replicated state. A writer's id is unique within its incarnation.
#[derive(Serialize, Deserialize)]
pub enum LogOperation {
    /// What earlier releases logged in place of `IncarnationAbove`.
    Incarnation {
        random: u64,
    },
    /// A piece of a large commit. It does nothing until the rest has come.
    Stage {
        writer: u64,
        piece: Bytes,
    },
    /// The writer aborted after staging some pieces.
    Discard {
        writer: u64,
    },
    /// The commit point.
    Commit {
        writer: u64,
        last_piece: Bytes,
        for_feed: Option<Commit>,
    },
    /// What earlier releases logged in place of `CommitLarge`. It goes ahead of no other.
    CommitLater {
        writer: u64,
        last_piece: Bytes,
        for_feed: Option<Commit>,
        gap: u32,
    },
    /// Makes visible all large commits that reserved this position or an earlier one.
    Publish(Position),
    /// Pins the position at which it is applied.
    Pin {
        token: Token,
        index: String,
        keep_alive: Duration,
        created: SystemTime,
    },
    /// Raises a pin's `keep_alive`.
    ExtendPin {
        token: Token,
        keep_alive: Duration,
    },
    Unpin(Vec<Token>),
    TrimFeed(FeedTrim),
    /// A new horizon, which the feed carries to the shards.
    Horizon(Arc<Horizon>),
    SetCleanup {
        automatic: bool,
    },
    /// A new leader takes over. This aborts every writer that has not committed. The incarnation's
    /// number is higher than the last one's, and than that of `above`.
    IncarnationAbove {
        random: u64,
        above: Incarnation,
    },
    /// Makes the index stale that this generation serves, if any. No snapshot from this position on
    /// is searched in the generation, so later commits need not reach it.
    MarkStale(Generation),
    /// The nodes have seen commits that this log lacks, from the incarnation with this number or a
    /// later one.
    NoteLoss {
        since: u64,
    },
    /// An operator has restored the database, or has accepted a loss. The leader of `term` logs it.
    AcceptLoss {
        term: u64,
    },
    /// The commit point of a large commit, which takes effect at a position that it reserves.
    CommitLarge {
        writer: u64,
        last_piece: Bytes,
        for_feed: Option<Commit>,
        spacing: Spacing,
    },
    /// No more large commits may go ahead of those that reserved this position or an earlier one.
    WithdrawSpare(Position),
    /// The first operation of a new database, with a random number that tells it from any other.
    Found(FolderId),
}

/// The work on the tables that remains for an operation after it has been added to the feed.
enum TableApplyAction {
    Perform(LogOperation),
    Commit { writer: u64, last_piece: Bytes },
    BeginLargeCommit { writer: u64, last_piece: Bytes, position: Position },
    PublishLargeCommit { writer: u64, position: Position },
}

/// A pin's snapshot, which every store holds open.
#[derive(Clone)]
pub struct PinnedSnapshot {
    pub snapshot: Snapshot,
    pub details: PinDetails,
}

/// Everything about a pin except its token and its position.
#[derive(Clone, Serialize, Deserialize)]
pub struct PinDetails {
    /// The id that operators use.
    pub id: u64,
    pub index: String,
    /// The longest keep-alive that has been requested. A new leader restarts the timer with it.
    pub keep_alive: Duration,
    /// Only for display. Expiry does not depend on the wall clock.
    pub created: SystemTime,
}

/// The replicated state that concerns cleanup.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CleanupState {
    /// The last horizon in the log.
    pub horizon: Arc<Horizon>,
    /// The last commit that changed an index.
    pub last_change: Position,
    pub is_off: bool,
}

/// The replicated state that concerns lost commits.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LossState {
    /// Whether commits are refused, because earlier ones are missing.
    pub are_commits_missing: bool,
    /// The last term whose leader has begun an incarnation, and so has logged any acceptance that it
    /// held. An acceptance that another store has held since then, or since before, is spent.
    pub settled_in_term: u64,
    /// The number of the incarnation in which a loss was last accepted.
    pub accepted_in_incarnation: u64,
}

impl LossState {
    /// Whether an accepted loss can explain commits that are missing since this incarnation.
    pub fn explains(&self, since: u64) -> bool {
        since < self.accepted_in_incarnation
    }
}

/// The replicated state. One thread changes it, and any may read it.
#[derive(Default)]
pub struct ReplicatedState {
    /// Replaced whole when a peer's checkpoint is installed.
    database: RwLock<Database>,
    pub feed: CommitFeed,
    pub pins: Mutex<BTreeMap<Token, PinnedSnapshot>>,
    last_pin: Mutex<u64>,
    /// The term of the entry that is being applied.
    term: Mutex<u64>,
    cleanup: Mutex<CleanupState>,
    incarnation_start: Mutex<IncarnationStart>,
    staged: Mutex<BTreeMap<u64, Vec<Bytes>>>,
    reservations: Mutex<ReservedPositions>,
    /// The rows of each reserved commit, oldest first, as far as this store has written them.
    pending: Mutex<Vec<PendingCommit>>,
    /// Changes whenever a large commit or a new secondary index may have had its last row written.
    rows_written: watch::Sender<()>,
    applied: watch::Sender<u64>,
    /// The terms of the entries that have been applied.
    lineage: Mutex<Lineage>,
    loss: Mutex<LossState>,
    pub ancestry: Mutex<Ancestry>,
    /// The last entry with a commit or with the acceptance of a loss.
    last_irreplaceable_entry: Mutex<u64>,
    birth: Mutex<FolderId>,
}

/// The state after one log entry. It can be written to a file while later entries are applied.
pub struct CheckpointInput {
    tables: Checkpoint,
    /// Keeps the pins' snapshots open. A pin that is released during the write is still in this
    /// checkpoint, so its versions must be too.
    _pinned: Vec<Snapshot>,
    metadata: CheckpointMetadata,
    pieces: Vec<Bytes>,
    applied: watch::Receiver<u64>,
}

/// The state that was read from a checkpoint.
pub struct LoadedCheckpoint {
    database: Database,
    metadata: CheckpointMetadata,
    pieces: Vec<Bytes>,
}

/// The first blob of a checkpoint. Each staged piece follows as a blob of its own.
#[derive(Serialize, Deserialize)]
struct CheckpointMetadata {
    log_index: u64,
    incarnation_start: IncarnationStart,
    feed: CommitFeedImage,
    pins: Vec<(Token, rows::Position, PinDetails)>,
    last_pin: u64,
    cleanup: CleanupState,
    writers_of_pieces: Vec<u64>,
    reservations: ReservedPositions,
    lineage: Lineage,
    loss: LossState,
    ancestry: Ancestry,
    spare_ends: Vec<Option<Position>>,
    /// An earlier release did not record it.
    last_irreplaceable_entry: Option<u64>,
    birth: FolderId,
}

impl LogOperation {
    pub fn encode(operations: &[LogOperation]) -> Bytes {
        postcard::to_stdvec(operations).expect("plain data always encodes").into()
    }

    /// The operations in an entry of the log. Raft's own entries are empty.
    pub fn decode(entry: &[u8]) -> Result<Vec<LogOperation>> {
        match entry {
            [] => Ok(Vec::new()),
            _ => postcard::from_bytes(entry).context("it is not a list of operations"),
        }
    }

    /// Whether a log that has it must not be given up for one that lacks it.
    fn is_irreplaceable(&self) -> bool {
        use LogOperation::{AcceptLoss, Commit, CommitLarge, CommitLater};
        match self {
            // A build's barrier is an empty commit, and a rollback sets off an automatic rebuild.
            Commit { last_piece, for_feed, .. } => !last_piece.is_empty() || for_feed.is_some(),
            _ => matches!(self, CommitLater { .. } | CommitLarge { .. } | AcceptLoss { .. }),
        }
    }

    /// Its approximate size in a log entry.
    pub fn size_bytes(&self) -> usize {
        64 + match self {
            LogOperation::Stage { piece, .. } => piece.len(),
            LogOperation::Commit { last_piece, .. }
            | LogOperation::CommitLater { last_piece, .. }
            | LogOperation::CommitLarge { last_piece, .. } => last_piece.len(),
            LogOperation::Unpin(tokens) => size_of_val(&tokens[..]),
            LogOperation::Horizon(horizon) => size_of_val(horizon.open()),
            _ => 0,
        }
    }
}

impl ReplicatedState {
    pub fn database(&self) -> Database {
        self.database.read().clone()
    }

    /// The record that started the latest incarnation.
    pub fn incarnation_start(&self) -> IncarnationStart {
        *self.incarnation_start.lock()
    }

    pub fn cleanup(&self) -> CleanupState {
        self.cleanup.lock().clone()
    }

    /// The number of versions and feed records that a checkpoint would hold.
    pub fn items(&self) -> u64 {
        let VersionCounts { live, pinned, removable } = self.database().version_counts();
        live + pinned + removable + self.feed.records_after(Position(0)) as u64
    }

    /// The last entry applied.
    pub fn log_index(&self) -> u64 {
        *self.applied.borrow()
    }

    pub fn loss(&self) -> LossState {
        *self.loss.lock()
    }

    pub fn accepted_losses(&self) -> Vec<u64> {
        self.ancestry.lock().accepted_losses.clone()
    }

    pub fn completeness(&self) -> Completeness {
        if !self.loss().are_commits_missing {
            return Completeness::Complete;
        }
        let needed = *self.last_irreplaceable_entry.lock();
        Completeness::LacksCommits { applied: self.log_index(), needed }
    }

    pub fn lineage(&self) -> Lineage {
        self.lineage.lock().clone()
    }

    /// The number that the database drew when it was founded. One from folder format 7 has 0.
    pub fn birth(&self) -> FolderId {
        *self.birth.lock()
    }

    /// Whether the database has yet to be founded.
    pub fn is_new(&self) -> bool {
        self.birth() == FolderId::default() && self.incarnation_start() == Default::default()
    }

    /// The floor that covers every commit so far. It is in the last term, since a lineage forgets
    /// its oldest.
    pub fn floor(&self) -> Option<Floor> {
        let last_commit = *self.last_irreplaceable_entry.lock();
        let last_term = self.lineage.lock().start_of(u64::MAX)?;
        self.floor_at(last_commit.max(last_term.index))
    }

    /// The floor at an entry that has been applied.
    pub fn floor_at(&self, index: u64) -> Option<Floor> {
        Some(Floor { position: index, nonce: self.lineage.lock().start_of(index)?.nonce })
    }

    pub fn set_lineage(&self, lineage: Lineage) {
        *self.lineage.lock() = lineage;
    }

    /// Records the term of the entry that is about to be applied.
    pub fn note_term(&self, entry: &Entry) {
        *self.term.lock() = entry.term;
        self.lineage.lock().note(entry);
    }

    /// Waits until the entry at `log_index` has been applied.
    pub async fn reaches(&self, log_index: u64) {
        let _ = self.applied.subscribe().wait_for(|applied| *applied >= log_index).await;
    }

    /// Waits until the tables have reached `position`.
    pub async fn reaches_position(&self, position: Position) {
        let mut applied = self.applied.subscribe();
        while self.database().position().0 < position.0 && applied.changed().await.is_ok() {}
    }

    /// Applies the next entry of the committed log.
    pub fn apply(&self, log_index: u64, entry: &[u8]) -> Result<()> {
        debug_assert!(log_index > self.log_index(), "entry {log_index} is applied twice");
        let operations = LogOperation::decode(entry)?;
        if operations.iter().any(LogOperation::is_irreplaceable) {
            *self.last_irreplaceable_entry.lock() = log_index;
        }
        let database = self.database();
        // The feed is extended first, so that it has always reached any snapshot that the tables
        // can give.
        let actions = self.extend_feed(operations);
        // Consecutive commits are written together. They must be published before any other action.
        let mut commits: Option<PendingCommit> = None;
        for action in actions {
            if !matches!(action, TableApplyAction::Commit { .. }) {
                commits.take().map(PendingCommit::publish).transpose()?;
            }
            match action {
                TableApplyAction::Commit { writer, last_piece } => {
                    let mut pieces = self.staged.lock().remove(&writer).unwrap_or_default();
                    pieces.push(last_piece);
                    let record = CommitRecord { pieces };
                    if let Some(earlier) = &mut commits {
                        earlier.append(record)?;
                    } else {
                        let next = rows::Position(database.position().0 + 1);
                        commits = Some(PendingCommit::begin(&database, record, next));
                    }
                }
                TableApplyAction::Perform(operation) => self.perform(&database, operation)?,
                TableApplyAction::BeginLargeCommit { writer, last_piece, position } => {
                    let mut staged = self.staged.lock();
                    let pieces = staged.entry(writer).or_default();
                    pieces.push(last_piece);
                    let record = CommitRecord { pieces: pieces.clone() };
                    let commit =
                        PendingCommit::begin(&database, record, rows::Position(position.0));
                    self.pending.lock().push(commit);
                }
                TableApplyAction::PublishLargeCommit { writer, position } => {
                    let is_due = |commit: &mut PendingCommit| commit.position().0 == position.0;
                    let commit = self.pending.lock().extract_if(.., is_due).next();
                    commit.expect("each reservation has its commit").publish()?;
                    self.staged.lock().remove(&writer);
                    self.rows_written.send_replace(());
                }
            }
        }
        commits.map(PendingCommit::publish).transpose()?;
        assert_eq!(database.position().0, self.feed.head().0, "the tables and the feed disagree");
        self.applied.send_replace(log_index);
        Ok(())
    }

    /// Whether some large commit or new secondary index has rows left to write.
    pub fn has_rows_to_write(&self) -> bool {
        self.pending.lock().iter().any(|commit| !commit.is_written())
            || self.database.read().has_index_to_fill()
    }

    /// Writes up to `limit` rows of each. Only the thread that applies entries may call it.
    pub fn write_rows(&self, limit: usize) -> Result<()> {
        // A commit waits for the older ones that precede it. One that went ahead is written side by
        // side with those that it passed, so that neither starves the other.
        let mut earliest = rows::Position(u64::MAX);
        for commit in self.pending.lock().iter_mut().filter(|commit| !commit.is_written()) {
            if commit.position() < earliest {
                earliest = commit.position();
                commit.write(limit)?;
                if commit.is_written() {
                    self.rows_written.send_replace(());
                }
            }
        }
        if self.database.read().fill_index(limit as u32) {
            self.rows_written.send_replace(());
        }
        Ok(())
    }

    /// Waits until this store has filled the secondary indexes of the table with this name.
    pub async fn has_filled_indexes(&self, table: &str) {
        let mut changes = self.rows_written.subscribe();
        while self.database().table(table).is_some_and(|table| table.has_unfilled_index()) {
            let _ = changes.changed().await;
        }
    }

    /// Makes the large commit of `writer` take effect, whose entry has been applied. It waits until
    /// its rows have been written, and those of the commits before it, because an earlier `Publish`
    /// would stop all other commits until then. `log` logs an operation, and waits until that has
    /// been applied.
    pub async fn publish<E, F: Future<Output = Result<(), E>>>(
        &self,
        writer: u64,
        log: impl Fn(LogOperation) -> F,
    ) -> Result<(), E> {
        let position = self.has_written(writer).await;
        // Otherwise another commit could go ahead just before the `Publish`, with no row written.
        if self.reservations.lock().has_spare_through(position) {
            log(LogOperation::WithdrawSpare(position)).await?;
        }
        self.has_written_within(..=position).await;
        // Even if it was published meanwhile, this waits until that has been applied.
        log(LogOperation::Publish(position)).await
    }

    /// Like [`publish`](Self::publish), for all large commits that have been queued for the log.
    pub async fn publish_queued<E, F: Future<Output = Result<(), E>>>(
        &self,
        log: impl Fn(LogOperation) -> F,
    ) -> Result<(), E> {
        // This publishes nothing. Once it is applied, each of those commits has its reservation.
        log(LogOperation::Publish(Position(0))).await?;
        match self.last_large_commit() {
            Some(writer) => self.publish(writer, log).await,
            None => Ok(()),
        }
    }

    /// The writer with the highest reserved position. Publishing its commit publishes all the others.
    fn last_large_commit(&self) -> Option<u64> {
        self.reservations.lock().iter().last().map(|reserved| reserved.writer)
    }

    /// Waits until this store has written the rows of `writer`'s large commit, whose entry it has
    /// applied, and returns the position to publish.
    async fn has_written(&self, writer: u64) -> Position {
        let reserved = self.reservations.lock().iter().find(|it| it.writer == writer).cloned();
        // If the reservation is gone, an entry that publishes the commit is being applied or has
        // been.
        let position = reserved.map_or(Position(0), |reserved| reserved.position);
        self.has_written_within(position..=position).await;
        position
    }

    /// Waits until this store has written the rows of the large commits that reserved `positions`.
    async fn has_written_within(&self, positions: impl RangeBounds<Position>) {
        let mut changes = self.rows_written.subscribe();
        let is_unwritten = |commit: &PendingCommit| {
            positions.contains(&Position(commit.position().0)) && !commit.is_written()
        };
        while self.pending.lock().iter().any(is_unwritten) {
            let _ = changes.changed().await;
        }
    }

    /// Assigns positions to an entry's operations, and adds their records to the feed.
    fn extend_feed(&self, operations: Vec<LogOperation>) -> Vec<TableApplyAction> {
        let mut reservations = self.reservations.lock();
        let mut head = self.feed.head();
        let mut records = Vec::with_capacity(operations.len());
        let mut actions = Vec::with_capacity(operations.len());
        for operation in operations {
            let first_unassigned = Position(head.0 + 1);
            // First publish the large commits that must take effect before this operation.
            let due_through = |head: Position| match &operation {
                LogOperation::Publish(position) => *position,
                LogOperation::Incarnation { .. } | LogOperation::IncarnationAbove { .. } => {
                    Position(u64::MAX)
                }
                _ => Position(head.0 + 1),
            };
            while let Some(reserved) = reservations.pop_through(due_through(head)) {
                head = reserved.position;
                let event = reserved.for_feed.map(FeedEvent::Commit);
                records.extend(event.map(|event| FeedRecord { position: head, event }));
                let writer = reserved.writer;
                actions.push(TableApplyAction::PublishLargeCommit { writer, position: head });
            }

            let next = Position(head.0 + 1);
            let mut take_position = |event: Option<FeedEvent>| {
                head = next;
                records.extend(event.map(|event| FeedRecord { position: next, event }));
            };
            actions.push(match operation {
                LogOperation::Commit { writer, last_piece, for_feed } => {
                    take_position(for_feed.map(FeedEvent::Commit));
                    TableApplyAction::Commit { writer, last_piece }
                }
                LogOperation::Incarnation { random }
                | LogOperation::IncarnationAbove { random, .. } => {
                    // The nonce is in force over the gap before a reserved commit too. If this log
                    // is from a backup, a replica may have been given other commits there.
                    let nonce = IncarnationNonce { since: first_unassigned, random };
                    let above = match operation {
                        LogOperation::IncarnationAbove { above, .. } => above,
                        _ => Incarnation::default(),
                    };
                    let incarnation_start = self.start_incarnation(nonce, above);
                    take_position(Some(FeedEvent::Incarnation(incarnation_start)));
                    TableApplyAction::Perform(operation)
                }
                LogOperation::Horizon(ref horizon) => {
                    self.cleanup.lock().horizon = horizon.clone();
                    take_position(Some(FeedEvent::Horizon(Horizon::clone(horizon))));
                    TableApplyAction::Perform(operation)
                }
                LogOperation::CommitLater { writer, last_piece, for_feed, gap } => {
                    let position = reservations.reserve_last(head, gap, writer, for_feed);
                    TableApplyAction::BeginLargeCommit { writer, last_piece, position }
                }
                LogOperation::CommitLarge { writer, last_piece, for_feed, spacing } => {
                    let position = reservations.reserve(head, spacing, writer, for_feed);
                    TableApplyAction::BeginLargeCommit { writer, last_piece, position }
                }
                LogOperation::WithdrawSpare(position) => {
                    reservations.withdraw_spare_through(position);
                    continue;
                }
                LogOperation::MarkStale(_) => {
                    take_position(None);
                    TableApplyAction::Perform(operation)
                }
                LogOperation::Publish(_) => continue,
                _ => TableApplyAction::Perform(operation),
            });
        }
        if let Some(last) =
            records.iter().rfind(|record| matches!(record.event, FeedEvent::Commit(_)))
        {
            self.cleanup.lock().last_change = last.position;
        }
        self.feed.append(records, head);
        actions
    }

    fn start_incarnation(&self, nonce: IncarnationNonce, above: Incarnation) -> IncarnationStart {
        let mut last = self.incarnation_start.lock();
        let incarnation = last.incarnation.max(above).next(nonce.random);
        *last = IncarnationStart { incarnation, nonce, follows: last.nonce };
        self.ancestry.lock().begin_incarnation(*last);
        *last
    }

    fn perform(&self, database: &Database, operation: LogOperation) -> Result<()> {
        match operation {
            LogOperation::Incarnation { .. } | LogOperation::IncarnationAbove { .. } => {
                self.loss.lock().settled_in_term = *self.term.lock();
                self.staged.lock().clear();
                database.apply(&CommitRecord::default())?;
            }
            LogOperation::Stage { writer, piece } => {
                self.staged.lock().entry(writer).or_default().push(piece);
            }
            LogOperation::Discard { writer } => _ = self.staged.lock().remove(&writer),
            LogOperation::Commit { .. }
            | LogOperation::CommitLater { .. }
            | LogOperation::CommitLarge { .. }
            | LogOperation::WithdrawSpare(_)
            | LogOperation::Publish(_) => {
                unreachable!("these have actions of their own")
            }
            LogOperation::Pin { token, index, keep_alive, created } => {
                *self.last_pin.lock() += 1;
                let details = PinDetails { id: *self.last_pin.lock(), index, keep_alive, created };
                self.pins
                    .lock()
                    .insert(token, PinnedSnapshot::new(database, database.position(), details));
            }
            LogOperation::ExtendPin { token, keep_alive } => {
                if let Some(PinnedSnapshot { details, .. }) = self.pins.lock().get_mut(&token) {
                    details.keep_alive = details.keep_alive.max(keep_alive);
                }
            }
            LogOperation::Unpin(tokens) => {
                let mut pins = self.pins.lock();
                tokens.iter().for_each(|token| _ = pins.remove(token));
            }
            LogOperation::TrimFeed(trim) => self.feed.trim(trim),
            LogOperation::Horizon(_) => _ = database.apply(&CommitRecord::default())?,
            LogOperation::NoteLoss { since } => {
                let mut loss = self.loss.lock();
                loss.are_commits_missing |= !loss.explains(since);
            }
            LogOperation::AcceptLoss { term } => {
                let IncarnationStart { incarnation, nonce, .. } = self.incarnation_start();
                self.ancestry.lock().accept_loss(nonce);
                *self.loss.lock() = LossState {
                    are_commits_missing: false,
                    settled_in_term: term,
                    accepted_in_incarnation: incarnation.number(),
                };
            }
            LogOperation::Found(birth) if self.is_new() => {
                *self.birth.lock() = birth;
                // It explains why a node's bookmark from another database is not in this feed.
                self.ancestry.lock().accepted_losses.push(birth.0);
            }
            LogOperation::Found(_) => {}
            LogOperation::SetCleanup { automatic } => self.cleanup.lock().is_off = !automatic,
            LogOperation::MarkStale(generation) => {
                database.apply(&stale_marking(database, generation))?;
            }
        }
        Ok(())
    }

    /// Captures the current state for a checkpoint. Only the thread that applies entries may call
    /// it.
    pub fn checkpoint_input(&self) -> CheckpointInput {
        let staged = self.staged.lock();
        let pins = self.pins.lock();
        let pieces =
            staged.iter().flat_map(|(writer, all)| all.iter().map(|p| (*writer, p.clone())));
        let (writers_of_pieces, pieces) = pieces.unzip();
        let save = |(token, pin): (&Token, &PinnedSnapshot)| {
            (*token, pin.snapshot.position(), pin.details.clone())
        };
        let reservations = self.reservations.lock().clone();
        let spare_ends = reservations.spare_ends();
        let metadata = CheckpointMetadata {
            log_index: self.log_index(),
            incarnation_start: self.incarnation_start(),
            feed: self.feed.image(),
            pins: pins.iter().map(save).collect(),
            last_pin: *self.last_pin.lock(),
            cleanup: self.cleanup(),
            writers_of_pieces,
            reservations,
            lineage: self.lineage(),
            loss: self.loss(),
            ancestry: self.ancestry.lock().clone(),
            spare_ends,
            last_irreplaceable_entry: Some(*self.last_irreplaceable_entry.lock()),
            birth: self.birth(),
        };
        let database = self.database();
        let owner = Arc::<str>::from("checkpoint");
        let hold =
            |pin: &PinnedSnapshot| database.snapshot_at(pin.snapshot.position(), owner.clone());
        let _pinned = pins.values().map(hold).collect();
        let applied = self.applied.subscribe();
        CheckpointInput { tables: Checkpoint::begin(&database), _pinned, metadata, pieces, applied }
    }

    /// Replaces everything with a checkpoint's contents.
    pub fn restore(&self, LoadedCheckpoint { database, metadata, pieces }: LoadedCheckpoint) {
        let mut staged = BTreeMap::<_, Vec<_>>::new();
        for (writer, piece) in metadata.writers_of_pieces.into_iter().zip(pieces) {
            staged.entry(writer).or_default().push(piece);
        }
        let pins = metadata.pins.into_iter().map(|(token, position, details)| {
            (token, PinnedSnapshot::new(&database, position, details))
        });
        *self.pins.lock() = pins.collect();
        // A checkpoint has no versions from after its position, so unpublished large commits are
        // written again from the start.
        let begin = |reserved: &ReservedPosition| {
            let pieces = staged.get(&reserved.writer).cloned().unwrap_or_default();
            PendingCommit::begin(
                &database,
                CommitRecord { pieces },
                rows::Position(reserved.position.0),
            )
        };
        *self.pending.lock() = metadata.reservations.iter().map(begin).collect();
        *self.reservations.lock() = metadata.reservations.with_spare_ends(metadata.spare_ends);
        self.rows_written.send_replace(());
        *self.last_pin.lock() = metadata.last_pin;
        *self.cleanup.lock() = metadata.cleanup;
        *self.staged.lock() = staged;
        *self.lineage.lock() = metadata.lineage;
        *self.loss.lock() = metadata.loss;
        *self.ancestry.lock() = metadata.ancestry;
        *self.last_irreplaceable_entry.lock() =
            metadata.last_irreplaceable_entry.unwrap_or(metadata.log_index);
        *self.birth.lock() = metadata.birth;
        *self.incarnation_start.lock() = metadata.incarnation_start;
        self.feed.restore(metadata.feed, metadata.incarnation_start.nonce);
        let replaced = std::mem::replace(&mut *self.database.write(), database);
        self.applied.send_replace(metadata.log_index);
        drop(replaced);
    }
}

impl PinnedSnapshot {
    fn new(database: &Database, at: rows::Position, details: PinDetails) -> PinnedSnapshot {
        let owner = format!("a pin on [{}], with id {}", details.index, details.id);
        let snapshot = database.snapshot_at(at, owner);
        snapshot.backdate(details.age());
        PinnedSnapshot { snapshot, details }
    }
}

impl PinDetails {
    pub fn age(&self) -> Duration {
        self.created.elapsed().unwrap_or_default()
    }
}

impl CheckpointInput {
    pub fn log_index(&self) -> u64 {
        self.metadata.log_index
    }

    /// Watches the index of the last applied entry, which advances while the checkpoint is written.
    pub fn applied(&self) -> watch::Receiver<u64> {
        self.applied.clone()
    }

    pub fn write(mut self, out: &mut impl Write) -> io::Result<()> {
        let metadata = postcard::to_stdvec(&self.metadata).map_err(io::Error::other)?;
        self.pieces.insert(0, metadata.into());
        self.tables.write(&self.pieces, out)
    }
}

impl LoadedCheckpoint {
    pub fn log_index(&self) -> u64 {
        self.metadata.log_index
    }

    pub fn read(input: &mut impl Read) -> Result<LoadedCheckpoint> {
        let (database, blobs) = Checkpoint::read(input)?;
        let (metadata, pieces) = blobs.split_first().context("the checkpoint has no metadata")?;
        // Older metadata ends as early as before the lineage, and zeros give the default values.
        let metadata = [metadata, &[0; 10][..]].concat();
        Ok(LoadedCheckpoint {
            database,
            metadata: postcard::from_bytes(&metadata)?,
            pieces: pieces.to_vec(),
        })
    }
}

#[cfg(test)]
mod tests;
