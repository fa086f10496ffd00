//! Applies changes from the stream and events from the feed to a replica's state.
//!
//! The stream only adds invisible data: versions and side records, stored under their writer.
//! Visibility changes in one place, [`ReplicaState::commit`], when the feed reports a commit. A
//! writer that the feed never mentions therefore never becomes visible, even if its abort is lost.
//!
//! A backfill is the exception. Its rows are visible from position 0, and changes made during its
//! scan arrive among them in any order. So no feed event is applied until the backfill is complete.
//! Each commit is then either in the backfill already, or applies on top of it. Horizons wait in
//! the same queue, so nothing that has committed is cleaned up during a build.

use std::ops::Range;
use std::sync::Arc;

use snapdex_mvcc::{Change, Horizon, Incarnation, Position, RolledBackCommands, Writer};
use snapdex_schema::Row;
use snapdex_segment::Doc;

use crate::assembly::Assembler;
use crate::commit_replay::{PartDeltas, ReplayError, replay};
use crate::part_state::PartSet;
use crate::pending_feed_events::{PendingFeedEventQueue, ShardFeedEvent};
use crate::state::{ReplicaLifecyclePhase, ReplicaState};
use crate::undo_log::UndoRecord;
use crate::unresolved_changes::PendingChange;

/// Describes a change or a feed event that a correct database cannot have sent.
pub(crate) type ApplyError = String;

/// Runs a step that may take seconds, in a way that lets other work go on meanwhile.
pub type LongStepRunner = Arc<dyn Fn(&mut dyn FnMut()) + Send + Sync>;

/// A commit with more changes than this takes tens of milliseconds or more.
const MAX_SHORT_COMMIT_CHANGES: usize = 10_000;

impl ReplicaState {
    /// Applies the next changes of the stream.
    pub(crate) fn take(
        &mut self,
        changes: impl Iterator<Item = Change>,
        assembler: Option<&mut Assembler>,
    ) {
        if self.failure().is_none() {
            let changes = changes.filter(|change| !self.discard_if_late(change)).collect();
            let result = self.add(changes, assembler);
            self.fail_on(result);
        }
    }

    /// Applies every queued feed event that no longer has to wait.
    pub(crate) fn resolve(
        &mut self,
        outcomes: &mut PendingFeedEventQueue,
        mut assembler: Option<&mut Assembler>,
        run_long: &LongStepRunner,
    ) {
        while !self.progress.is_building()
            && assembler.as_mut().is_none_or(|it| it.prepare(self, outcomes, run_long))
            && let Some((position, outcome)) = outcomes.pop_ready(&self.progress.streams)
        {
            assert!(position > self.position, "feed events must be applied once, and in order");
            self.position = position;
            match outcome {
                ShardFeedEvent::Commit { writer, rolled_back, .. } => {
                    run_step(self.change_count(writer), run_long, || {
                        let result = self.commit(position, writer, &rolled_back);
                        self.fail_on(result);
                        self.forget(writer);
                    })
                }
                ShardFeedEvent::Incarnation(incarnation) => self.begin_incarnation(incarnation),
                ShardFeedEvent::Horizon(horizon) => self.apply_horizon(&horizon),
            }
        }
        if self.is_ready()
            && let Some(writer) = outcomes.stranded_writer(&self.progress.streams)
        {
            self.fail_on(Err(format!("writer {writer} committed, but its changes were lost")));
        }
        assert!(outcomes.applied() >= self.position, "the applied position cannot move back");
        self.position = outcomes.applied();
    }

    pub(crate) fn change_count(&self, writer: Writer) -> usize {
        self.all_parts().map(|it| it.unresolved.count_of(writer)).sum()
    }

    /// Whether the feed or the link overtook the stream, and has said that the writer will never commit.
    fn discard_if_late(&mut self, change: &Change) -> bool {
        let writer = match *change {
            Change::Version(stamp, _) | Change::SideRecord(stamp, _) => stamp.writer,
            Change::Abort(writer) => writer,
            Change::Backfill(_) | Change::BackfillComplete(_) => return false,
        };
        let is_late = writer.incarnation < self.progress.incarnation;
        if is_late {
            self.note_doubt(writer, !matches!(change, Change::Abort(_)));
        }
        let is_aborted = self.aborted_early.contains(&writer);
        if is_aborted && matches!(change, Change::Abort(_)) {
            self.aborted_early.remove(&writer);
        }
        is_late || is_aborted
    }

    fn add(
        &mut self,
        changes: Vec<Change>,
        assembler: Option<&mut Assembler>,
    ) -> Result<(), ApplyError> {
        let mut docs = self.push_rows(&changes)?;
        let mut backfill_docs = Vec::new();
        let mut next_doc = || docs.next().map(Doc).expect("each row was pushed");
        for change in changes {
            match change {
                Change::Version(stamp, _) => {
                    self.tail_mut(PartSet::Streamed)
                        .unresolved
                        .push(stamp, PendingChange::Version(next_doc()));
                }
                Change::SideRecord(stamp, key) => {
                    self.tail_mut(PartSet::Streamed)
                        .unresolved
                        .push(stamp, PendingChange::SideRecord(key));
                }
                Change::Abort(writer) => self.forget(writer),
                Change::Backfill(_) => {
                    self.expect_backfill()?;
                    backfill_docs.push(next_doc());
                }
                Change::BackfillComplete(backfill) => {
                    self.expect_backfill()?;
                    self.progress.phase =
                        ReplicaLifecyclePhase::Ready { backfill: Arc::new(backfill) };
                }
            }
        }
        self.tail_mut(PartSet::Streamed).newest.set(backfill_docs.iter().copied(), true);
        let assembler = assembler.filter(|_| !backfill_docs.is_empty());
        assembler.map_or(Ok(()), |assembler| assembler.backfill(self, &backfill_docs))
    }

