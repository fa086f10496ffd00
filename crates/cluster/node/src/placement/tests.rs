//! Placement against a model of the nodes, whose groups take one step towards their target each round.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use proptest::prelude::*;
use snapdex_mvcc::{Generation, Position};
use snapdex_protocol::map::{IndexRouting, NodeInfo, RosterEntry};
use snapdex_protocol::status::DiskState;
use snapdex_protocol::{Member, Membership};
use snapdex_schema::{IndexDefinition, KeyType, Mapping, PrimaryKey};

use super::node_reports::ReplicaReportsSummary;
use super::*;
use crate::search::{LoadSpread, spread, spread_on_shared_hosts};

#[derive(Default)]
struct SimulatedCluster {
    map: ClusterMap,
    nodes: Vec<MemberId>,
    down: BTreeSet<MemberId>,
    bad_disks: HashMap<MemberId, DiskState>,
    groups: BTreeMap<ReplicaGroup, Membership>,
    /// The size of each shard, and how much the nodes that are listed have for their replicas.
    shard_bytes: u64,
    capacities: HashMap<MemberId, u64>,
    zones: usize,
    /// Replicas of shards that have been made since their generation was.
    copied: usize,
}

impl SimulatedCluster {
    fn new(nodes: usize, zones: usize) -> SimulatedCluster {
        let mut world = SimulatedCluster { zones, ..SimulatedCluster::default() };
        (0..nodes).for_each(|_| world.add_node());
        world.map.map_voters = place_map_voters(&world.map);
        world.found(ReplicaGroup::Map);
        world
    }

    fn add_node(&mut self) {
        let number = self.nodes.len();
        let member = Member { name: format!("node-{number:02}"), address: String::new() };
        let zone = number.checked_rem(self.zones).map(|zone| zone.to_string());
        self.nodes.push(member.id());
        self.map.roster.insert(member.id(), RosterEntry::new(NodeInfo { member, zone }));
    }

    fn add_index(&mut self, shards: u16, replicas: u16) {
        let name = "t".into();
        let mapping = Mapping::plain(PrimaryKey::single("id", KeyType::Int), []);
        let replicas = replicas as _;
        let definition = IndexDefinition {
            name,
            shards,
            replicas,
            routing_column: None,
            aliases: Vec::new(),
            caches_counts: true,
            mapping,
        };
        let generation = Generation(self.map.routings.len() as u128 + 1);
        let shards = place_generation(&self.map, &self.node_reports(), generation, &definition);
        let routing = IndexRouting {
            generation,
            definition,
            start: Default::default(),
            shards,
            initial_boots: vec![],
        };
        self.map.routings.insert(generation, routing.clone().into());
        routing.iter().for_each(|(shard, _)| self.found(ReplicaGroup::Shard(shard)));
    }

    fn found(&mut self, replica_group: ReplicaGroup) {
        let bootstrap_id = Membership::initial(self.map.replica_nodes(replica_group));
        self.map.memberships.insert(replica_group, bootstrap_id.clone());
        self.groups.insert(replica_group, bootstrap_id);
    }

    fn entry(&mut self, node: usize) -> &mut RosterEntry {
        self.map.roster.get_mut(&self.nodes[node]).expect("it is in the roster")
    }

    fn lose(&mut self, node: usize) {
        self.down.insert(self.nodes[node]);
        self.entry(node).is_away = true;
    }

    fn is_up(&self, node: MemberId) -> bool {
        !self.down.contains(&node)
    }

    fn node_reports(&self) -> NodeReports {
        let up = self.map.roster.keys().filter(|&&node| self.is_up(node));
        let group = |replica_group, membership: &Membership| {
            let live = || membership.voters.iter().copied().filter(|&node| self.is_up(node));
            let leader = live().next().filter(|_| membership.has_majority(|node| self.is_up(node)));
            ReplicaReportsSummary {
                membership: membership.clone(),
                leader,
                settled: (1, leader.is_some()),
                in_sync: live().map(|node| (node, Position(0))).collect(),
                previous_position: Some(Position(0)),
                disk_bytes: if replica_group == ReplicaGroup::Map { 0 } else { self.shard_bytes },
            }
        };
        let room = |node| {
            let held_bytes = self.held_bytes(node);
            let capacity = self.capacities.get(&node).copied().unwrap_or(u64::MAX);
            DiskRoom { spare_bytes: capacity.saturating_sub(held_bytes), held_bytes }
        };
        NodeReports {
            exhausted: Default::default(),
            versions: up.map(|&node| (node, self.map.version)).collect(),
            bad_disks: self.bad_disks.clone(),
            rooms: self.nodes.iter().map(|&node| (node, room(node))).collect(),
            avoided: self.down.iter().copied().collect(),
            witnessed_move: self.map.moves.get(&ReplicaGroup::Map).copied(),
            groups: self
                .groups
                .iter()
                .map(|(&replica_group, each)| (replica_group, group(replica_group, each)))
                .collect(),
        }
    }

