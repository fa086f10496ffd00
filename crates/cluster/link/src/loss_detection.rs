//! Decides which generations can never answer again, or never take another commit.
//!
//! A generation is lost if this release cannot open it, or if one of its shards is lost. A shard is lost if:
//!
//! - it lacks changes that its stream can no longer send;
//! - none of its replicas is sound, and either most have failed or none can become sound by itself;
//! - most of its replicas have room for a view's documents, but not for the old and the new at once;
//! - it has no leader, and its sound replicas are stuck behind some that have failed;
//! - it has no leader, and no replica has the latest change of its members;
//! - it has no leader, and waits for nodes that the cluster map has given up, or gives no replica.
//!
//! A node that is merely silent may come back with a sound replica, so it is waited for until the
//! map gives it up, and then for [`STALL_TIMEOUT`]. No answer depends on these decisions. A wrong one
//! costs a needless rebuild.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use snapdex_mvcc::{Generation, Incarnation, Position, Serial, ShardId};
use snapdex_protocol::map::{ClusterMap, ReplicaGroup, RosterEntry};
use snapdex_protocol::status::{DiskState, LackOfRoom, NodeReport, RejoinObstacle, ReplicaReport};
use snapdex_protocol::{MemberId, Membership};
use tokio::time::Instant;

use crate::Index;

/// A shard that might still recover by itself is given up if it makes no progress for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);

/// What the nodes said in one round.
pub struct NodePoll<'a> {
    incarnation: Incarnation,
    map: &'a ClusterMap,
    reports: &'a HashMap<MemberId, NodeReport>,
    replicas: HashMap<(ShardId, MemberId), &'a ReplicaReport>,
}

/// Remembers since when each stalled shard has made no progress.
#[derive(Default)]
pub struct LossDetector(HashMap<ShardId, (u64, Instant)>);

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
enum ReplicaCondition {
    Sound,
    /// It has yet to apply its backfill, which may still be in the shard's log.
    Filling(Serial),
    /// It no longer matches the table.
    Failed,
    /// Only a peer's files could help it.
    Unusable,
    /// Its node is silent, or is still opening it.
    Unknown,
    /// The map has given its node up.
    Gone,
}

/// How far a replica has got in the feed. The two differ while a commit waits for its changes.
#[derive(Clone, Copy, Default)]
struct FeedProgress {
    applied: Position,
    received: Position,
}

