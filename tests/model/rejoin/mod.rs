//! A model of Raft with membership changes, in which disks are rolled back or emptied.
//!
//! Each member holds the real `RejoinState`, and computes its membership with the real functions. The rest
//! of Raft is modelled, with each exchange of messages as one step. The effect of delay is preserved: a
//! candidate or a leader acts on its votes and acknowledgements in a later step, and keeps counting them
//! until it learns of the sender's restart.
//!
//! The whole group may also be restored to its first state, after which one member may be given the disk that
//! it had before that. Members then compare their logs with the real `History`. A follower in the model knows
//! of no commit but those of memberships, which is the worst that a lazily saved commit index can do.
//! If the restore was a rollback, the new history knows that it lacks commits, and may give way to that disk.
//! The operator then accepts the loss at once. With `loss_note`, followers do save their commit indexes, as
//! the stores do, and each learns of the loss from its own. A member gives way here without waiting for the
//! rest of its history to agree, so the model does not show that they all do.
//!
//! A group may have a witness, which relies on every committed proposal. A member may then leave out any
//! of its peers as silent, and break its pairing promises, at any time. A peer of another history is always silent.
//!
//! The leader may make any single membership change, whether or not the member is in sync, and a member may
//! start an election at any time. The model omits log compaction, ReadIndex, liveness and most of vouching.
//! The seeded simulation in `crates/cluster/consensus` covers those.
//!
//! One rule is here that the product does not have, to show why: pairing promises that are saved on their
//! holders' disks. See `journal/bugs/stores-wait-for-a-third.md`.

mod group;
mod member;
mod rule;
mod tests;

use stateright::{Model, Property};

use self::group::{Action, Group};

const KEPT: &str = "a committed entry is in every later leader's log";
const ONE_LEADER: &str = "a term has one leader";
const LATEST_KEPT: &str = "the log that has the missing commits is not given up";
const NO_CONFLICT: &str = "logs of one history do not conflict";