    /// Appends the changes' rows to the tail, and returns their docs.
    fn push_rows(&mut self, changes: &[Change]) -> Result<Range<u32>, ApplyError> {
        let tail = self.tail_mut(PartSet::Streamed);
        let rows = changes.iter().filter_map(row_of);
        if let Some(row) = rows.clone().find(|row| !tail.part().mapping().fits(row)) {
            return Err(format!("row {} does not fit the mapping", row.key));
        }
        Ok(tail.append(rows))
    }

    fn expect_backfill(&self) -> Result<(), ApplyError> {
        match self.progress.phase {
            ReplicaLifecyclePhase::Building => Ok(()),
            _ => Err("its backfill continued after it was complete".into()),
        }
    }

    /// Makes a writer's changes visible from `position` on.
    fn commit(
        &mut self,
        position: Position,
        writer: Writer,
        rolled_back: &RolledBackCommands,
    ) -> Result<(), ApplyError> {
        assert!(!self.progress.is_building(), "commits must wait for the backfill");
        if !self.takes_commit(position, writer) {
            return Ok(());
        }
        let mut deltas = self.row_deltas(writer, rolled_back)?;
        if !self.assembled_parts.is_empty() {
            let unreadable = |error| format!("writer {writer} {}", ReplayError::from(error));
            deltas.extend(self.document_deltas(writer).map_err(unreadable)?);
        }
        for (part_state, delta) in self.all_parts_mut().zip(deltas) {
            if !delta.is_empty() {
                let expected = part_state.newest.count() + delta.began.len() - delta.ended.len();
                Arc::make_mut(part_state).record(Arc::new(UndoRecord { position, writer, delta }));
                // Otherwise undoing the commit would not restore the previous view.
                assert_eq!(
                    part_state.newest.count(),
                    expected,
                    "a commit must begin only hidden versions, and end only live ones"
                );
            }
        }
        Ok(())
    }

    /// It skips a commit whose rows came with the backfill, and every commit after a failure.
    pub(crate) fn takes_commit(&self, position: Position, writer: Writer) -> bool {
        matches!(&self.progress.phase,
            ReplicaLifecyclePhase::Ready { backfill } if !backfill.includes(writer, position))
    }

    /// What the commit of `writer` does to each part of the stream's versions.
    pub(crate) fn row_deltas(
        &self,
        writer: Writer,
        rolled_back: &RolledBackCommands,
    ) -> Result<PartDeltas, ApplyError> {
        if !self.is_unresolved(writer) {
            return Err(format!("writer {writer} committed, but its changes are missing"));
        }
        replay(&self.part_states, writer, |command| !rolled_back.contains(command))
            .map_err(|mismatch| format!("writer {writer} {mismatch}"))
    }

    pub(crate) fn forget(&mut self, writer: Writer) {
        for part_state in
            self.all_parts_mut().filter(|part_state| part_state.unresolved.contains(writer))
        {
            Arc::make_mut(part_state).unresolved.forget(writer);
        }
        self.overlays.forget(writer);
    }

    fn begin_incarnation(&mut self, incarnation: Incarnation) {
        self.progress.incarnation = self.progress.incarnation.max(incarnation);
        self.progress.streams.forget_before(incarnation);
        let aborted = self.aborted_early.iter().copied();
        self.aborted_early = aborted.filter(|writer| writer.incarnation >= incarnation).collect();
        let unresolved = self.part_states.iter().flat_map(|it| it.unresolved.writers());
        Vec::from_iter(unresolved).into_iter().for_each(|writer| self.note_doubt(writer, true));
        for part_state in &mut self.part_states {
            Arc::make_mut(part_state).unresolved.retain(|writer| writer.incarnation >= incarnation);
        }
    }

    /// Applies a horizon. The horizon that the proof checks and the undo logs change in one step,
    /// so no state accepts a snapshot whose versions it has released. Taking the intersection
    /// ensures this even if a horizon keeps more than the previous one.
    pub(crate) fn apply_horizon(&mut self, horizon: &Horizon) {
        let horizon = Arc::new(self.progress.horizon.intersection(horizon));
        assert!(
            horizon.position() >= self.progress.horizon.position(),
            "the horizon cannot move back over versions that have been released"
        );
        self.all_parts_mut().for_each(|part_state| Arc::make_mut(part_state).trim(&horizon));
        self.progress.oversized.trim(&horizon);
        self.progress.horizon = horizon;
        self.trim_overlays();
    }

    pub(crate) fn fail_on(&mut self, result: Result<(), ApplyError>) {
        if let Err(reason) = result {
            self.progress.phase = ReplicaLifecyclePhase::Failed { reason: reason.into() };
        }
    }
}

/// Runs a step that takes time in proportion to a number of changes.
pub(crate) fn run_step<T>(
    changes: usize,
    run_long: &LongStepRunner,
    mut step: impl FnMut() -> T,
) -> T {
    if changes <= MAX_SHORT_COMMIT_CHANGES {
        return step();
    }
    let mut result = None;
    run_long(&mut || result = Some(step()));
    result.expect("the runner runs its step")
}

pub(crate) fn row_of(change: &Change) -> Option<&Row> {
    match change {
        Change::Version(_, row) | Change::Backfill(row) => Some(row),
        _ => None,
    }
}
