//! Chooses the commits whose documents are assembled together.
//!
//! A row that affects many documents can be updated far faster than they can be assembled. A replica
//! that has fallen behind in this way soon receives a horizon by which no snapshot will ever look
//! between those commits. It applies that horizon early, and then assembles each document once for
//! them all. So however many such commits there are, it stays about as close as the horizon.

use std::sync::Arc;

use snapdex_mvcc::{Position, RolledBackCommands, Writer};
use snapdex_segment::View;

use super::affected_roots::AffectedRoots;
use crate::apply::{ApplyError, LongStepRunner, run_step};
use crate::pending_feed_events::{PendingFeedEventQueue, ShardFeedEvent};
use crate::state::ReplicaState;

/// A run is applied in one step, so it ends with the commit that brings it to this many changes.
pub const MAX_RUN_CHANGES: usize = 100_000;

/// Consecutive commits with no kept position between them. Usually there is one.
pub struct CommitRun {
    /// The position of the last, at which the documents become visible.
    pub position: Position,
    /// The writer of the last.
    pub writer: Writer,
    pub roots: AffectedRoots,
    /// How many changes all but the first have.
    later_changes: usize,
}

/// A commit's position, its writer and its rolled-back commands.
type ReadyCommit<'a> = (Position, Writer, &'a RolledBackCommands);

impl CommitRun {
    /// The run that begins with the feed's next event, if that is a commit which can be applied.
    pub fn next(
        state: &mut ReplicaState,
        events: &PendingFeedEventQueue,
        max_changes: usize,
        run_long: &LongStepRunner,
    ) -> Result<Option<CommitRun>, ApplyError> {
        let (commits, changes) = joinable_commits(state, events, max_changes);
        let Some(&(position, writer, _)) = commits.last() else { return Ok(None) };
        if let Some(horizon) = events.latest_horizon().filter(|_| commits.len() > 1) {
            state.apply_horizon(horizon);
        }
        run_step(changes, run_long, || {
            let mut after = state.clone();
            let mut changed = vec![Vec::new(); state.part_states.len()];
            for &(_, writer, rolled_back) in &commits {
                let deltas = after.row_deltas(writer, rolled_back)?;
                for (place, delta) in deltas.iter().enumerate().filter(|(_, it)| !it.is_empty()) {
                    delta.apply(&mut Arc::make_mut(&mut after.part_states[place]).newest);
                    changed[place].extend(delta.began.iter().chain(delta.ended.iter()));
                }
            }
            Ok(Some(CommitRun {
                position,
                writer,
                roots: AffectedRoots::new(after.newest_rows(), changed),
                later_changes: changes - state.change_count(commits[0].1),
            }))
        })
    }

    /// Whether a run that began now could have over twice as many changes after its first commit. So
    /// no commit is begun again more than a few times.
    pub fn could_double(&self, state: &ReplicaState, events: &PendingFeedEventQueue) -> bool {
        let (commits, changes) = joinable_commits(state, events, usize::MAX);
        let first_changes = commits.first().map_or(0, |&(_, writer, _)| state.change_count(writer));
        changes - first_changes > 2 * self.later_changes
    }
}

/// The commits of the next run, and how many changes they have.
fn joinable_commits<'a>(
    state: &ReplicaState,
    events: &'a PendingFeedEventQueue,
    max_changes: usize,
) -> (Vec<ReadyCommit<'a>>, usize) {
    let horizon = events.latest_horizon();
    let mut commits = Vec::new();
    let mut changes = 0;
    for &(position, ref event) in events.ready(&state.progress.streams) {
        let is_apart = |&(first, _, _): &_| horizon.is_none_or(|it| it.needs(first, position));
        match event {
            _ if changes >= max_changes || commits.first().is_some_and(is_apart) => break,
            ShardFeedEvent::Commit { writer, rolled_back, .. }
                if state.takes_commit(position, *writer) =>
            {
                changes += state.change_count(*writer);
                commits.push((position, *writer, rolled_back));
            }
            ShardFeedEvent::Horizon(_) if !commits.is_empty() => {}
            _ => break,
        }
    }
    (commits, changes)
}

impl ReplicaState {
    pub(super) fn newest_rows(&self) -> Vec<View> {
        self.part_states.iter().map(|part_state| part_state.newest.clone()).collect()
    }
}