    fn held_bytes(&self, node: MemberId) -> u64 {
        let shards = self.groups.iter().filter(|(group, _)| **group != ReplicaGroup::Map);
        shards.filter(|(_, members)| members.includes(node)).count() as u64 * self.shard_bytes
    }

    /// The replicas that a search could be answered by.
    fn live_copies(&self, replica_group: ReplicaGroup) -> usize {
        let is_live =
            |node: &&MemberId| self.is_up(**node) && self.groups[&replica_group].includes(**node);
        self.map.replica_nodes(replica_group).iter().filter(is_live).count()
    }

    /// Runs one round, and says whether anything changed.
    fn round(&mut self) -> bool {
        let map = self.map.clone();
        let groups = self.groups.clone();
        let node_reports = self.node_reports();
        let shards = || map.replica_groups().skip(1);
        let live: Vec<_> = shards().map(|shard| self.live_copies(shard)).collect();
        self.map.version += 1;
        update_placement(&mut self.map, &node_reports);
        map.replica_groups()
            .filter(|&each| node_reports.is_movable(each))
            .for_each(|each| self.step(each));

        for (shard, before) in shards().zip(live) {
            assert!(self.live_copies(shard) >= before, "{shard:?} has lost a live copy");
        }
        for (&replica_group, membership) in &self.groups {
            let member_nodes = self.map.member_nodes(replica_group);
            assert!(
                membership.members().all(|member| member_nodes.contains(&member)),
                "{replica_group:?}"
            );
            assert_eq!(member_nodes.iter().collect::<BTreeSet<_>>().len(), member_nodes.len());
        }
        ClusterMap { version: map.version, ..self.map.clone() } != map || self.groups != groups
    }

    /// Adds a node that is up, or else removes one. A live one stays while any that is wanted is not.
    /// But first it supersedes a membership that only the map has, as a group's leader does.
    fn step(&mut self, replica_group: ReplicaGroup) {
        let known = &self.map.memberships[&replica_group];
        let now = self.groups.get_mut(&replica_group).unwrap();
        if known.index >= now.index && known != now {
            now.index = known.index + 1;
            return;
        }
        let target = self.map.target_members(replica_group);
        let mut voters = self.groups[&replica_group].voters.clone();
        let is_whole = target.iter().all(|&node| self.is_up(node));
        let may_go = |&node: &MemberId| !target.contains(&node) && (is_whole || !self.is_up(node));
        if let Some(&new) = target.iter().find(|node| !voters.contains(node) && self.is_up(**node))
        {
            voters.push(new);
            self.copied += usize::from(replica_group != ReplicaGroup::Map);
        } else if let Some(at) = voters.iter().position(may_go) {
            voters.remove(at);
        } else {
            return;
        }
        let index = self.groups[&replica_group].index + 1;
        self.groups.insert(replica_group, Membership { index, voters, ..Membership::default() });
    }

    /// Runs until nothing changes, and returns how many replicas that made.
    fn settle(&mut self) -> usize {
        let before = self.copied;
        assert!((0..2000).any(|_| !self.round()), "it never settles");
        self.copied - before
    }

    fn serving(&self) -> Vec<MemberId> {
        let serves =
            |node: &RosterEntry| node.desired_state == DesiredNodeState::Serving && !node.is_away;
        self.map.roster.iter().filter(|(_, node)| serves(node)).map(|(&id, _)| id).collect()
    }

    /// How far apart the serving nodes are in how often they occur.
    fn spread(&self, nodes: impl Iterator<Item = MemberId> + Clone) -> usize {
        let counts =
            self.serving().into_iter().map(|node| nodes.clone().filter(|&n| n == node).count());
        counts.clone().max().unwrap_or(0) - counts.min().unwrap_or(0)
    }

    fn zones_of(&self, nodes: &[MemberId]) -> usize {
        nodes.iter().map(|node| &self.map.roster[node].info.zone).collect::<BTreeSet<_>>().len()
    }