#[derive(PartialEq, Eq, Debug)]
enum ShardVerdict {
    MayServe,
    /// It is lost unless this measure of its progress changes.
    Stalled(&'static str, u64),
    Lost(&'static str),
}

impl LossDetector {
    /// The lost generations among `indexes`, each with the reason.
    pub fn update(
        &mut self,
        indexes: &[Index],
        poll: &NodePoll,
        now: Instant,
    ) -> BTreeMap<Generation, String> {
        let stalled_before = std::mem::take(&mut self.0);
        let mut lost = BTreeMap::new();
        for index in indexes {
            if !index.definition().mapping.is_current() {
                lost.insert(index.generation(), "another release built it".into());
                continue;
            }
            for (number, stream) in index.streams().iter().enumerate() {
                let shard = stream.shard();
                let verdict = match stream.is_lost() {
                    true => ShardVerdict::Lost("lacks changes that cannot be sent again"),
                    false => poll.judge(shard, index.backfill_ends().map(|ends| ends[number])),
                };
                let reason = match verdict {
                    ShardVerdict::MayServe => continue,
                    ShardVerdict::Lost(reason) => reason,
                    ShardVerdict::Stalled(reason, progress) => {
                        let same = stalled_before.get(&shard).filter(|(was, _)| *was == progress);
                        let since = same.map_or(now, |(_, since)| *since);
                        self.0.insert(shard, (progress, since));
                        if now < since + STALL_TIMEOUT {
                            continue;
                        }
                        reason
                    }
                };
                lost.insert(shard.generation, format!("shard {number} {reason}"));
            }
        }
        lost
    }
}

impl<'a> NodePoll<'a> {
    pub fn new(
        incarnation: Incarnation,
        map: &'a ClusterMap,
        reports: &'a HashMap<MemberId, NodeReport>,
    ) -> Self {
        let replicas = reports.iter().flat_map(|(&node, report)| {
            report.replicas.iter().map(move |replica| ((replica.shard, node), replica))
        });
        NodePoll { incarnation, map, reports, replicas: replicas.collect() }
    }

    /// The report of `node`'s replica of `shard`, if it gave one.
    pub fn replica(&self, shard: ShardId, node: MemberId) -> Option<&'a ReplicaReport> {
        self.replicas.get(&(shard, node)).copied()
    }

    /// Whether the nodes that answered know so little of `generation` that their map may lack it.
    pub fn may_lack(&self, generation: Generation) -> bool {
        let is_unheard_of = |(shard, nodes): (ShardId, &[MemberId])| {
            nodes.iter().all(|&node| self.replica(shard, node).is_none())
        };
        let routing = self.map.routings.get(&generation);
        !self.reports.is_empty() && routing.is_none_or(|routing| routing.iter().any(is_unheard_of))
    }

    /// Judges a shard whose backfill ends at `backfill_end`, unless that is still being sent.
    fn judge(&self, shard: ShardId, backfill_end: Option<Serial>) -> ShardVerdict {
        let group = ReplicaGroup::Shard(shard);
        let nodes = self.map.replica_nodes(group);
        // With no report at all, it may be the database that is cut off.
        if nodes.is_empty() || self.reports.is_empty() {
            return ShardVerdict::MayServe;
        }
        let reports = nodes.iter().filter_map(|&node| self.replica(shard, node));
        let crowded = reports.filter(|it| it.lacks_room == Some(LackOfRoom::OldAndNewDocuments));
        if crowded.clone().count() > nodes.len() / 2 {
            let progress = crowded.map(|it| it.position.0).fold(0, u64::max);
            return ShardVerdict::Stalled("has no disk space for a commit's documents", progress);
        }
        let replicas: Vec<_> =
            nodes.iter().map(|&node| self.condition(shard, node, backfill_end)).collect();
        let leads = |node| self.replica(shard, node).is_some_and(|report| report.group.leading);
        let has_leader = self.map.member_nodes(group).into_iter().any(leads);
        let has_lost_log = |&node: &MemberId| {
            let obstacle = self.replica(shard, node).and_then(|report| report.group.obstacle);
            obstacle == Some(RejoinObstacle::MajorityLost)
        };
        match judge(&replicas, has_leader) {
            ShardVerdict::MayServe if !has_leader && nodes.iter().any(has_lost_log) => {
                ShardVerdict::Stalled("has lost the latest change of its members", 0)
            }
            ShardVerdict::MayServe
                if !has_leader
                    && !replicas.contains(&ReplicaCondition::Unknown)
                    && self.has_omitted_member(shard) =>
            {
                // The rest may still elect a leader, once one of them has copied a peer.
                let reports = nodes.iter().filter_map(|node| self.reports.get(node));
                let copied = reports.map(|report| report.copied_bytes).fold(0, u64::wrapping_add);
                ShardVerdict::Stalled("waits for a node that the map gives no replica", copied)
            }
            ShardVerdict::MayServe if !has_leader => {
                let progress = |node| {
                    let report = self.replica(shard, node)?;
                    Some(FeedProgress {
                        applied: report.position,
                        received: report.received.position,
                    })
                };
                let progress = nodes.iter().map(|&node| progress(node).unwrap_or_default());
                judge_refill(&Vec::from_iter(replicas.into_iter().zip(progress)))
            }
            verdict => verdict,
        }
    }

    /// Whether the shard's group has a member that will never answer, because the map has forgotten
    /// the move that added it.
    ///
    /// No sound move looks like this. The map lists a new member before the group adds it, and drops
    /// an old one only after it has recorded a later membership without it.
    fn has_omitted_member(&self, shard: ShardId) -> bool {
        let group = ReplicaGroup::Shard(shard);
        let listed = self.map.member_nodes(group);
        let recorded = self.map.memberships.get(&group).map_or(0, |known| known.index);
        // If the node has a replica after all, it is our copy of the map that is behind.
        let has_no_replica = |node| match self.reports.contains_key(&node) {
            true => self.replica(shard, node).is_none(),
            false => self.is_gone(node),
        };
        let reports = listed.iter().filter_map(|&node| self.replica(shard, node));
        reports
            .map(|report| &report.group.membership)
            .filter(|membership| membership.index >= recorded)
            .flat_map(Membership::members)
            .any(|node| !listed.contains(&node) && has_no_replica(node))
    }

    fn is_gone(&self, node: MemberId) -> bool {
        self.map.roster.get(&node).is_none_or(RosterEntry::is_gone)
    }

    fn condition(
        &self,
        shard: ShardId,
        node: MemberId,
        backfill_end: Option<Serial>,
    ) -> ReplicaCondition {
        let Some(report) = self.reports.get(&node) else {
            return match self.is_gone(node) {
                true => ReplicaCondition::Gone,
                false => ReplicaCondition::Unknown,
            };
        };
        let Some(replica) = self.replica(shard, node) else {
            let is_unusable = report.unusable_shards.contains(&shard);
            return if is_unusable {
                ReplicaCondition::Unusable
            } else {
                ReplicaCondition::Unknown
            };
        };
        let applied = (replica.stream.incarnation, replica.stream.serial);
        match backfill_end {
            _ if replica.failed => ReplicaCondition::Failed,
            _ if replica.needs_copy => ReplicaCondition::Unusable,
            // It takes no part in its group until its disk has been seen to.
            _ if report.disk != DiskState::Healthy => ReplicaCondition::Unknown,
            Some(end) if !replica.ready && applied >= (self.incarnation, end) => {
                ReplicaCondition::Unusable
            }
            Some(_) if !replica.ready => ReplicaCondition::Filling(replica.stream.serial),
            _ => ReplicaCondition::Sound,
        }
    }
}

fn judge(replicas: &[ReplicaCondition], has_leader: bool) -> ShardVerdict {
    let count = |condition| replicas.iter().filter(|&&replica| replica == condition).count();
    let majority = replicas.len() / 2 + 1;
    let gone = count(ReplicaCondition::Gone);
    let are_all_known = count(ReplicaCondition::Unknown) == 0;
    if !has_leader && replicas.len() - gone < majority {
        return ShardVerdict::Stalled("has lost its majority to nodes that are gone", 0);
    }
    if count(ReplicaCondition::Sound) > 0 {
        // One of the others has lost its disk or its place, and only the node that is gone could
        // vouch for it.
        return match !has_leader && gone > 0 && are_all_known {
            true => ShardVerdict::Stalled("cannot elect a leader without a node that is gone", 0),
            false => ShardVerdict::MayServe,
        };
    }
    let filled = replicas.iter().filter_map(|replica| match replica {
        ReplicaCondition::Filling(serial) => Some(serial.0),
        _ => None,
    });
    match filled.reduce(u64::wrapping_add) {
        // Most have failed independently, so the cause is in the stream, and the rest will fail too.
        _ if count(ReplicaCondition::Failed) >= majority => {
            ShardVerdict::Lost("no longer matches its table")
        }
        _ if !are_all_known => ShardVerdict::MayServe,
        Some(progress) => ShardVerdict::Stalled("has no replica with all its rows", progress),
        None if gone > 0 => {
            ShardVerdict::Stalled("has no sound replica but on nodes that are gone", 0)
        }
        None => ShardVerdict::Lost("has no sound replica"),
    }
}

/// Judges a shard that has no leader by comparing its sound replicas with those that have failed.
///
/// A replica that has not passed the commit at which the others failed may only seem sound. If the
/// fault is in the stream, they fail again after each copy of it. A failed replica neither votes nor
/// leads, and even one can block every election, by having the longest log.
fn judge_refill(replicas: &[(ReplicaCondition, FeedProgress)]) -> ShardVerdict {
    let with = |wanted| replicas.iter().filter(move |it| it.0 == wanted).map(|it| it.1);
    let (sound, failed) = (with(ReplicaCondition::Sound), with(ReplicaCondition::Failed));
    let Some(first_failure) = failed.clone().map(|it| it.applied).min() else {
        return ShardVerdict::MayServe;
    };
    // A replica that lacks a commit's changes stops just before it, whether it fails or waits.
    let is_stuck = |it: FeedProgress| it.applied <= first_failure && it.applied < it.received;
    let may_get_help =
        with(ReplicaCondition::Unknown).count() > 0 && failed.count() <= replicas.len() / 2;
    match sound.clone().map(|it| it.applied).max() {
        Some(best) if !may_get_help && sound.clone().all(is_stuck) => {
            ShardVerdict::Stalled("has failed, but for replicas that are stuck behind", best.0)
        }
        _ => ShardVerdict::MayServe,
    }
}

#[cfg(test)]
mod tests {
    use snapdex_protocol::Member;
    use snapdex_protocol::map::{MoveStage, NodeInfo, ReplicaMove};

