//! The replica of the model. It can read only the changes and feed records that it has received.

use snapdex_mvcc::{Horizon, Position, RolledBackCommands, Stamp, Writer, WriterOutcome};

use super::database::{BASE, Database, FeedRecord, ModelSnapshot};
use super::{ModelBounds, ProtocolSafeguard};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    memory: State,
    checkpoint: State,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// How many commands of the stream it has had.
    commands: u8,
    position: u8,
    /// The positions of the records that it has applied, a bit each.
    applied: u16,
    /// The versions that cleanup has removed, a bit each.
    removed: u16,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    TakeChange,
    /// The record at this position.
    TakeRecord(u8),
    /// A merge that leaves out this version.
    CleanUp(u8),
    Checkpoint,
    Crash,
}

pub enum ReplicaAnswer {
    /// The versions that it sees, a bit each.
    Rows(u16),
    Behind,
    Closed,
}

/// What the applied records say.
struct AppliedFeedState<'a> {
    scope: &'a ModelBounds,
    database: &'a Database,
    state: State,
    commits: Vec<(Writer, Position, RolledBackCommands)>,
    horizon: Horizon,
    incarnation: u8,
}

impl Replica {
    pub fn actions(&self, scope: &ModelBounds, database: &Database) -> Vec<Action> {
        let mut actions = Vec::new();
        let known = AppliedFeedState::of(scope, database, self.memory);
        if known.changes() < database.durable {
            actions.push(Action::TakeChange);
        }
        let next = self.memory.position + 1;
        let last = if scope.has(ProtocolSafeguard::FeedHasNoGaps) { next } else { u8::MAX };
        for position in next..=last.min(database.fresh().position) {
            let has_changes =
                database.committer(position).is_none_or(|writer| known.reaches(writer));
            if has_changes || !scope.has(ProtocolSafeguard::FeedAwaitsMark) {
                actions.push(Action::TakeRecord(position));
            }
        }
        actions.extend(
            known
                .versions()
                .filter(|&at| known.is_removable(at))
                .map(|at| Action::CleanUp(at as u8)),
        );
        if self.memory != self.checkpoint {
            actions.extend([Action::Checkpoint, Action::Crash]);
        }
        actions
    }

    pub fn take(&mut self, scope: &ModelBounds, action: Action) {
        let memory = &mut self.memory;
        match action {
            Action::TakeChange => memory.commands += 1,
            Action::TakeRecord(position) => {
                (memory.position, memory.applied) = (position, memory.applied | 1 << position);
            }
            Action::CleanUp(version) => {
                memory.removed |= 1 << version;
                if !scope.has(ProtocolSafeguard::ManifestHasHorizon) {
                    self.checkpoint.removed |= 1 << version;
                }
            }
            Action::Checkpoint => self.checkpoint = *memory,
            Action::Crash => *memory = self.checkpoint,
        }
    }

    pub fn has_cleaned(&self) -> bool {
        self.memory.removed != 0
    }

    pub fn answerer<'a>(
        &self,
        scope: &'a ModelBounds,
        database: &'a Database,
    ) -> impl Fn(ModelSnapshot) -> ReplicaAnswer + 'a {
        let known = AppliedFeedState::of(scope, database, self.memory);
        move |view| known.answer(view)
    }
}

impl<'a> AppliedFeedState<'a> {
    fn of(scope: &'a ModelBounds, database: &'a Database, state: State) -> Self {
        let commits = vec![(BASE, Position(0), RolledBackCommands::default())];
        let horizon = Horizon::default();
        let mut known =
            AppliedFeedState { scope, database, state, commits, horizon, incarnation: 0 };
        for (position, record) in
            (1u8..).zip(&database.feed).filter(|(at, _)| state.applied >> at & 1 == 1)
        {
            match *record {
                FeedRecord::Commit(writer) => {
                    let rolled_back = scope
                        .has(ProtocolSafeguard::RolledBackIsLogged)
                        .then(|| database.rolled_back(writer));
                    let name = database.name(scope, writer);
                    known.commits.push((
                        name,
                        Position(position.into()),
                        rolled_back.unwrap_or_default(),
                    ));
                }
                FeedRecord::Incarnation(incarnation) => known.incarnation = incarnation,
                FeedRecord::Horizon(open) => {
                    let span =
                        open.map(|(first, last)| Position(first.into())..=Position(last.into()));
                    known.horizon = known
                        .horizon
                        .intersection(&Horizon::new(Position(u64::from(position) - 1), span));
                }
            }
        }
        known
    }