    /// How searches of the first index would be spread.
    fn cover(&self, down: Option<MemberId>) -> LoadSpread {
        spread(&self.map.routings[&Generation(1)].shards, down)
    }

    fn expect_balance(&self) {
        let serving = self.serving();
        assert!(is_settled(&self.map, &self.node_reports()));
        for replica_group in self.map.replica_groups() {
            let replica_nodes = self.map.replica_nodes(replica_group);
            assert!(!lacks_copies(&self.map, replica_group));
            assert!(replica_nodes.iter().all(|node| serving.contains(node)), "{replica_group:?}");
            if self.zones > 0 {
                assert_eq!(
                    self.zones_of(replica_nodes),
                    replica_nodes.len().min(self.zones_of(&serving))
                );
            }
        }
        if self.zones > 0 {
            return;
        }
        let routings = self.map.routings.values();
        for IndexRouting { shards, .. } in routings.clone().map(|routing| &**routing) {
            assert!(self.spread(shards.iter().flatten().copied()) <= 1);
            if self.nodes.len() <= leader_balance::MAX_LEADING_NODES {
                assert!(self.spread(shards.iter().map(|replica_nodes| replica_nodes[0])) <= 1);
            }
        }
        assert!(self.spread(routings.flat_map(|each| each.shards.iter().flatten().copied())) <= 1);
    }
}

#[derive(Clone, Debug)]
enum Event {
    AddNode,
    AddIndex(u16, u16),
    Assign(prop::sample::Index, DesiredNodeState),
    /// A node is given up for lost, and the last that was comes back.
    Lose(prop::sample::Index),
}

fn event() -> impl Strategy<Value = Event> {
    let desired_state =
        prop_oneof![Just(DesiredNodeState::Serving), Just(DesiredNodeState::Draining)];
    prop_oneof![
        Just(Event::AddNode),
        (1..=12_u16, 2..=3_u16).prop_map(|(shards, replicas)| Event::AddIndex(shards, replicas)),
        (any::<prop::sample::Index>(), desired_state)
            .prop_map(|(node, desired_state)| Event::Assign(node, desired_state)),
        any::<prop::sample::Index>().prop_map(Event::Lose),
    ]
}

/// The group here is a model. That a real one supersedes such a membership is tested with the map.
#[test]
fn a_move_ends_once_the_group_has_superseded_an_abandoned_membership() {
    let mut world = SimulatedCluster::new(3, 0);
    world.add_index(1, 3);
    world.add_node();
    let shard = world.map.replica_groups().last().unwrap();
    let newcomer = world.nodes[3];
    let voters = world.groups[&shard].voters.clone();
    let abandoned = Membership { index: 74, term: 1, voters, learners: vec![newcomer] };
    world.map.memberships.insert(shard, abandoned);
    let stage = MoveStage::Retiring(newcomer);
    world.map.moves.insert(shard, snapdex_protocol::map::ReplicaMove { stage, since: 0 });
    world.settle();
    assert!(world.map.stage(shard).is_none(), "the move has not ended");
}

#[test]
fn a_newcomer_that_is_given_up_stays_while_a_change_may_still_add_it() {
    let mut world = SimulatedCluster::new(3, 0);
    world.add_node();
    let replica_group = ReplicaGroup::Map;
    let newcomer = world.nodes[3];
    let stage = MoveStage::Retiring(newcomer);
    world.map.moves.insert(replica_group, snapdex_protocol::map::ReplicaMove { stage, since: 0 });
    let mut pending = world.node_reports();
    pending.groups.values_mut().for_each(|group| group.settled = (1, false));
    move_stages::advance(&mut world.map, &pending);
    assert!(world.map.member_nodes(replica_group).contains(&newcomer));
    let settled = world.node_reports();
    move_stages::advance(&mut world.map, &settled);
    assert!(!world.map.member_nodes(replica_group).contains(&newcomer));
}

