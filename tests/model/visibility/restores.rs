//! A database that goes back to a backup, and perhaps forward again, beside a replica that does not.
//!
//! Each writer inserts one row that no other has, so an answer is a set of rows. A batch is accepted
//! by the real `FeedBatch::passes_through`, and streams are ordered by the real `Incarnation`. In
//! every state the replica is asked about every snapshot of both copies of the database.

use snapdex_mvcc::{FeedBatch, FeedCursor, Incarnation, IncarnationNonce, Position};
use stateright::{Model, Property};

use super::EXACT;
use crate::{breaks, holds};

#[derive(Clone, Copy, Debug)]
struct RestoreBounds {
    writers: u8,
    /// Of the database, including those onto the other copy of its folder.
    starts: u8,
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// The name of a stream, and of its writers, includes the incarnation's nonce.
    StreamsHaveNonces,
    /// A replica takes only a batch that passes through its own cursor.
    BatchesHaveNonces,
    /// The gap before an inherited reservation is under the new incarnation's nonce.
    GapIsTakenOver,
    /// A replica answers only if it has followed the feed to the snapshot's nonce.
    ProofOfNonce,
    /// And only if that nonce was still in force at the snapshot's position, or is yet to be.
    ProofOfSuccessor,
}

/// The first position under a nonce, and its random number.
type Nonce = (u8, u8);

/// A writer and its one change. Its id is also that change's serial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Change {
    stream: Incarnation,
    id: u8,
    row: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Database {
    /// The nonce and the commit at each position from 1.
    feed: Vec<(Nonce, Option<Change>)>,
    /// A commit that is logged, and takes effect at this position.
    reserved: Option<(u8, Change)>,
    incarnation: Incarnation,
    nonce: Nonce,
    last_id: u8,
    /// The open writer.
    open: Option<Change>,
    /// Whether the shard has taken every change of this stream, without which nothing commits.
    is_in_step: bool,
}

/// What the replica has of the feed. It knows a commit's writer, and must not look at its row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Followed {
    commits: Vec<Option<Change>>,
    /// After the nonce that the generation was created under.
    nonces: Vec<Nonce>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    database: Database,
    other_copy: Option<Database>,
    has_gone_back: bool,
    /// What has passed the shard's filter. It is in the Raft log, so it survives a crash.
    log: Vec<Change>,
    replica: Followed,
    checkpoint: Followed,
    rows: u8,
    starts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Write,
    Commit,
    /// A large commit, which leaves a gap of two positions.
    Reserve,
    BackUp,
    /// The nonce may be lower or higher than all earlier ones.
    Start {
        swaps_copies: bool,
        has_low_nonce: bool,
    },
    /// The next position, in a batch that begins this many positions before the replica's.
    Read {
        overlap: u8,
    },
    Checkpoint,
    Crash,
}

fn cursor(position: usize, (since, random): Nonce) -> FeedCursor {
    let nonce = IncarnationNonce { since: Position(since.into()), random: random.into() };
    FeedCursor { position: Position(position as u64), nonce }
}

impl Database {
    fn nonce_at(&self, position: usize) -> Nonce {
        position.checked_sub(1).map_or(Nonce::default(), |at| self.feed[at].0)
    }

    fn publish_reservation(&mut self, nonce: Nonce) {
        if let Some((position, change)) = self.reserved.take() {
            self.feed.resize(usize::from(position) - 1, (nonce, None));
            self.feed.push((nonce, Some(change)));
        }
    }

    fn rows(&self, position: usize, own: Option<Change>) -> u8 {
        let commits = self.feed[..position].iter().filter_map(|(_, commit)| *commit);
        commits.chain(own).map(|change| 1 << change.row).sum()
    }
}

impl Followed {
    fn nonce(&self) -> Nonce {
        self.nonces.last().copied().unwrap_or_default()
    }
}

impl World {
    fn newest_stream(&self) -> Incarnation {
        self.log.last().map(|change| change.stream).unwrap_or_default()
    }

    /// The row that the shard has under the name of `writer`.
    fn logged_row(&self, writer: Change) -> Option<u8> {
        let is_same = |it: &&Change| (it.stream, it.id) == (writer.stream, writer.id);
        self.log.iter().find(is_same).map(|change| change.row)
    }
}

impl RestoreBounds {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn write(&self, world: &mut World) {
        let Database { incarnation, last_id, .. } = world.database;
        let stream = match self.has(Safeguard::StreamsHaveNonces) {
            true => incarnation,
            false => Incarnation::new(incarnation.number(), 0),
        };
        let change = Change { stream, id: last_id + 1, row: world.rows };
        let applied = world.log.iter().filter(|it| it.stream == stream).count();
        let is_admitted = stream >= world.newest_stream() && applied == usize::from(last_id);
        world.log.extend(is_admitted.then_some(change));
        world.rows += 1;
        world.database.last_id += 1;
        world.database.open = Some(change);
        world.database.is_in_step &= is_admitted;
    }

    fn start(&self, world: &mut World, has_low_nonce: bool) {
        world.starts += 1;
        let random = if has_low_nonce { 100 - world.starts } else { 100 + world.starts };
        let database = &mut world.database;
        if !self.has(Safeguard::GapIsTakenOver) {
            database.publish_reservation(database.nonce);
        }
        database.nonce = (database.feed.len() as u8 + 1, random);
        database.publish_reservation(database.nonce);
        database.feed.push((database.nonce, None));
        database.incarnation = database.incarnation.next(random.into());
        database.last_id = 0;
        database.open = None;
        database.is_in_step = true;
    }