    fn answer(&self, view: ModelSnapshot) -> ReplicaAnswer {
        let scope = self.scope;
        let snapshot = self.database.snapshot(self.scope, view);
        let lacks_own = view.caller.is_some_and(|writer| !self.reaches(writer));
        if !self.horizon.keeps(&snapshot) && scope.has(ProtocolSafeguard::ProofOfHorizon) {
            ReplicaAnswer::Closed
        } else if self.state.position < view.position
            && scope.has(ProtocolSafeguard::ProofOfPosition)
            || lacks_own && scope.has(ProtocolSafeguard::ProofOfOwnMark)
        {
            ReplicaAnswer::Behind
        } else {
            let is_seen = |&at: &usize| {
                snapshot.sees(self.database.stamp(scope, at), self.side_records(at), |writer| {
                    self.outcome(writer)
                })
            };
            ReplicaAnswer::Rows(self.versions().filter(is_seen).map(|at| 1 << at).sum())
        }
    }

    fn is_removable(&self, version: usize) -> bool {
        let created = self.database.stamp(self.scope, version);
        match (self.outcome(created.writer), self.took_effect(created)) {
            (WriterOutcome::Uncommitted, _) => {
                created.writer.incarnation.0 < self.incarnation.into()
                    || !self.scope.has(ProtocolSafeguard::SilenceIsNoAbort)
            }
            (WriterOutcome::Committed(..), None) => true,
            (WriterOutcome::Committed(..), Some(began)) => {
                let mut ends =
                    self.side_records(version).filter_map(|stamp| self.took_effect(stamp));
                ends.any(|ended| !self.horizon.needs(began, ended))
            }
        }
    }

    fn changes(&self) -> usize {
        (self.scope.keys + self.state.commands).into()
    }

    /// Whether the stream has reached the mark of `writer`.
    fn reaches(&self, writer: u8) -> bool {
        let mark = usize::from(self.database.writers[usize::from(writer)].mark);
        mark < self.changes() && !self.database.stream[mark].is_lost
    }

    fn arrived(&self) -> impl Iterator<Item = usize> {
        (0..self.changes()).filter(|&at| !self.database.stream[at].is_lost)
    }

    fn versions(&self) -> impl Iterator<Item = usize> {
        self.arrived()
            .filter(|&at| self.database.stream[at].creates && self.state.removed >> at & 1 == 0)
    }

    fn side_records(&self, version: usize) -> impl Iterator<Item = Stamp> {
        let ends = move |&at: &usize| self.database.stream[at].ends == Some(version as u8);
        self.arrived().filter(ends).map(|at| self.database.stamp(self.scope, at))
    }

    fn outcome(&self, writer: Writer) -> WriterOutcome<'_> {
        let commit = self.commits.iter().find(|commit| commit.0 == writer);
        commit.map_or(WriterOutcome::Uncommitted, |(_, position, undone)| {
            WriterOutcome::Committed(*position, undone)
        })
    }

    fn took_effect(&self, stamp: Stamp) -> Option<Position> {
        match self.outcome(stamp.writer) {
            WriterOutcome::Committed(position, undone) if !undone.contains(stamp.command) => {
                Some(position)
            }
            WriterOutcome::Committed(..) | WriterOutcome::Uncommitted => None,
        }
    }
}