proptest! {
    /// Events come a few rounds apart, and so in the middle of one another's moves.
    #[test]
    fn whatever_happens_it_settles_evenly_and_no_live_copy_is_given_up(
        nodes in 5..=9_usize,
        zones in prop_oneof![Just(0), 2..=4_usize],
        events in prop::collection::vec((event(), 0..6_usize), 1..12),
    ) {
        let mut world = SimulatedCluster::new(nodes, zones);
        world.add_index(8, 2);
        for (event, rounds) in events {
            let can_spare_one = world.serving().len() > 4;
            match event {
                Event::AddNode => world.add_node(),
                Event::AddIndex(shards, replicas) => world.add_index(shards, replicas),
                Event::Assign(node, desired_state) if can_spare_one || desired_state == DesiredNodeState::Serving => {
                    world.entry(node.index(world.nodes.len())).desired_state = desired_state;
                }
                Event::Lose(node) if can_spare_one => {
                    world.down.clear();
                    world.map.roster.values_mut().for_each(|node| node.is_away = false);
                    world.lose(node.index(world.nodes.len()));
                }
                Event::Assign(..) | Event::Lose(_) => {}
            }
            (0..rounds).for_each(|_| _ = world.round());
        }
        world.settle();
        world.expect_balance();
    }

    #[test]
    fn a_new_generation_needs_no_moves(
        nodes in 1..=20_usize,
        zones in 0..=4_usize,
        indexes in prop::collection::vec((1..=30_u16, 0..=3_u16), 1..5),
    ) {
        let mut world = SimulatedCluster::new(nodes, zones);
        for (shards, replicas) in indexes {
            world.add_index(shards, replicas);
            // Zones of unequal size can tie its hands, so that an earlier one must make room.
            prop_assert!(world.settle() == 0 || (zones > 0 && world.map.routings.len() > 1));
        }
        world.expect_balance();
    }

    #[test]
    fn a_node_that_joins_costs_its_share_and_one_that_leaves_little_more(
        nodes in 4..=20_usize,
        shards in 1..=60_u16,
    ) {
        let mut world = SimulatedCluster::new(nodes, 0);
        world.add_index(shards, 2);
        world.add_node();
        prop_assert_eq!(world.settle(), 3 * usize::from(shards) / (nodes + 1));

        let held = world.map.replica_groups().skip(1);
        let held = held.filter(|&shard| world.map.replica_nodes(shard).contains(&world.nodes[0])).count();
        world.entry(0).desired_state = DesiredNodeState::Draining;
        // The nodes that shared its shards cannot take them, and get their part by a second move.
        prop_assert!(world.settle() <= held + held / 2 + 1);
    }
}

#[test]
fn a_lost_node_is_replaced_only_as_far_as_the_others_have_room() {
    let mut world = SimulatedCluster { shard_bytes: 100, ..SimulatedCluster::new(4, 0) };
    world.add_index(16, 2);
    let survivors = world.nodes[..3].to_vec();
    // Each holds 1,200, and may hold four fifths of this.
    world.capacities.extend(survivors.iter().map(|&node| (node, 1700)));
    world.lose(3);
    assert_eq!(world.settle(), 3);
    assert!(survivors.iter().all(|&node| world.held_bytes(node) == 1300));
    assert!(node_without_room(&world.map, &world.node_reports()).is_some());

    world.capacities.clear();
    assert_eq!(world.settle(), 9);
    assert_eq!(node_without_room(&world.map, &world.node_reports()), None);
}

#[test]
fn a_copy_is_given_up_before_its_disk_is_low() {
    let mut world = SimulatedCluster { shard_bytes: 100, ..SimulatedCluster::new(4, 0) };
    world.add_index(4, 2);
    world.lose(3);
    let roomy = world.node_reports();
    update_placement(&mut world.map, &roomy);
    let filling = world.nodes[0];
    assert_eq!(arrivals(&world.map, &roomy, filling), 1);
    world.capacities.insert(filling, 310);
    world.settle();
    assert_eq!(world.held_bytes(filling), 300);
}

#[test]
fn an_index_made_on_one_node_gets_its_copies_and_the_map_its_voters() {
    let mut world = SimulatedCluster::new(1, 0);
    world.add_index(4, 2);
    (0..2).for_each(|_| world.add_node());
    assert_eq!(world.settle(), 8);
    assert_eq!(world.map.map_voters.len(), 3);
    world.expect_balance();
}

#[test]
fn with_no_node_to_spare_only_an_operator_gives_up_a_copy() {
    let mut world = SimulatedCluster::new(3, 0);
    world.add_index(4, 2);
    world.lose(2);
    world.settle();
    assert!(
        world.map.replica_groups().all(|replica_group| world
            .map
            .replica_nodes(replica_group)
            .len()
            == 3)
    );
    world.entry(2).desired_state = DesiredNodeState::Removing;
    world.settle();
    assert_eq!(world.map.roster.len(), 2);
    world.expect_balance();
}