/// What bounds the histories.
#[derive(Clone, Copy, Debug, Default)]
pub struct ModelBounds {
    voters: u8,
    learners: u8,
    /// Machines that are not members at first.
    spares: u8,
    /// The first is under way, with member 0 as its leader.
    terms: u8,
    proposals: u8,
    changes: u8,
    /// With the disk intact, but for a leader's unsynced entries.
    restarts: u8,
    /// Restarts with an older or an empty disk.
    losses: u8,
    deletions: u8,
    /// Any voter may give a pairing promise to any bare majority, whether or not the rest are down.
    promises: u8,
    /// Whether a holder saves its promise. A disk that is rolled back may then have any that it ever held.
    saves_promises: bool,
    /// Whether an operator may free a member from a partner that has stopped, while no disk has lost
    /// anything. A promise that is kept in memory has ended by then anyway.
    may_vouch: bool,
    /// How often a recovering member finds some peers silent. If ever, the group has a witness.
    timeouts: u8,
    /// Whether members compare their histories.
    compares: bool,
    /// Whether the group is restored once. The new history has as many terms and proposals again.
    is_restored: bool,
    /// Whether the new history has found that it lacks commits, by the time the disk is put back.
    lacks_commits: bool,
    /// Whether the new history's first proposal notes a loss instead. A member knows of that once it
    /// has committed it, but may lack its checkpoint, and then cannot tell.
    notes_loss: bool,
    /// If set, every member saves its commit index, and the new history's proposal with this number,
    /// from 1, notes a loss. Those before it are commits, and the next accepts the loss. Each member
    /// judges by its own commit index, so some may give way while others know of no loss.
    loss_note: Option<usize>,
    /// The steps with which every history begins.
    opening: &'static [Action],
    without: Option<ProtocolSafeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ProtocolSafeguard {
    /// A member that starts is a suspect.
    Suspicion,
    /// It moves up to the floor, and votes only above it.
    Floor,
    /// It votes for no log below the bar.
    Bar,
    /// A member that learns of a restart stops counting what the earlier boot promised.
    Forgetting,
    /// Reports count only once everyone has heard of the restart.
    SecondRound,
    /// A vote counts only if the same boot answers again once there is a majority.
    Recounting,
    /// A suspect asks the members that reports name, and not only those on its own disk.
    FollowingReports,
    /// It asks those of a pending membership too.
    FollowingPending,
    /// It asks learners too.
    AskingLearners,
    /// A member that was deleted comes back knowing the membership that removed it.
    KnowingWhy,
    /// A leader commits an entry of its own before it changes the membership.
    OwnEntryFirst,
    /// A new voter's acknowledgements count only once it has the entry that promotes it.
    PromotionFirst,
    /// A member that has given a pairing promise takes part with its partners only.
    KeepingPromise,
    /// So does a later boot of it, once the partner has reported the pairing promise.
    InheritingPromise,
    /// The pairing promise's own term and log count towards `min_term` and `min_log`.
    PromisedBounds,
    /// A later boot compares its log with the one that came with the pairing promise.
    PromisedHistory,
    /// Pairing promises count only if every partner has reported one.
    AllPartners,
    /// A pairing promise ends when a voter is added, or a partner removed.
    EndingPromise,
    /// A saved promise counts only for a boot that began before its holder recovered.
    SpendingSavedPromise,
    /// Members are left out, or promises count, only if some log has what the witness relies on.
    Attestation,
    /// The witness names the members that a move involves.
    WitnessedMembers,
    /// Only the voters of a committed membership outvote a member, and not those that a move aims at.
    VotersDecide,
    /// The only voter of a membership outvotes nobody by itself.
    SeveralDecide,
    /// With a witness, the voters change only once a majority has answered the leader again, after the
    /// last change has committed and has reached the learner that is to vote.
    Barrier,
    /// Nothing passes between members whose histories conflict.
    ComparingHistories,
    /// A term's nonce tells it from the same term of another history.
    TermNonces,
    /// A leader proposes nothing until the first entry of its term is committed.
    FirstEntryCommitted,
    /// A history that lacks commits outvotes nobody.
    SoundHistoriesDecide,
    /// It gives way only to a log that has the proposals which it has acknowledged.
    NeededEntries,
    /// A member that cannot tell whether it lacks commits counts only if a sound one has committed as
    /// much. It is not enough that the sound one has the entries.
    CoveredCommits,
    /// A member that knows of no loss gives way on the word of a superseded peer only if that peer has
    /// committed as much. It is not enough that their logs agree.
    SupersededPeerAhead,
}

impl ModelBounds {
    fn has(&self, guard: ProtocolSafeguard) -> bool {
        self.without != Some(guard)
    }

    /// Whether committed entries may be lost, as long as the witness does not rely on them.
    fn may_abandon_entries(&self) -> bool {
        self.timeouts > 0 && self.losses > 0
    }

    fn has_barriers(&self) -> bool {
        self.timeouts > 0 && self.has(ProtocolSafeguard::Barrier)
    }

    fn without(self, guard: ProtocolSafeguard) -> ModelBounds {
        ModelBounds { without: Some(guard), ..self }
    }
}

impl Model for ModelBounds {
    type State = Group;
    type Action = Action;

    fn init_states(&self) -> Vec<Group> {
        let mut group = Group::new(self);
        for &action in self.opening {
            let mut possible = Vec::new();
            group.actions(self, &mut possible);
            assert!(possible.contains(&action), "the opening cannot go on with {action:?}");
            group.take(self, action);
        }
        vec![group]
    }

    fn actions(&self, group: &Group, actions: &mut Vec<Action>) {
        group.actions(self, actions);
    }

    fn next_state(&self, group: &Group, action: Action) -> Option<Group> {
        let mut next = group.clone();
        next.take(self, action);
        (next != *group).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |scope, group: &Group| group.keeps_what_is_committed(scope)),
            Property::always(LATEST_KEPT, |scope, group: &Group| group.keeps_latest_log(scope)),
            Property::always(ONE_LEADER, |scope, group: &Group| group.has_one_leader_a_term(scope)),
            Property::always(NO_CONFLICT, |scope, group: &Group| !group.has_false_conflict(scope)),
            Property::sometimes("it recovers from every fault", |scope, group: &Group| {
                group.has_recovered(scope)
            }),
        ]
    }
}
