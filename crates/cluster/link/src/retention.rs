//! Decides how much of the feed the database must keep.
//!
//! A replica that restarts needs the feed from its last checkpoint on. We keep it for every replica
//! while that is cheap, and for a majority of each shard at any cost. So after any minority is
//! lost, some replica can continue. A replica that finds its part of the feed trimmed copies a
//! peer's files.
//!
//! The cost for a majority is bounded too. A shard whose majority is down or stuck accepts no more
//! commits. So only the few records that concern it are retained, and the rest of the feed is
//! trimmed as if the shard did not exist. But a shard that has a leader does accept commits, even if
//! most of its nodes do not answer us. Those have only lost their links with the database, so the
//! feed is kept for them as for a minority.
//!
//! A replica that is being created, or recreated after the loss of its disk, needs the feed from
//! the checkpoint that it is copying. It would never finish if that part were trimmed meanwhile. So
//! its shard's records are retained too, as long as its node responds. That shard does accept
//! commits, so there is a limit, beyond which the copy must start again.

use std::collections::{BTreeMap, HashMap, HashSet};

use snapdex_mvcc::{Position, ShardId};
use snapdex_protocol::MemberId;
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_protocol::status::NodeReport;

use crate::{CommitFeed, FeedTrim};

/// The feed is not kept for a minority of replicas that is more records behind than this. A
/// large commit counts as several, or a few of them could take all of the database's memory.
const MAX_RECORDS_FOR_STRAGGLERS: usize = 1 << 20;
/// For a replica whose node responds, the limit is this many times higher.
const RECOVERING_REPLICA_FACTOR: usize = 4;

/// The position that each replica last said it had made durable.
pub struct FeedRetention {
    durable: HashMap<(ShardId, MemberId), Position>,
    /// The nodes that answered last time.
    answered: HashSet<MemberId>,
    /// The replicas that said last time that they lead.
    leaders: HashSet<(ShardId, MemberId)>,
    straggler_records: usize,
}

impl Default for FeedRetention {
    fn default() -> Self {
        let (durable, answered, leaders) = Default::default();
        FeedRetention { durable, answered, leaders, straggler_records: MAX_RECORDS_FOR_STRAGGLERS }
    }
}

impl FeedRetention {
    /// Takes in the reports of the nodes that answered.
    pub fn update(&mut self, map: &ClusterMap, reports: HashMap<MemberId, NodeReport>) {
        self.durable.retain(|(shard, node), _| {
            !reports.contains_key(node)
                && map.member_nodes(ReplicaGroup::Shard(*shard)).contains(node)
        });
        self.answered = reports.keys().copied().collect();
        self.leaders.clear();
        for (node, report) in reports {
            for replica in report.replicas {
                self.durable.insert((replica.shard, node), replica.durable_position);
                self.leaders.extend(replica.group.leading.then_some((replica.shard, node)));
            }
        }
    }

    /// The records that no generation in `map` needs.
    pub fn unneeded(&self, map: &ClusterMap, feed: &CommitFeed) -> FeedTrim {
        let is_far_back = |position| feed.weight_after(position) > self.straggler_records;
        let newcomer_records = RECOVERING_REPLICA_FACTOR * self.straggler_records;
        // How far the feed could be trimmed for the sake of all replicas, and of every majority.
        let mut all = feed.head();
        let mut majorities = feed.head();
        let mut retained = BTreeMap::new();
        for layout in map.routings.values() {
            for (shard, nodes) in layout.iter() {
                let durable =
                    |node| *self.durable.get(&(shard, node)).unwrap_or(&layout.start.position);
                let up = nodes.iter().filter(|node| self.answered.contains(node)).count();
                let is_led_out_of_reach = up <= nodes.len() / 2
                    && nodes.iter().any(|&node| self.leaders.contains(&(shard, node)));
                let is_left_behind = |node| {
                    is_led_out_of_reach
                        && !self.answered.contains(&node)
                        && is_far_back(durable(node))
                };
                let counted = nodes.iter().copied().filter(|&node| !is_left_behind(node));
                let mut positions: Vec<Position> = counted.map(durable).collect();
                positions.sort();
                let slowest = positions[0];
                let majority = positions[(positions.len() - 1) / 2];
                // A shard whose majority is down or stuck does not hold back the whole feed.
                if up <= positions.len() / 2 || is_far_back(majority) {
                    retained.insert(shard, slowest);
                } else {
                    // A replica with no checkpoint will copy a peer in any case, so only its own
                    // shard's records are kept for it.
                    let waited_for =
                        positions.iter().find(|&&position| position > layout.start.position);
                    all = all.min(waited_for.map_or(majority, |&position| position.min(majority)));
                    majorities = majorities.min(majority);
                }
                for node in map.member_nodes(ReplicaGroup::Shard(shard)) {
                    let is_awaited = match self.answered.contains(&node) {
                        true => feed.weight_after(durable(node)) <= newcomer_records,
                        false => nodes.contains(&node) && !is_far_back(durable(node)),
                    };
                    if is_awaited {
                        let floor = retained.entry(shard).or_insert(durable(node));
                        *floor = durable(node).min(*floor);
                    }
                }
            }
        }
        let through = if is_far_back(all) { majorities } else { all };
        assert!(
            through <= majorities,
            "a majority of every shard must keep the feed that it needs"
        );
        retained.retain(|_, slowest| *slowest < through);
        FeedTrim { through, retained }
    }
}

