//! The repair after a failover (`index/failover.rs`, `link/feed.rs`).
//!
//! A primary commits, moves its horizon and trims its feed. A standby is promoted with any prefix of any
//! earlier primary's log, so failovers can fork before, at or after one another. A replica reads from any
//! server, deposed or not, saves checkpoints and crashes. Positions, nonces and the test for a fork are
//! the product's own.
//!
//! Each commit has one bit, and a table is the set of its commits. The shard's stream is left out:
//! `visibility` has it, and a failover is to the stream as any other new incarnation. Which server may be
//! promoted, and which snapshots are fresh, is in `epochs`.

mod replica;

use snapdex_mvcc::{Incarnation, IncarnationNonce, IncarnationStart, Position};
use stateright::{Model, Property};

use self::replica::Replica;
use crate::{breaks, holds};

const EXACT: &str = "an answer has just the commits of its snapshot";
const REPAIRED: &str = "a repair fails only if cleanup or another promotion had passed the fork";
const FED: &str = "the latest server can always feed the replica";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Safeguard {
    /// A replica rewinds only to a position that its horizon keeps.
    HorizonKeepsFork,
    /// A replica rewinds only to a place that it has passed through.
    SharesFork,
    /// A promotion skips further for each epoch since its log's last incarnation.
    SkipsForEachEpoch,
    /// The feed is not trimmed into the positions that a promotion skipped.
    TrimStopsAtFork,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Event {
    Commit(u8),
    Horizon(u64),
    /// The first record of this epoch.
    Promotion,
}

/// Each epoch has one incarnation, so an epoch's number serves as its nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Record {
    position: u64,
    epoch: u8,
    event: Event,
    /// How far the feed had been trimmed before the next record was logged.
    trimmed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// Each epoch's log.
    logs: Vec<Vec<Record>>,
    commits: u8,
    horizons: u8,
    replica: Replica,
    checkpoint: Replica,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Commit(usize),
    /// The horizon moves to this record of the server's log.
    MoveHorizon(usize, usize),
    Trim,
    /// The new primary has this many records of the server's log.
    Promote(usize, usize),
    Read(usize),
    Checkpoint,
    Crash,
}

#[derive(Debug)]
struct Failovers {
    commits: u8,
    horizons: u8,
    promotions: usize,
    without: Option<Safeguard>,
}

impl Failovers {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn promotion(&self, last: Record, epoch: u8) -> Record {
        let previous = if self.has(Safeguard::SkipsForEachEpoch) { last.epoch } else { epoch - 1 };
        let position = start(last, epoch).promotion_position(incarnation(previous)).0;
        Record { position, epoch, event: Event::Promotion, ..last }
    }
}

fn incarnation(epoch: u8) -> Incarnation {
    Incarnation::before_epoch(epoch.into()).next(0)
}

/// The incarnation of `epoch`, if it follows the record `last`.
fn start(last: Record, epoch: u8) -> IncarnationStart {
    let nonce = IncarnationNonce { since: Position(last.position + 1), random: epoch.into() };
    IncarnationStart { incarnation: incarnation(epoch), nonce, ..IncarnationStart::default() }
}

/// The index of the record after which a promotion in `log` skips `position`.
fn fork_before(log: &[Record], position: u64) -> Option<usize> {
    log.windows(2).position(|pair| {
        let fork = start(pair[0], pair[1].epoch).fork(Position(pair[1].position));
        fork.is_some_and(|fork| fork.skips(Position(position)))
    })
}

/// The index of the record after which a server with `log` goes on feeding `replica`.
fn resumes_at(log: &[Record], replica: &Replica) -> Option<usize> {
    let is_its_place = |it: &Record| (it.position, it.epoch) == (replica.position, replica.epoch());
    let at = fork_before(log, replica.position).or_else(|| log.iter().position(is_its_place))?;
    (log[at].position >= log[log.len() - 1].trimmed).then_some(at)
}