    fn read(&self, world: &mut World, overlap: u8) -> Option<()> {
        let position = world.replica.commits.len();
        let &(nonce, commit) = world.database.feed.get(position)?;
        let after = position.checked_sub(overlap.into())?;
        let [first, second] = [after, position].map(|at| world.database.nonce_at(at));
        let batch = FeedBatch {
            after: cursor(after, first),
            through: cursor(position + 1, nonce),
            records: Vec::new(),
        };
        let has_two_takeovers = first != second && second != nonce;
        let is_foreign = !batch.passes_through(cursor(position, world.replica.nonce()));
        let waits = commit.is_some_and(|writer| world.logged_row(writer).is_none());
        if has_two_takeovers || waits || (is_foreign && self.has(Safeguard::BatchesHaveNonces)) {
            return None;
        }
        if nonce != world.replica.nonce() {
            world.replica.nonces.push(nonce);
        }
        world.replica.commits.push(commit);
        Some(())
    }

    /// The replica's answer, unless it refuses.
    fn answer(
        &self,
        world: &World,
        nonce: Nonce,
        position: usize,
        own: Option<Change>,
    ) -> Option<u8> {
        let chain = [&[Nonce::default()], &world.replica.nonces[..]].concat();
        let found = chain.iter().position(|known| *known == nonce);
        let successor = found.and_then(|at| chain.get(at + 1));
        let is_superseded = successor.is_some_and(|&(since, _)| position >= since.into());
        if (found.is_none() && self.has(Safeguard::ProofOfNonce))
            || (is_superseded && self.has(Safeguard::ProofOfSuccessor))
            || own.is_some_and(|writer| writer.stream < world.newest_stream())
        {
            return None;
        }
        let commits = world.replica.commits.get(..position)?.iter().flatten().copied();
        let mut rows = commits.chain(own).map(|writer| world.logged_row(writer));
        rows.try_fold(0, |all, row| Some(all | 1 << row?))
    }

    fn is_exact(&self, world: &World) -> bool {
        [&world.database].into_iter().chain(&world.other_copy).all(|database| {
            let head = database.feed.len();
            let snapshots = (0..=head).map(|position| (position, None));
            snapshots.chain([(head, database.open)]).all(|(position, own)| {
                let answer = self.answer(world, database.nonce, position, own);
                answer.is_none_or(|rows| rows == database.rows(position, own))
            })
        })
    }
}

impl Model for RestoreBounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let database = Database { is_in_step: true, ..Database::default() };
        vec![World { database, ..World::default() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let Database { open, is_in_step, reserved, .. } = world.database;
        let may_commit = open.is_some() && is_in_step;
        actions.extend((world.rows < self.writers).then_some(Action::Write));
        actions.extend(may_commit.then_some(Action::Commit));
        actions.extend((may_commit && reserved.is_none()).then_some(Action::Reserve));
        actions.extend(world.other_copy.is_none().then_some(Action::BackUp));
        if world.starts < self.starts {
            for swaps_copies in [false, true] {
                let start = |has_low_nonce| Action::Start { swaps_copies, has_low_nonce };
                actions.extend([false, true].map(start));
            }
        }
        actions.extend([0, 1].map(|overlap| Action::Read { overlap }));
        if world.replica != world.checkpoint {
            actions.extend([Action::Checkpoint, Action::Crash]);
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        let database = &mut world.database;
        let next = database.feed.len() as u8 + 1;
        match action {
            Action::Write => self.write(&mut world),
            Action::Commit => {
                if database.reserved.is_some_and(|(position, _)| position == next) {
                    database.publish_reservation(database.nonce);
                }
                database.feed.push((database.nonce, database.open.take()));
            }
            Action::Reserve => database.reserved = Some((next + 2, database.open.take()?)),
            Action::BackUp => world.other_copy = Some(database.clone()),
            Action::Start { swaps_copies, has_low_nonce } => {
                if swaps_copies {
                    std::mem::swap(database, world.other_copy.as_mut()?);
                    world.has_gone_back = true;
                }
                self.start(&mut world, has_low_nonce);
            }
            Action::Read { overlap } => self.read(&mut world, overlap)?,
            Action::Checkpoint => world.checkpoint = world.replica.clone(),
            Action::Crash => world.replica = world.checkpoint.clone(),
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EXACT, RestoreBounds::is_exact),
            Property::sometimes(
                "a replica that was not ahead answers with a commit from after the restore",
                |bounds: &RestoreBounds, world: &World| {
                    let Database { feed, nonce, last_id, .. } = &world.database;
                    let has_committed =
                        *last_id > 0 && feed.last().is_some_and(|it| it.1.is_some());
                    world.has_gone_back
                        && has_committed
                        && bounds.answer(world, *nonce, feed.len(), None).is_some()
                },
            ),
        ]
    }
}

const SMALL: RestoreBounds = RestoreBounds { writers: 3, starts: 3, without: None };

#[test]
fn every_answer_is_exact_after_a_restore() {
    holds(SMALL);
}

#[test]
fn every_nonce_is_needed() {
    use Safeguard::*;
    for safeguard in
        [StreamsHaveNonces, BatchesHaveNonces, GapIsTakenOver, ProofOfNonce, ProofOfSuccessor]
    {
        breaks(RestoreBounds { without: Some(safeguard), ..SMALL }, EXACT);
    }
}