#[test]
fn a_node_that_runs_short_of_room_keeps_what_it_has_and_is_given_no_more() {
    let mut world = SimulatedCluster::new(3, 0);
    world.add_index(12, 2);
    world.add_node();
    let newcomer = world.nodes[3];
    let held = |world: &SimulatedCluster| {
        world
            .map
            .replica_groups()
            .filter(|&each| world.map.replica_nodes(each).contains(&newcomer))
            .count()
    };
    (0..4).for_each(|_| _ = world.round());
    assert!(world.map.moves.values().any(|each| each.stage.moving_node() == newcomer));
    let before = held(&world);
    world.bad_disks.insert(newcomer, DiskState::Low);
    world.settle();
    assert!(before > 0 && held(&world) == before && world.map.moves.is_empty());
    world.bad_disks.clear();
    world.settle();
    world.expect_balance();
}

#[test]
fn a_repair_does_not_wait_for_a_newcomer_that_has_fallen_silent() {
    let mut world = SimulatedCluster::new(5, 0);
    world.add_index(1, 2);
    let shard = world.map.replica_groups().last().expect("there is a shard");
    world.lose(
        world.nodes.iter().position(|node| *node == world.map.replica_nodes(shard)[0]).unwrap(),
    );
    let node_reports = world.node_reports();
    update_placement(&mut world.map, &node_reports);
    world.down.insert(world.map.stage(shard).expect("a repair has begun").moving_node());
    world.settle();
    assert_eq!(world.live_copies(shard), 3);
}

#[test]
fn a_node_that_is_down_is_a_last_resort_and_never_leads() {
    for (nodes, held) in [(4, 0), (3, 6)] {
        let mut world = SimulatedCluster::new(nodes, 0);
        world.down.insert(world.nodes[1]);
        world.add_index(6, 2);
        let shards = &world.map.routings[&Generation(1)].shards;
        assert_eq!(shards.iter().flatten().filter(|&&node| !world.is_up(node)).count(), held);
        assert!(shards.iter().all(|replica_nodes| world.is_up(replica_nodes[0])));
    }
}

#[test]
fn about_a_third_of_the_nodes_cover_an_index_however_the_cluster_came_to_be() {
    for (first, step) in [(40, 1), (3, 1), (3, 37), (10, 10), (20, 20), (39, 1)] {
        let mut world = SimulatedCluster::new(first, 0);
        world.add_index(60, 2);
        let mut copied = 0;
        while world.nodes.len() < 40 {
            (0..step).for_each(|_| world.add_node());
            copied += world.settle();
        }
        let grown = world.cover(None);
        for node in [3, 11, 19, 27, 35] {
            world.lose(node);
            world.add_node();
            world.settle();
        }
        let mended = world.cover(None);
        println!("from {first} by {step}: {copied} copied, cover {grown:?}, then {mended:?}");
        world.expect_balance();
        assert!(grown.asked.max(mended.asked) <= 18.0);
    }
}

#[test]
fn in_a_large_cluster_few_nodes_lead_and_a_node_that_is_down_changes_none() {
    for (first, zones) in [(40, 0), (40, 3), (3, 0), (20, 0)] {
        let mut world = SimulatedCluster::new(first, zones);
        world.add_index(60, 2);
        (first..40).for_each(|_| world.add_node());
        world.settle();
        let leaders = |world: &SimulatedCluster| -> Vec<_> {
            world.map.routings[&Generation(1)]
                .shards
                .iter()
                .map(|replica_nodes| replica_nodes[0])
                .collect()
        };
        let before = leaders(&world);
        let leading: BTreeSet<_> = before.iter().copied().collect();
        println!("from {first} nodes in {zones} zones: {} lead", leading.len());
        assert!((leader_balance::MAX_LEADING_NODES..=20).contains(&leading.len()));
        for node in world.nodes.clone() {
            world.down = [node].into();
            world.settle();
            assert_eq!(leaders(&world), before);
        }
    }
}

/// Only a node with a replica can lead a shard, so the shares cannot always be equal.
#[test]
fn in_a_large_cluster_no_leading_node_has_more_shards_than_it_must() {
    for (first, nodes, zones, shards) in [
        (13, 13, 0, 60),
        (14, 14, 0, 24),
        (3, 14, 0, 60),
        (20, 20, 3, 30),
        (40, 40, 0, 60),
        (40, 40, 3, 60),
        (3, 40, 0, 60),
        (20, 40, 0, 60),
        (40, 40, 0, 240),
    ] {
        let mut world = SimulatedCluster::new(first, zones);
        world.add_index(shards, 2);
        (first..nodes).for_each(|_| world.add_node());
        world.settle();
        let shards = &world.map.routings[&Generation(1)].shards;
        let mut led = BTreeMap::<MemberId, usize>::new();
        shards.iter().for_each(|replica_nodes| *led.entry(replica_nodes[0]).or_default() += 1);
        let busiest = led.values().copied().max().unwrap();
        let case = format!("from {first} to {nodes} nodes in {zones} zones: {:?}", led.values());
        assert_eq!(busiest, least_busiest(shards, &Vec::from_iter(led.keys().copied())), "{case}");
        let share_of_twelve = shards.len().div_ceil(leader_balance::MAX_LEADING_NODES);
        assert!(busiest <= share_of_twelve * if zones == 0 { 1 } else { 2 }, "{case}");
    }
}