#[cfg(test)]
mod tests {
    use snapdex_mvcc::{Command, Commit, FeedEvent, FeedRecord, IncarnationStart, Writer};
    use snapdex_protocol::map::{MoveStage, ReplicaMove};
    use snapdex_protocol::status::ReplicaReport;

    use super::*;
    use crate::fixtures::{GENERATION, START, map, node_report, replica_report};

    fn feed(records: u64) -> CommitFeed {
        let feed = CommitFeed::default();
        let event = FeedEvent::Incarnation(IncarnationStart::default());
        let record = |n| FeedRecord { position: Position(n), event: event.clone() };
        feed.append((1..=records).map(record), Position(records));
        feed
    }

    /// What the shard can do without, once each of these nodes has said how far its replica, if
    /// any, is durable.
    fn unneeded(
        retention: &mut FeedRetention,
        feed: &CommitFeed,
        heard: &[(u64, Option<u64>)],
    ) -> Position {
        let replica = |durable| ReplicaReport {
            position: feed.head(),
            durable_position: Position(durable),
            ..replica_report()
        };
        let reports = heard
            .iter()
            .map(|&(node, durable)| (MemberId(node), node_report(durable.map(replica))));
        retention.update(&map(), reports.collect());
        floor(retention.unneeded(&map(), feed))
    }

    fn floor(FeedTrim { through, retained }: FeedTrim) -> Position {
        retained.into_values().next().unwrap_or(through)
    }

    #[test]
    fn the_feed_is_kept_for_the_slowest_replica() {
        let mut retention = FeedRetention::default();
        let feed = feed(100);
        let mut after = |heard: &[_]| unneeded(&mut retention, &feed, heard);
        assert_eq!(after(&[(1, Some(50)), (2, Some(60))]), START, "one has never answered");
        assert_eq!(after(&[(3, Some(40))]), Position(40));
        assert_eq!(after(&[(1, Some(90)), (2, Some(90))]), Position(40), "one is away");
        assert_eq!(after(&[(3, Some(30))]), Position(30), "it is back, with an older disk");
        assert_eq!(after(&[(3, None)]), START, "it is back, with an empty disk");
        for (third, kept_after) in [(Some(40), 40), (Some(30), 30), (None, START.0)] {
            let all = [(1, Some(90)), (2, Some(90)), (3, third)];
            assert_eq!(after(&all), Position(kept_after), "the same while the others answer");
        }
        assert_eq!(retention.unneeded(&ClusterMap::default(), &feed).through, feed.head());
    }

    #[test]
    fn the_feed_is_not_kept_without_limit_for_followers_that_only_their_leader_reaches() {
        let mut retention = FeedRetention { straggler_records: 50, ..FeedRetention::default() };
        unneeded(&mut retention, &feed(20), &[(1, Some(20)), (2, Some(20)), (3, Some(20))]);
        for (head, kept_after) in [(60, 20), (100, 100)] {
            let feed = feed(head);
            let while_down = unneeded(&mut retention, &feed, &[(1, Some(head))]);
            assert_eq!(while_down, Position(20), "with no leader it takes no commits");
            retention.leaders.insert((ShardId { generation: GENERATION, number: 0 }, MemberId(1)));
            assert_eq!(floor(retention.unneeded(&map(), &feed)), Position(kept_after));
        }
    }

    #[test]
    fn a_few_large_commits_are_not_kept_for_a_replica_that_is_down() {
        let mut retention = FeedRetention { straggler_records: 1000, ..FeedRetention::default() };
        let feed = feed(100);
        let mut commit = Commit {
            writer: Writer { incarnation: Default::default(), id: 1 },
            rolled_back: Default::default(),
            marks: Default::default(),
        };
        (0..8000).for_each(|n| commit.rolled_back.add(Command(2 * n)..Command(2 * n + 1)));
        unneeded(&mut retention, &feed, &[(3, Some(100))]);
        for (head, kept_after) in [(101, 100), (102, 102)] {
            let event = FeedEvent::Commit(commit.clone());
            feed.append([FeedRecord { position: Position(head), event }], Position(head));
            let heard = [(1, Some(head)), (2, Some(head))];
            assert_eq!(unneeded(&mut retention, &feed, &heard), Position(kept_after));
        }
    }

