//! The rule for epochs (`docs/epochs.md`): a primary, a standby and a copy, and a map with one to five
//! voters that move, restart and lose their disks.
//!
//! No step is ever forced, so any member may be silent towards any other for any time. A server's
//! requests and its handling of each reply are separate steps. It does not matter which voter passes a
//! request to the leader, or which voters call the server back.
//!
//! Raft is abstracted, since `rejoin` models it. An election and the commit of one entry are one step,
//! and a later round outranks an earlier one, even one that a rollback has hidden. The stand-in's
//! stores, the shards, founding and vouching are left out.

mod actions;
mod commits;
mod conformance;
mod record;
mod searches;
mod servers;
mod tests;
mod voters;
mod witnesses;

use std::fmt;

use stateright::{Model, Property};

use self::actions::{Action, Budget};
use self::record::{COPY, Epoch, PRIMARY, Record, SERVERS, STANDBY, ServerLog};
use self::servers::{Phase, Server};
use self::voters::{Entry, FIRST_ENTRY, NODES, NodeSet, Stage, Voter, members};

const FRESH: &str = "no search confirms a deposed holder";
const ONE_HOLDER: &str = "no two servers use an epoch of the same number";
const ONE_PRIMARY: &str = "no deposed holder acknowledges a commit";
const IN_TURN: &str = "no standby deposes a server that took over after its promotion";
const NO_LOSS: &str = "nothing below a floor is lost silently";

/// The conditions that a test may remove.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    CheckFloor,
    CompareAndSwap,
    /// A grant to a standby that lacks the holder's floor says that commits were lost.
    ReportsLoss,
    /// Step 3 of a claim.
    SaveGrant,
    /// Step 4.
    CommitAfterGrant,
    /// A standby gets its first floor only once the holder has saved a map that names it.
    FloorAfterSaving,
    AllSaveAdoption,
    /// An absent standby claims only once the holder, or every voter, has saved a map that names it.
    ReturnIsSaved,
    /// A promoted standby succeeds only the last holder that it knew of as a standby.
    SucceedsOnlyPredecessor,
    /// A voter that restarts waits for the rejoin rule.
    Rejoin,
    StandbysTestify,
    /// The servers that the copies of a majority of the voters name are asked too.
    MajorityOfCopies,
    OnlyVoterAsks,
    /// An only voter drops a log that lacks its witnesses' map.
    OnlyVoterDropsLog,
    /// It does so even if that map lists a move.
    OnlyVoterDropsLogInMove,
    /// Raft changes its members only once the holder has saved a map that lists the move.
    HolderSavesMove,
    /// The move ends only once the holder has saved a map with Raft's new members.
    HolderSavesMembers,
    /// No map is attested that is from before a move of which the attester has heard.
    AttestsLatestVoters,
    /// During a move to or from an only voter, a new leader first asks its witnesses.
    NewLeaderAsks,
    HalfRoundedUp,
    SilentUntilRejoined,
    NoStampInMove,
    VotersSince,
    /// A commit confirms the epoch even if its server knows of no other.
    ConfirmsWhenAlone,
    /// It confirms again once it is durable.
    ConfirmsAfterCommit,
}

struct Scope {
    stages: Vec<Stage>,
    nodes: NodeSet,
    /// Whether the standby is enrolled at first.
    has_standby: bool,
    /// Whether the third server is an enrolled standby, and no copy.
    has_second_standby: bool,
    budget: Budget,
    without: Option<Safeguard>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Cluster {
    /// Every entry that has ever been in a log of the map.
    entries: Vec<Entry>,
    /// Those that have ever been committed, one bit each.
    committed: u32,
    voters: [Voter; NODES],
    servers: [Server; SERVERS],
    is_primary_displaced: bool,
    nonces: u8,
    budget: Budget,
    /// What the log of the next server to hold the epoch must contain.
    promised: ServerLog,
    /// By address, whether an operator has waived that, or a failover has reported the loss.
    is_loss_accepted: [bool; SERVERS],
    has_lost_silently: bool,
    has_late_successor: bool,
    has_used_witnesses: bool,
}

impl Scope {
    /// The map's voters are each of `memberships` in turn.
    fn new(memberships: &[NodeSet], has_standby: bool, budget: Budget) -> Scope {
        let nodes = memberships.iter().fold(0, |all, voters| all | voters);
        let stages = Stage::plan(memberships);
        Scope { stages, nodes, has_standby, has_second_standby: false, budget, without: None }
    }

    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn without(self, safeguard: Safeguard) -> Scope {
        Scope { without: Some(safeguard), ..self }
    }
}

impl fmt::Debug for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for stage in self.stages.iter().filter(|stage| !stage.is_moving) {
            write!(f, "{:05b} ", stage.voters)?;
        }
        write!(f, "{:?} without {:?}", self.budget, self.without)
    }
}

