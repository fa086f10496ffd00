//! The replicated state machine: the state that every store builds from the log.
//!
//! An entry of the log is a list of [`LogOperation`]s. Each commit, incarnation and horizon takes the
//! next position, which is the same number in the tables and in the feed. A large commit takes a
//! [later one](super::large_commits).

mod background_writes;
mod image;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use snapdex_consensus::{Completeness, Entry, Lineage};
use snapdex_link::{CommitFeed, Token};
use snapdex_mvcc::{
    FeedEvent, FeedRecord, Horizon, Incarnation, IncarnationNonce, IncarnationStart, Position,
};
use snapdex_protocol::record::{Floor, FolderId};
use snapdex_rows::{self as rows, CommitRecord, Database, PendingCommit, Snapshot, VersionCounts};
use tokio::sync::watch;

pub use self::image::{CheckpointInput, LoadedCheckpoint};
use super::ancestry::Ancestry;
use super::large_commits::ReservedPositions;
use super::log_operation::LogOperation;
use crate::index_descriptor::stale_marking;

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

#[cfg(test)]
mod tests;