    use super::ReplicaCondition::{Failed, Filling, Gone, Sound, Unknown, Unusable};
    use super::*;
    use crate::fixtures::{SHARD, map, node_report, replica_report};

    fn verdict(replicas: &[ReplicaCondition], has_leader: bool) -> &'static str {
        match judge(replicas, has_leader) {
            ShardVerdict::MayServe => "may serve",
            ShardVerdict::Stalled(..) => "stalled",
            ShardVerdict::Lost(_) => "lost",
        }
    }

    #[test]
    fn a_shard_is_not_lost_while_a_sound_replica_may_come_back_or_refill_the_others() {
        for replicas in [
            &[Unknown][..],
            &[Unknown, Unknown, Unknown],
            &[Sound, Unknown, Unknown],
            &[Sound, Unknown, Gone],
            &[Sound, Failed, Failed],
            &[Unknown, Unusable, Unusable],
            &[Unknown, Filling(Serial(0)), Failed],
            &[Unknown, Failed],
        ] {
            assert_eq!(verdict(replicas, false), "may serve", "{replicas:?}");
        }
        assert_eq!(verdict(&[Sound, Sound, Gone, Gone], true), "may serve");
    }

    /// Judges replicas that have applied the feed up to these positions, and received it up to 900.
    fn refill(replicas: &[(ReplicaCondition, u64)]) -> ShardVerdict {
        let progress = |at| FeedProgress { applied: Position(at), received: Position(900) };
        judge_refill(&Vec::from_iter(replicas.iter().map(|&(it, at)| (it, progress(at)))))
    }