impl Model for Failovers {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let first = Record { position: 0, epoch: 0, event: Event::Horizon(0), trimmed: 0 };
        let replica = Replica::new();
        let checkpoint = replica.clone();
        vec![State { logs: vec![vec![first]], commits: 0, horizons: 0, replica, checkpoint }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Trim, Action::Checkpoint, Action::Crash]);
        for (server, log) in state.logs.iter().enumerate() {
            actions.push(Action::Read(server));
            actions.extend((state.commits < self.commits).then_some(Action::Commit(server)));
            if state.horizons < self.horizons {
                actions.extend((1..log.len()).map(|at| Action::MoveHorizon(server, at)));
            }
            if state.logs.len() <= self.promotions {
                actions.extend((1..=log.len()).map(|records| Action::Promote(server, records)));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let mut append = |server: usize, event| {
            let last = state.logs[server][state.logs[server].len() - 1];
            next.logs[server].push(Record { position: last.position + 1, event, ..last });
        };
        match action {
            _ if state.replica.failure.is_some() => return None,
            Action::Commit(server) => {
                append(server, Event::Commit(1 << state.commits));
                next.commits += 1;
            }
            Action::MoveHorizon(server, at) => {
                append(server, Event::Horizon(state.logs[server][at].position));
                next.horizons += 1;
            }
            Action::Trim => {
                let log = next.logs.last_mut()?;
                let through = state.checkpoint.position.min(log.last()?.position);
                let fork =
                    fork_before(log, through).filter(|_| self.has(Safeguard::TrimStopsAtFork));
                let through = fork.map_or(through, |at| log[at].position);
                log.last_mut()?.trimmed = through.max(log.last()?.trimmed);
            }
            Action::Promote(server, records) => {
                let mut log = state.logs[server][..records].to_vec();
                log.push(self.promotion(log[records - 1], state.logs.len() as u8));
                next.logs.push(log);
            }
            Action::Read(server) => {
                let log = &state.logs[server];
                let at = resumes_at(log, &state.replica)?;
                next.replica.take(self, log[at], *log.get(at + 1)?);
            }
            Action::Checkpoint => next.checkpoint = state.replica.clone(),
            Action::Crash => next.replica = state.checkpoint.clone(),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EXACT, |_, state: &State| {
                state.logs.iter().all(|log| {
                    let mut table = 0;
                    log.iter().all(|record| {
                        if let Event::Commit(commit) = record.event {
                            table |= commit;
                        }
                        state.replica.answer(*record).is_none_or(|answer| answer == table)
                    })
                })
            }),
            Property::always(REPAIRED, |_, state: &State| {
                let Some(fork) = state.replica.failure else { return true };
                state.logs.iter().flat_map(|log| log.windows(2)).any(|pair| match pair[1].event {
                    Event::Horizon(horizon) => horizon > fork.position,
                    Event::Promotion => pair[0].position < fork.position,
                    Event::Commit(_) => false,
                })
            }),
            Property::always(FED, |_, state: &State| {
                state.logs.last().is_some_and(|log| resumes_at(log, &state.replica).is_some())
            }),
            Property::sometimes(
                "every promotion undoes a commit",
                |model: &Self, state: &State| {
                    usize::from(state.replica.rewinds) == model.promotions
                },
            ),
        ]
    }
}

const SMALL: Failovers = Failovers { commits: 2, horizons: 1, promotions: 2, without: None };

#[test]
fn replicas_undo_just_the_commits_that_failovers_lost() {
    holds(Failovers { commits: 3, ..SMALL });
}

#[test]
#[ignore = "takes minutes"]
fn replicas_undo_just_the_commits_that_three_failovers_lost() {
    holds(Failovers { commits: 3, horizons: 2, promotions: 3, without: None });
}

#[test]
fn each_safeguard_of_the_repair_is_needed() {
    for (safeguard, property) in [
        (Safeguard::HorizonKeepsFork, EXACT),
        (Safeguard::SharesFork, EXACT),
        (Safeguard::SkipsForEachEpoch, FED),
        (Safeguard::TrimStopsAtFork, FED),
    ] {
        breaks(Failovers { without: Some(safeguard), ..SMALL }, property);
    }
}
