//! Refounding the cluster map's Raft group (`node/map/refounding.rs`).
//!
//! The founder may be wrong that the old group is stuck, and may have a copy from the middle of a
//! move. Maps, and which descends from which, are the product's own. Raft is abstracted: a group acts
//! if a majority of one of its memberships runs it, and a voter has either kept its log or lost it.
//! A node may take any other node's map at any time, which is more than the product allows.

use snapdex_protocol::map::{ClusterMap, MoveStage, ReplicaGroup, ReplicaMove};
use snapdex_protocol::{MemberId, Membership};
use stateright::{Model, Property};

use crate::{breaks, holds};

const NODES: usize = 4;
const ONE_GROUP: &str = "two groups never both have a majority";

/// The copies of the map that a node can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum MapCopy {
    Old,
    /// What a leader of the old group has made of it.
    Continued,
    Refounded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Node {
    copy: MapCopy,
    /// The nonce of the group that it runs.
    group: u32,
    /// Whether it has a log of that group which lets it vote.
    may_vote: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Refound(usize),
    /// The old group commits a change, which this node applies.
    Continue(usize),
    Take {
        node: usize,
        from: usize,
    },
    /// It deletes its log, and joins the group that its copy names.
    Switch(usize),
    /// It completes the rejoin rule.
    Recover(usize),
}

#[derive(Debug)]
struct Refounding {
    old: ClusterMap,
    /// The safeguard: a node that is being moved to or from votes in the new group.
    moving_node_votes: bool,
}

fn id(node: usize) -> MemberId {
    MemberId(node as u64 + 1)
}

impl Refounding {
    /// The map's last voter is being replaced by the next node.
    fn new(voters: usize, moving_node_votes: bool) -> Refounding {
        let map_voters: Vec<_> = (0..voters).map(id).collect();
        let stage = MoveStage::Copying { to: id(voters), from: Some(id(voters - 1)) };
        let moves = [(ReplicaGroup::Map, ReplicaMove { stage, since: 1 })].into();
        let mut old = ClusterMap { version: 1, map_voters, moves, ..ClusterMap::default() };
        old.begin_term(1);
        Refounding { old, moving_node_votes }
    }

    fn map(&self, copy: MapCopy) -> ClusterMap {
        match copy {
            MapCopy::Old => self.old.clone(),
            MapCopy::Continued => ClusterMap { version: 2, ..self.old.clone() },
            MapCopy::Refounded => self.old.refounded(1, 2),
        }
    }

    /// The memberships that a group may have: for the old one, before, during and after the move.
    fn memberships(&self, group: u32) -> Vec<Membership> {
        let before = Membership::initial(&self.old.map_voters);
        if group == self.old.group_nonce {
            let mut voters = self.old.member_nodes(ReplicaGroup::Map);
            let during = Membership::initial(&voters);
            voters.remove(self.old.map_voters.len() - 1);
            vec![before, during, Membership::initial(&voters)]
        } else if !self.moving_node_votes {
            vec![before]
        } else {
            vec![self.map(MapCopy::Refounded).memberships[&ReplicaGroup::Map].clone()]
        }
    }

    fn has_majority(&self, nodes: &[Node; NODES], group: u32) -> bool {
        let votes = |member: MemberId| {
            let node = nodes[member.0 as usize - 1];
            node.group == group && node.may_vote
        };
        self.memberships(group).iter().any(|membership| membership.has_majority(votes))
    }
}

impl Model for Refounding {
    type State = [Node; NODES];
    type Action = Action;

    fn init_states(&self) -> Vec<Self::State> {
        let state = |kept: u8| {
            let may_vote = |node: usize| kept >> node & 1 == 1;
            std::array::from_fn(|at| Node { copy: MapCopy::Old, group: 0, may_vote: may_vote(at) })
        };
        (0..1 << NODES).map(state).collect()
    }

    fn actions(&self, _: &Self::State, actions: &mut Vec<Action>) {
        for node in 0..NODES {
            let own = [Action::Refound, Action::Continue, Action::Switch, Action::Recover];
            actions.extend(own.map(|action| action(node)));
            actions.extend((0..NODES).map(|from| Action::Take { node, from }));
        }
    }

    fn next_state(&self, nodes: &Self::State, action: Action) -> Option<Self::State> {
        let mut next = *nodes;
        match action {
            Action::Refound(at) if nodes[at].copy == MapCopy::Old => {
                next[at].copy = MapCopy::Refounded;
            }
            Action::Continue(at) if nodes[at].group == 0 && self.has_majority(nodes, 0) => {
                next[at].copy = MapCopy::Continued;
            }
            Action::Take { node, from } => next[node].copy = nodes[from].copy,
            Action::Switch(at) => {
                let group = self.map(nodes[at].copy).group_nonce;
                next[at] = Node { group, may_vote: false, ..nodes[at] };
            }
            Action::Recover(at) => {
                let group = nodes[at].group;
                let runs_it = |member: MemberId| nodes[member.0 as usize - 1].group == group;
                // Every way of the rule needs at least a majority that runs the group.
                next[at].may_vote |=
                    self.memberships(group).iter().any(|it| it.has_majority(runs_it));
            }
            Action::Refound(_) | Action::Continue(_) => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_GROUP, |model: &Self, nodes| {
                !(model.has_majority(nodes, 0) && model.has_majority(nodes, 1))
            }),
            Property::sometimes("the new group acts", |model: &Self, nodes| {
                model.has_majority(nodes, 1)
            }),
        ]
    }
}

#[test]
fn a_refounded_group_never_acts_beside_the_old_one() {
    (1..NODES).for_each(|voters| holds(Refounding::new(voters, true)));
}

#[test]
fn a_node_that_is_being_moved_to_must_vote_in_the_new_group() {
    breaks(Refounding::new(3, false), ONE_GROUP);
}