    #[test]
    fn a_sound_replica_that_is_behind_a_failed_majority_must_make_progress() {
        let verdict = refill(&[(Sound, 5), (Failed, 500), (Failed, 500)]);
        assert!(matches!(verdict, ShardVerdict::Stalled(_, 5)));
        assert_eq!(refill(&[(Sound, 500), (Failed, 5), (Failed, 500)]), ShardVerdict::MayServe);
        assert_eq!(refill(&[(Sound, 5), (Failed, 500), (Unknown, 0)]), ShardVerdict::MayServe);
    }

    #[test]
    fn so_must_one_that_waits_for_the_very_commit_at_which_others_failed() {
        for replicas in [
            &[(Sound, 5), (Failed, 5), (Failed, 5)][..],
            &[(Sound, 5), (Failed, 5)],
            &[(Sound, 5), (Sound, 5), (Failed, 5)],
        ] {
            assert!(matches!(refill(replicas), ShardVerdict::Stalled(_, 5)));
        }
        // This one has all that it has heard of, so a copy of it will help.
        assert_eq!(refill(&[(Sound, 900), (Failed, 900), (Failed, 900)]), ShardVerdict::MayServe);
        assert_eq!(refill(&[(Sound, 5), (Sound, 5), (Unusable, 5)]), ShardVerdict::MayServe);
    }

    #[test]
    fn a_shard_is_lost_once_nothing_that_it_waits_for_can_help() {
        for replicas in [&[Failed, Failed, Unknown][..], &[Failed, Unusable, Unusable], &[Unusable]]
        {
            assert_eq!(verdict(replicas, false), "lost", "{replicas:?}");
        }
        for replicas in [
            &[Gone][..],
            &[Sound, Gone],
            &[Sound, Gone, Gone],
            &[Sound, Unusable, Gone],
            &[Failed, Unusable, Gone],
            &[Filling(Serial(0)), Unusable],
        ] {
            assert_eq!(verdict(replicas, false), "stalled", "{replicas:?}");
        }
    }

    #[test]
    fn a_member_that_the_map_omits_is_waited_for_only_if_it_may_have_a_replica() {
        let group = ReplicaGroup::Shard(SHARD);
        let membership = |index, voters: [u64; 3]| Membership {
            index,
            ..Membership::initial(&voters.map(MemberId))
        };
        let info = NodeInfo { member: Member { name: "a".into(), address: "".into() }, zone: None };
        let mut forgetful = map();
        forgetful.roster.extend((1..=4).map(|id| (MemberId(id), RosterEntry::new(info.clone()))));
        forgetful.memberships.insert(group, membership(1, [1, 2, 3]));
        // The shard has no leader. Each of these nodes answers, with or without a replica.
        let is_stalled = |map: &ClusterMap, nodes: &[(u64, bool)]| {
            let mut replica = replica_report();
            replica.group.membership = membership(9, [2, 3, 4]);
            let report = |has_one: bool| node_report(has_one.then(|| replica.clone()));
            let reports = nodes.iter().map(|&(id, has_one)| (MemberId(id), report(has_one)));
            let reports = reports.collect();
            let verdict = NodePoll::new(Incarnation::new(1, 1), map, &reports).judge(SHARD, None);
            verdict != ShardVerdict::MayServe
        };
        let all = [(1, true), (2, true), (3, true), (4, false)];
        assert!(is_stalled(&forgetful, &all));
        assert!(!is_stalled(&forgetful, &all[1..]), "a listed node is silent");
        assert!(!is_stalled(&forgetful, &all[..3]), "the omitted node is silent");
        let has_moved = [(1, true), (2, true), (3, true), (4, true)];
        assert!(!is_stalled(&forgetful, &has_moved), "our copy of the map is behind");

        let mut unaware = forgetful.clone();
        unaware.roster.remove(&MemberId(4));
        assert!(is_stalled(&unaware, &all[..3]), "the map has never heard of the node");

        let mut moving = forgetful.clone();
        let stage = MoveStage::Copying { to: MemberId(4), from: Some(MemberId(1)) };
        moving.moves.insert(group, ReplicaMove { stage, since: 1 });
        assert!(!is_stalled(&moving, &all), "the move is under way");

        let mut later = forgetful;
        later.memberships.insert(group, membership(20, [1, 2, 3]));
        assert!(!is_stalled(&later, &all), "the replicas have only missed a move");
    }
}