impl Model for Scope {
    type State = Cluster;
    type Action = Action;

    fn init_states(&self) -> Vec<Cluster> {
        let standby = u8::from(self.has_standby);
        let epoch = Epoch { number: 1, nonce: 1 };
        let second = u8::from(self.has_second_standby);
        let enrolled = 1 << PRIMARY | standby << STANDBY | second << COPY;
        let record = Record { epoch, enrolled, floors: [1, standby, second], ..Record::default() };
        let first = Entry { past: 1 << FIRST_ENTRY, version: FIRST_ENTRY, stage: 0, record };
        let mut voters = [Voter::default(); NODES];
        members(self.stages[0].voters).for_each(|at| voters[at].log = FIRST_ENTRY);
        let server = Server { log: 1, map: FIRST_ENTRY, ..Server::default() };
        let primary = Server { phase: Phase::Holds(epoch), served: 1 << epoch.number, ..server };
        let streaming = Server { phase: Phase::Streaming, ..server };
        let third = if self.has_second_standby { streaming } else { Server::default() };
        vec![Cluster {
            entries: vec![Entry::default(), first],
            committed: first.past,
            voters,
            servers: [primary, streaming, third],
            is_primary_displaced: false,
            nonces: 0,
            budget: self.budget,
            promised: 1,
            is_loss_accepted: [false; SERVERS],
            has_lost_silently: false,
            has_late_successor: false,
            has_used_witnesses: false,
        }]
    }

    fn actions(&self, cluster: &Cluster, actions: &mut Vec<Action>) {
        cluster.server_actions(self, actions);
        cluster.voter_actions(self, actions);
        let mut budget = cluster.budget;
        actions.retain(|&action| budget.item(action, cluster).is_none_or(|left| *left > 0));
    }

    fn next_state(&self, cluster: &Cluster, action: Action) -> Option<Cluster> {
        let mut next = cluster.clone();
        if let Some(left) = next.budget.item(action, cluster) {
            *left -= 1;
        }
        next.act(self, action)?;
        next.ask_voters(self);
        // Voters that never move are alike, so they are taken in one order only.
        if self.stages.len() == 1 {
            next.voters[..self.nodes.count_ones() as usize].sort();
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(FRESH, |scope, it: &Cluster| !it.confirms_deposed_holder(scope)),
            Property::always(ONE_HOLDER, |_, it: &Cluster| {
                let [primary, standby, copy] = it.servers.map(|server| server.served);
                primary & standby == 0 && (primary | standby) & copy == 0
            }),
            Property::always(ONE_PRIMARY, |scope, it: &Cluster| {
                !it.deposed_holder_acknowledges(scope)
            }),
            Property::always(NO_LOSS, |_, it: &Cluster| !it.has_lost_silently),
            Property::always(IN_TURN, |_, it: &Cluster| !it.has_late_successor),
            Property::sometimes("a restarted primary serves", |scope, it: &Cluster| {
                it.has_recovered(scope, PRIMARY)
            }),
        ];
        let Budget { losses, restarts, enrolments, copies, .. } = self.budget;
        if self.has_standby || enrolments > 0 {
            properties.push(Property::sometimes(
                "a promoted standby serves after every move and fault",
                |scope: &Scope, it: &Cluster| {
                    let stage = it.entry(it.best_log(scope.nodes)).stage;
                    usize::from(stage) + 1 == scope.stages.len()
                        && it.budget.losses + it.budget.restarts + it.budget.absences == 0
                        && it.voters.iter().all(|voter| !voter.is_recovering)
                        && it.has_recovered(scope, STANDBY)
                },
            ));
        }
        if self.has_second_standby {
            properties
                .push(Property::sometimes("both standbys serve in turn", |_, it: &Cluster| {
                    it.servers.iter().all(|server| server.served != 0)
                }));
        }
        if copies > 0 {
            properties.push(Property::sometimes("a copy serves", |scope, it: &Cluster| {
                it.has_recovered(scope, COPY)
            }));
        }
        if losses + restarts > 0 && self.stages.iter().any(|it| it.voters.count_ones() > 2) {
            properties.push(Property::sometimes(
                "a voter rejoins by its witnesses while another is silent",
                |_, it: &Cluster| it.has_used_witnesses,
            ));
        }
        properties
    }
}