/// The fewest shards that the busiest of `leading` can lead. By Hall's theorem, that is decided by the
/// set of them that has the most shards for each node which no other can lead.
fn least_busiest(shards: &[Vec<MemberId>], leading: &[MemberId]) -> usize {
    let bit = |node| leading.iter().position(|it| it == node).map(|at| 1_u32 << at);
    let able: Vec<u32> = shards.iter().map(|nodes| nodes.iter().filter_map(bit).sum()).collect();
    let share = |set: u32| {
        able.iter().filter(|&able| able & !set == 0).count().div_ceil(set.count_ones() as usize)
    };
    (1..1 << leading.len()).map(share).max().unwrap()
}

#[test]
fn the_nodes_of_a_new_index_are_equally_busy_and_share_the_work_of_one_that_is_down() {
    for (nodes, zones) in [(5, 0), (40, 0), (40, 3)] {
        let mut world = SimulatedCluster::new(nodes, zones);
        world.add_index((nodes as u16 * 3).div_ceil(2), 2);
        let LoadSpread { asked, busiest, affinity } = world.cover(None);
        let worst = world.cover(world.serving().pop()).busiest;
        println!(
            "{nodes} nodes, {zones} zones: {asked} asked, {affinity} loyal, {busiest} or {worst}"
        );
        assert!(asked < nodes as f32 / 3.0 + 2.0 && affinity > 0.92);
        assert!(busiest < 1.12 && worst < 1.35);
    }
}

#[test]
fn on_uneven_machines_a_search_keeps_near_one_cover_and_avoids_the_starved() {
    let mut world = SimulatedCluster::new(40, 0);
    world.add_index(60, 2);
    let shards = &world.map.routings[&Generation(1)].shards;
    let starved = [4, 6, 34, 46, 52].map(|shard| shards[shard][0]);
    let [asked, _, busiest] = spread_on_shared_hosts(shards, &[], 3000.0);
    assert!(asked < 15.0 && busiest < 0.55, "{asked} asked, {busiest} busy");
    // A cover has about two of the five, and each is replaced by two neighbours.
    let [asked, asked_starved, busiest] = spread_on_shared_hosts(shards, &starved, 3000.0);
    assert!(asked < 16.3 && busiest < 0.65, "{asked} asked, {busiest} busy");
    assert!(asked_starved < 0.01, "{asked_starved}");
    // Starved nodes help again once their neighbours are saturated.
    let [_, asked_starved, _] = spread_on_shared_hosts(shards, &starved, 6000.0);
    assert!(asked_starved > 0.05, "{asked_starved}");
}

/// An earlier release accepted such a definition.
#[test]
fn a_shard_never_gets_more_copies_than_a_group_can_have_during_a_move() {
    let mut world = SimulatedCluster::new(Membership::MAX_MEMBERS + 1, 0);
    world.add_index(1, 100);
    let (shard, nodes) = world.map.routings.values().flat_map(|it| it.iter()).next().unwrap();
    assert_eq!(nodes.len(), Membership::MAX_MEMBERS - 1);
    assert_eq!(cluster_model::copies(&world.map, ReplicaGroup::Shard(shard)), nodes.len());
}

#[test]
fn a_move_of_the_map_ends_only_once_the_holder_has_saved_its_new_members() {
    let mut world = SimulatedCluster::new(1, 0);
    world.add_node();
    while world.groups[&ReplicaGroup::Map].voters.len() < 2 {
        assert!(world.round());
    }
    let witnessed_move = world.node_reports().witnessed_move;
    for _ in 0..3 {
        let node_reports = NodeReports { witnessed_move, ..world.node_reports() };
        world.map.version += 1;
        update_placement(&mut world.map, &node_reports);
        assert!(world.map.stage(ReplicaGroup::Map).is_some());
    }
    world.round();
    assert_eq!(world.map.stage(ReplicaGroup::Map), None);
}