    /// The same map, while the shard is being copied to node 4.
    fn moving() -> ClusterMap {
        let stage = MoveStage::Copying { to: MemberId(4), from: Some(MemberId(1)) };
        let shard = ReplicaGroup::Shard(ShardId { generation: GENERATION, number: 0 });
        ClusterMap { moves: [(shard, ReplicaMove { stage, since: 1 })].into(), ..map() }
    }

    #[test]
    fn a_copy_that_never_ends_holds_only_its_own_shards_records_and_only_so_many() {
        let most = 100 * RECOVERING_REPLICA_FACTOR as u64;
        for (head, kept_after) in
            [(START.0 + most, START.0), (START.0 + most + 1, START.0 + most + 1)]
        {
            let mut retention =
                FeedRetention { straggler_records: 100, ..FeedRetention::default() };
            let feed = feed(head);
            let at = Some(head);
            unneeded(&mut retention, &feed, &[(1, at), (2, at), (3, at), (4, None)]);
            let trim = retention.unneeded(&moving(), &feed);
            assert_eq!((trim.through.0, floor(trim).0), (head, kept_after));
        }
    }

    #[test]
    fn the_feed_is_kept_for_a_replica_that_is_being_made_while_its_node_answers() {
        let head = MAX_RECORDS_FOR_STRAGGLERS as u64 + 100;
        let mut retention = FeedRetention::default();
        let feed = feed(head);
        let moving = moving();
        let mut after = |heard: &[_]| {
            unneeded(&mut retention, &feed, heard);
            floor(retention.unneeded(&moving, &feed))
        };
        assert_eq!(after(&[(1, Some(head)), (2, Some(head)), (3, Some(head)), (4, None)]), START);
        assert_eq!(after(&[(4, Some(20))]), Position(20));
        assert_eq!(after(&[]), Position(head));
    }

    #[test]
    fn the_feed_is_kept_for_a_replica_that_is_filled_again_however_busy_the_others_are() {
        let mut retention = FeedRetention { straggler_records: 100, ..FeedRetention::default() };
        let feed = feed(300);
        let at = Some(300);
        for (third, kept_after) in [(None, START.0), (Some(START.0), START.0), (Some(50), 50)] {
            let heard = [(1, at), (2, at), (3, third)];
            assert_eq!(unneeded(&mut retention, &feed, &heard), Position(kept_after));
            assert_eq!(retention.unneeded(&map(), &feed).through, feed.head());
        }
    }

    #[test]
    fn a_replica_that_stands_still_is_left_in_the_end_even_if_its_node_answers() {
        let most = 100 * RECOVERING_REPLICA_FACTOR as u64;
        // How far behind it is, whether its node answers, and whether all shards and its own wait.
        for (behind, answers, all_wait, own_waits) in [
            (100, true, true, true),
            (101, true, false, true),
            (most, true, false, true),
            (most + 1, true, false, false),
            (100, false, true, true),
            (101, false, false, false),
        ] {
            let mut retention =
                FeedRetention { straggler_records: 100, ..FeedRetention::default() };
            let feed = feed(50 + behind);
            let at = Some(50 + behind);
            unneeded(&mut retention, &feed, &[(1, at), (2, at), (3, Some(50))]);
            if !answers {
                unneeded(&mut retention, &feed, &[(1, at), (2, at)]);
            }
            let trim = retention.unneeded(&map(), &feed);
            let kept_after = |waits| if waits { Position(50) } else { feed.head() };
            let expected = (kept_after(all_wait), kept_after(own_waits));
            assert_eq!((trim.through, floor(trim)), expected, "{behind} behind, {answers}");
        }
    }

    #[test]
    fn a_minority_that_is_far_behind_is_left_but_a_majority_never() {
        let head = MAX_RECORDS_FOR_STRAGGLERS as u64 + 100;
        let mut retention = FeedRetention::default();
        let feed = feed(head);
        let mut after = |heard: &[_]| unneeded(&mut retention, &feed, heard);
        assert_eq!(after(&[(1, Some(head)), (2, Some(500)), (3, Some(100))]), Position(100));
        assert_eq!(after(&[(3, Some(99))]), Position(99), "a majority is down, so all is retained");
        assert_eq!(after(&[(1, Some(head)), (2, Some(500))]), Position(500));
        assert_eq!(after(&[(2, Some(20)), (3, Some(30))]), Position(20));
        assert_eq!(retention.unneeded(&map(), &feed).through, feed.head(), "it holds up no other");
    }
}
