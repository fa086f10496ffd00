//! What the nodes have just reported, as far as placement needs it.

use std::collections::{HashMap, HashSet};

use snapdex_mvcc::Position;
use snapdex_protocol::map::Subject;
use snapdex_protocol::status::{DiskState, GroupReport, NodeReport};
use snapdex_protocol::{MemberId, Membership};

/// One round of reports.
#[derive(Default)]
pub struct Survey {
    /// The version of the map that each node has, of those that answered.
    pub(super) versions: HashMap<MemberId, u64>,
    /// Those of them whose disks are not sound.
    pub(super) ailing: HashMap<MemberId, DiskState>,
    /// Nodes that have not answered for some rounds, though they are not yet given up, or to which a
    /// copy has lately stood still.
    pub lapsed: HashSet<MemberId>,
    pub(super) groups: HashMap<Subject, Group>,
}

/// What the replicas of one subject said.
#[derive(Default)]
pub(super) struct Group {
    /// The latest that any of them knows to be committed.
    pub membership: Membership,
    pub leader: Option<MemberId>,
    /// The highest term that any is in, and whether its leader has no change of membership pending.
    pub settled: (u64, bool),
    /// Those that vote and can answer searches, and how far each is in the feed.
    pub fit: Vec<(MemberId, Position)>,
    /// How far the furthest had got by the round before. Reports are not made at one instant, so
    /// under writes nobody could be seen to have caught up with this round's.
    pub bar: Option<Position>,
}

impl Survey {
    /// The survey made of `reports`, which came after those of `last`.
    pub fn new(reports: &HashMap<MemberId, NodeReport>, last: &Survey) -> Survey {
        let mut survey = Survey::default();
        for (&node, report) in reports {
            survey.versions.insert(node, report.map_version);
            survey.ailing.extend((report.disk != DiskState::Sound).then_some((node, report.disk)));
            if let Some(group) = &report.map {
                survey.note(Subject::Map, node, group, Some(Position(0)));
            }
            for replica in &report.replicas {
                let position = (replica.ready && !replica.failed).then_some(replica.position);
                survey.note(Subject::Shard(replica.shard), node, &replica.group, position);
            }
        }
        for (subject, group) in &mut survey.groups {
            let earlier = last.groups.get(subject).into_iter().flat_map(|group| &group.fit);
            group.bar = earlier.map(|&(_, position)| position).max();
        }
        survey
    }

    /// Whether the node answered, and can keep what it has.
    pub fn is_up(&self, node: MemberId) -> bool {
        self.versions.contains_key(&node) && self.ailing.get(&node) != Some(&DiskState::Failed)
    }

    /// Whether it is plain that the node can take no more just now.
    pub(super) fn is_ailing(&self, node: MemberId) -> bool {
        self.ailing.contains_key(&node) || self.lapsed.contains(&node)
    }

    /// Whether every node that answered has this version of the map, or a later one.
    pub(super) fn all_know(&self, version: u64) -> bool {
        self.versions.values().all(|&known| known >= version)
    }

    /// Whether the subject has a leader with something sound to copy.
    pub(super) fn is_movable(&self, subject: Subject) -> bool {
        let is_led = |group: &Group| group.fit.iter().any(|&(node, _)| group.leader == Some(node));
        self.groups.get(&subject).is_some_and(is_led)
    }

    /// Whether the subject's committed membership is also the one in force.
    pub(super) fn is_settled(&self, subject: Subject) -> bool {
        self.groups.get(&subject).is_some_and(|group| group.settled.1)
    }

    /// Whether the node's replica is as good as any: it votes, and answers without delay.
    pub(super) fn has_caught_up(&self, subject: Subject, node: MemberId) -> bool {
        self.groups.get(&subject).is_some_and(|Group { membership, fit, bar, .. }| {
            let is_level = |position| bar.is_some_and(|bar| position >= bar);
            membership.voters.contains(&node)
                && fit.iter().any(|&(each, position)| each == node && is_level(position))
        })
    }

    fn note(&mut self, subject: Subject, node: MemberId, part: &GroupReport, at: Option<Position>) {
        let group = self.groups.entry(subject).or_default();
        if part.membership.index > group.membership.index {
            group.membership = part.membership.clone();
        }
        group.settled = group.settled.max((part.term, part.settled));
        if part.leading {
            group.leader = Some(node);
        }
        group.fit.extend(at.filter(|_| part.voting).map(|position| (node, position)));
    }
}
