//! Commit, the feed and cleanup: a database, and one replica of one shard.
//!
//! One is enough, since replicas do not help one another to answer, and all shards answer at one
//! snapshot. Raft is taken to be what `rejoin` checks that it is: a stream has a durable prefix.
//!
//! The database keeps a plain table for each position, and knows nothing of stamps. The replica has
//! only its stream and the feed, and decides with the real `Snapshot::sees` and `Horizon`. There is
//! no step for a search. Instead, in every state, the replica is asked about every snapshot that
//! could ever have been granted, closed ones too, and must refuse or be right.
//!
//! [`restores`] adds a database that goes back to a backup, with simpler writers.
//!
//! Left out: the build of an index, trimming the feed, and finding a side record's version by its
//! key. The model test in `crates/engine/index` has most of those.

mod database;
mod replica;
mod restores;

use stateright::{Model, Property};

use self::database::{Database, ModelSnapshot};
use self::replica::{Replica, ReplicaAnswer};
use crate::{breaks, holds};

const EXACT: &str = "an answer is the database's";
const DURABLE: &str = "a commit's changes are durable";
const KEPT: &str = "an open snapshot is not refused";

/// What bounds the histories.
#[derive(Clone, Copy, Debug, Default)]
pub struct ModelBounds {
    keys: u8,
    writers: u8,
    /// Of all writers together.
    commands: u8,
    /// Snapshots that are held open, one at a time.
    snapshots: u8,
    horizons: u8,
    /// Of the database. The replica may crash as often as it likes.
    crashes: u8,
    without: Option<ProtocolSafeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ProtocolSafeguard {
    /// A commit waits until the stream is durable up to its mark.
    CommitAwaitsMark,
    /// A commit's record names the commands that were rolled back.
    RolledBackIsLogged,
    /// A writer's name has its incarnation, since ids are used again.
    NamesAreUnique,
    /// A horizon lists the open snapshots.
    HorizonListsOpen,
    /// It lists one with running writers as the span back to before their commits.
    HorizonListsSpans,
    /// A replica takes only the record that follows its position.
    FeedHasNoGaps,
    /// It applies a commit only once its stream has reached the mark.
    FeedAwaitsMark,
    /// It answers only once it has reached the snapshot's position.
    ProofOfPosition,
    /// And the caller's own mark.
    ProofOfOwnMark,
    /// And only if its horizon keeps the snapshot.
    ProofOfHorizon,
    /// Cleanup never infers an abort from silence.
    SilenceIsNoAbort,
    /// What cleanup leaves becomes durable in one step with the horizon that allowed it.
    ManifestHasHorizon,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Database(database::Action),
    Replica(replica::Action),
}

type ModelState = (Database, Replica);

impl ModelBounds {
    fn has(&self, guard: ProtocolSafeguard) -> bool {
        self.without != Some(guard)
    }

    fn without(self, guard: ProtocolSafeguard) -> ModelBounds {
        ModelBounds { without: Some(guard), ..self }
    }

    fn is_exact(&self, (database, replica): &ModelState) -> bool {
        let answers = replica.answerer(self, database);
        database.views().all(|view| match answers(view) {
            ReplicaAnswer::Rows(rows) => rows == database.rows(view),
            ReplicaAnswer::Behind | ReplicaAnswer::Closed => true,
        })
    }

    fn ask_open(&self, (database, replica): &ModelState) -> Option<(ModelSnapshot, ReplicaAnswer)> {
        database.open.map(|view| (view, replica.answerer(self, database)(view)))
    }
}

impl Model for ModelBounds {
    type State = ModelState;
    type Action = Action;

    fn init_states(&self) -> Vec<ModelState> {
        vec![(Database::new(self), Replica::default())]
    }

    fn actions(&self, (database, replica): &ModelState, actions: &mut Vec<Action>) {
        actions.extend(database.actions(self).into_iter().map(Action::Database));
        actions.extend(replica.actions(self, database).into_iter().map(Action::Replica));
    }

    fn next_state(&self, world: &ModelState, action: Action) -> Option<ModelState> {
        let (mut database, mut replica) = world.clone();
        match action {
            Action::Database(action) => database.take(self, action),
            Action::Replica(action) => replica.take(self, action),
        }
        Some((database, replica))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EXACT, ModelBounds::is_exact),
            Property::always(DURABLE, |_, (database, _): &ModelState| {
                database.commits_are_durable()
            }),
            Property::always(KEPT, |scope: &ModelBounds, world: &ModelState| {
                !matches!(scope.ask_open(world), Some((_, ReplicaAnswer::Closed)))
            }),
            Property::sometimes(
                "an old snapshot is answered after a cleanup",
                |scope: &ModelBounds, world: &ModelState| {
                    let is_old = |view| world.0.rows(view) != world.0.rows(world.0.fresh());
                    world.1.has_cleaned()
                        && matches!(scope.ask_open(world), Some((view, ReplicaAnswer::Rows(_))) if is_old(view))
                },
            ),
        ]
    }
}

fn small() -> ModelBounds {
    ModelBounds {
        keys: 2,
        writers: 2,
        commands: 2,
        snapshots: 1,
        horizons: 1,
        crashes: 1,
        without: None,
    }
}

#[test]
fn every_answer_is_exact() {
    holds(small());
}

#[test]
fn every_guard_is_needed() {
    use ProtocolSafeguard::*;
    for (guard, promise) in [
        (CommitAwaitsMark, DURABLE),
        (RolledBackIsLogged, EXACT),
        (NamesAreUnique, EXACT),
        (HorizonListsOpen, KEPT),
        (HorizonListsSpans, KEPT),
        (FeedHasNoGaps, EXACT),
        (FeedAwaitsMark, EXACT),
        (ProofOfPosition, EXACT),
        (ProofOfOwnMark, EXACT),
        (ProofOfHorizon, EXACT),
        (SilenceIsNoAbort, EXACT),
        (ManifestHasHorizon, EXACT),
    ] {
        breaks(small().without(guard), promise);
    }
}

// This explores 15 to 61 million states per bound, against 4 million. It is off because each takes
// 73 to 338 s of CPU. Run it with `--ignored` after a change to visibility or cleanup. See
// journal/model-check.md.
#[test]
#[ignore = "takes minutes"]
fn so_it_is_in_longer_histories() {
    holds(ModelBounds { commands: 3, crashes: 0, ..small() });
    holds(ModelBounds { keys: 1, writers: 3, commands: 3, ..small() });
    holds(ModelBounds { snapshots: 2, horizons: 2, ..small() });
}
