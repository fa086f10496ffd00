//! Placement against a model of the nodes, whose groups take one step towards their aim each round.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use proptest::prelude::*;
use snapdex_mvcc::{Generation, Position};
use snapdex_protocol::map::{Enrolment, Layout, Site};
use snapdex_protocol::status::DiskState;
use snapdex_protocol::{Member, Membership};
use snapdex_schema::{IndexDefinition, KeyType, Mapping};

use super::survey::Group;
use super::*;
use crate::search::{Spread, spread};

#[derive(Default)]
struct World {
    map: ClusterMap,
    nodes: Vec<MemberId>,
    down: BTreeSet<MemberId>,
    ailing: HashMap<MemberId, DiskState>,
    groups: BTreeMap<Subject, Membership>,
    zones: usize,
    /// Replicas of shards that have been made since their generation was.
    copied: usize,
}

impl World {
    fn new(nodes: usize, zones: usize) -> World {
        let mut world = World { zones, ..World::default() };
        (0..nodes).for_each(|_| world.add_node());
        world.map.keepers = place_keepers(&world.map);
        world.found(Subject::Map);
        world
    }

    fn add_node(&mut self) {
        let number = self.nodes.len();
        let member = Member { name: format!("node-{number:02}"), address: String::new() };
        let zone = number.checked_rem(self.zones).map(|zone| zone.to_string());
        self.nodes.push(member.id());
        self.map.roster.insert(member.id(), Enrolment::new(Site { member, zone }));
    }

    fn add_index(&mut self, shards: u16, replicas: u16) {
        let name = "t".into();
        let key_column = "id".into();
        let routing_column = "id".into();
        let key_type = KeyType::Int;
        let fields = vec![];
        let sort = vec![];
        let mapping = Mapping { key_column, key_type, fields, source: true, sort };
        let replicas = replicas as _;
        let definition = IndexDefinition {
            name,
            shards,
            replicas,
            routing_column,
            caches_counts: true,
            mapping,
        };
        let generation = Generation(self.map.layouts.len() as u64 + 1);
        let shards = place_generation(&self.map, &self.survey(), generation, &definition);
        let layout =
            Layout { generation, definition, start: Position(0), shards, witnesses: vec![] };
        self.map.layouts.insert(generation, layout.clone().into());
        layout.iter().for_each(|(shard, _)| self.found(Subject::Shard(shard)));
    }

    fn found(&mut self, subject: Subject) {
        let founding = Membership::founding(self.map.holders(subject));
        self.map.memberships.insert(subject, founding.clone());
        self.groups.insert(subject, founding);
    }

    fn enrolment(&mut self, node: usize) -> &mut Enrolment {
        self.map.roster.get_mut(&self.nodes[node]).expect("it is in the roster")
    }

    fn lose(&mut self, node: usize) {
        self.down.insert(self.nodes[node]);
        self.enrolment(node).is_away = true;
    }

    fn is_up(&self, node: MemberId) -> bool {
        !self.down.contains(&node)
    }

    fn survey(&self) -> Survey {
        let up = self.map.roster.keys().filter(|&&node| self.is_up(node));
        let group = |membership: &Membership| {
            let live = || membership.voters.iter().copied().filter(|&node| self.is_up(node));
            let leader = live().next().filter(|_| membership.has_majority(|node| self.is_up(node)));
            Group {
                membership: membership.clone(),
                leader,
                settled: (1, leader.is_some()),
                fit: live().map(|node| (node, Position(0))).collect(),
                bar: Some(Position(0)),
            }
        };
        Survey {
            versions: up.map(|&node| (node, self.map.version)).collect(),
            ailing: self.ailing.clone(),
            lapsed: self.down.iter().copied().collect(),
            groups: self.groups.iter().map(|(&subject, each)| (subject, group(each))).collect(),
        }
    }

    /// The holders that a search could be answered by.
    fn live_copies(&self, subject: Subject) -> usize {
        let is_live =
            |node: &&MemberId| self.is_up(**node) && self.groups[&subject].includes(**node);
        self.map.holders(subject).iter().filter(is_live).count()
    }

    /// Runs one round, and says whether anything changed.
    fn round(&mut self) -> bool {
        let map = self.map.clone();
        let groups = self.groups.clone();
        let survey = self.survey();
        let shards = || map.subjects().skip(1);
        let live: Vec<_> = shards().map(|shard| self.live_copies(shard)).collect();
        self.map.version += 1;
        steer(&mut self.map, &survey);
        map.subjects().filter(|&each| survey.is_movable(each)).for_each(|each| self.step(each));

        for (shard, before) in shards().zip(live) {
            assert!(self.live_copies(shard) >= before, "{shard:?} has lost a live copy");
        }
        for (&subject, membership) in &self.groups {
            let hosts = self.map.hosts(subject);
            assert!(membership.members().all(|member| hosts.contains(&member)), "{subject:?}");
            assert_eq!(hosts.iter().collect::<BTreeSet<_>>().len(), hosts.len());
        }
        ClusterMap { version: map.version, ..self.map.clone() } != map || self.groups != groups
    }

    /// Adds a node that is up, or else removes one. A live one stays while any that is wanted is not.
    fn step(&mut self, subject: Subject) {
        let aim = self.map.aim(subject);
        let mut voters = self.groups[&subject].voters.clone();
        let is_whole = aim.iter().all(|&node| self.is_up(node));
        let may_go = |&node: &MemberId| !aim.contains(&node) && (is_whole || !self.is_up(node));
        if let Some(&new) = aim.iter().find(|node| !voters.contains(node) && self.is_up(**node)) {
            voters.push(new);
            self.copied += usize::from(subject != Subject::Map);
        } else if let Some(at) = voters.iter().position(may_go) {
            voters.remove(at);
        } else {
            return;
        }
        let index = self.groups[&subject].index + 1;
        self.groups.insert(subject, Membership { index, voters, ..Membership::default() });
    }

    /// Runs until nothing changes, and returns how many replicas that made.
    fn settle(&mut self) -> usize {
        let before = self.copied;
        assert!((0..2000).any(|_| !self.round()), "it never settles");
        self.copied - before
    }

    fn serving(&self) -> Vec<MemberId> {
        let serves = |node: &Enrolment| node.duty == Duty::Serving && !node.is_away;
        self.map.roster.iter().filter(|(_, node)| serves(node)).map(|(&id, _)| id).collect()
    }

    /// How far apart the serving nodes are in how often they occur.
    fn spread(&self, nodes: impl Iterator<Item = MemberId> + Clone) -> usize {
        let counts =
            self.serving().into_iter().map(|node| nodes.clone().filter(|&n| n == node).count());
        counts.clone().max().unwrap_or(0) - counts.min().unwrap_or(0)
    }

    fn zones_of(&self, nodes: &[MemberId]) -> usize {
        nodes.iter().map(|node| &self.map.roster[node].site.zone).collect::<BTreeSet<_>>().len()
    }

    /// How searches of the first index would be spread.
    fn cover(&self, down: Option<MemberId>) -> Spread {
        spread(&self.map.layouts[&Generation(1)].shards, down)
    }

    fn expect_balance(&self) {
        let serving = self.serving();
        assert!(is_settled(&self.map, &self.survey()));
        for subject in self.map.subjects() {
            let holders = self.map.holders(subject);
            assert!(!lacks_copies(&self.map, subject));
            assert!(holders.iter().all(|node| serving.contains(node)), "{subject:?}");
            if self.zones > 0 {
                assert_eq!(self.zones_of(holders), holders.len().min(self.zones_of(&serving)));
            }
        }
        if self.zones > 0 {
            return;
        }
        let layouts = self.map.layouts.values();
        for Layout { shards, .. } in layouts.clone().map(|layout| &**layout) {
            assert!(self.spread(shards.iter().flatten().copied()) <= 1);
            if self.nodes.len() <= leaders::MAX_LEADING_NODES {
                assert!(self.spread(shards.iter().map(|holders| holders[0])) <= 1);
            }
        }
        assert!(self.spread(layouts.flat_map(|each| each.shards.iter().flatten().copied())) <= 1);
    }
}

#[derive(Clone, Debug)]
enum Event {
    AddNode,
    AddIndex(u16, u16),
    Assign(prop::sample::Index, Duty),
    /// A node is given up for lost, and the last that was comes back.
    Lose(prop::sample::Index),
}

fn event() -> impl Strategy<Value = Event> {
    let duty = prop_oneof![Just(Duty::Serving), Just(Duty::Draining)];
    prop_oneof![
        Just(Event::AddNode),
        (1..=12_u16, 2..=3_u16).prop_map(|(shards, replicas)| Event::AddIndex(shards, replicas)),
        (any::<prop::sample::Index>(), duty).prop_map(|(node, duty)| Event::Assign(node, duty)),
        any::<prop::sample::Index>().prop_map(Event::Lose),
    ]
}

#[test]
fn a_newcomer_that_is_given_up_stays_while_a_change_may_still_add_it() {
    let mut world = World::new(3, 0);
    world.add_node();
    let subject = Subject::Map;
    let newcomer = world.nodes[3];
    let stage = Stage::Retiring(newcomer);
    world.map.moves.insert(subject, snapdex_protocol::map::Move { stage, since: 0 });
    let mut pending = world.survey();
    pending.groups.values_mut().for_each(|group| group.settled = (1, false));
    stages::advance(&mut world.map, &pending);
    assert!(world.map.hosts(subject).contains(&newcomer));
    let settled = world.survey();
    stages::advance(&mut world.map, &settled);
    assert!(!world.map.hosts(subject).contains(&newcomer));
}

proptest! {
    /// Events come a few rounds apart, and so in the middle of one another's moves.
    #[test]
    fn whatever_happens_it_settles_evenly_and_no_live_copy_is_given_up(
        nodes in 5..=9_usize,
        zones in prop_oneof![Just(0), 2..=4_usize],
        events in prop::collection::vec((event(), 0..6_usize), 1..12),
    ) {
        let mut world = World::new(nodes, zones);
        world.add_index(8, 2);
        for (event, rounds) in events {
            let can_spare_one = world.serving().len() > 4;
            match event {
                Event::AddNode => world.add_node(),
                Event::AddIndex(shards, replicas) => world.add_index(shards, replicas),
                Event::Assign(node, duty) if can_spare_one || duty == Duty::Serving => {
                    world.enrolment(node.index(world.nodes.len())).duty = duty;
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
        let mut world = World::new(nodes, zones);
        for (shards, replicas) in indexes {
            world.add_index(shards, replicas);
            // Zones of unequal size can tie its hands, so that an earlier one must make room.
            prop_assert!(world.settle() == 0 || (zones > 0 && world.map.layouts.len() > 1));
        }
        world.expect_balance();
    }

    #[test]
    fn a_node_that_joins_costs_its_share_and_one_that_leaves_little_more(
        nodes in 4..=20_usize,
        shards in 1..=60_u16,
    ) {
        let mut world = World::new(nodes, 0);
        world.add_index(shards, 2);
        world.add_node();
        prop_assert_eq!(world.settle(), 3 * usize::from(shards) / (nodes + 1));

        let held = world.map.subjects().skip(1);
        let held = held.filter(|&shard| world.map.holders(shard).contains(&world.nodes[0])).count();
        world.enrolment(0).duty = Duty::Draining;
        // The nodes that shared its shards cannot take them, and get their part by a second move.
        prop_assert!(world.settle() <= held + held / 2 + 1);
    }
}

#[test]
fn an_index_made_on_one_node_gets_its_copies_and_the_map_its_keepers() {
    let mut world = World::new(1, 0);
    world.add_index(4, 2);
    (0..2).for_each(|_| world.add_node());
    assert_eq!(world.settle(), 8);
    assert_eq!(world.map.keepers.len(), 3);
    world.expect_balance();
}

#[test]
fn with_no_node_to_spare_only_an_operator_gives_up_a_copy() {
    let mut world = World::new(3, 0);
    world.add_index(4, 2);
    world.lose(2);
    world.settle();
    assert!(world.map.subjects().all(|subject| world.map.holders(subject).len() == 3));
    world.enrolment(2).duty = Duty::Removing;
    world.settle();
    assert_eq!(world.map.roster.len(), 2);
    world.expect_balance();
}

#[test]
fn a_node_that_runs_short_of_room_keeps_what_it_has_and_is_given_no_more() {
    let mut world = World::new(3, 0);
    world.add_index(12, 2);
    world.add_node();
    let newcomer = world.nodes[3];
    let held = |world: &World| {
        world.map.subjects().filter(|&each| world.map.holders(each).contains(&newcomer)).count()
    };
    (0..4).for_each(|_| _ = world.round());
    assert!(world.map.moves.values().any(|each| each.stage.guest() == newcomer));
    let before = held(&world);
    world.ailing.insert(newcomer, DiskState::Low);
    world.settle();
    assert!(before > 0 && held(&world) == before && world.map.moves.is_empty());
    world.ailing.clear();
    world.settle();
    world.expect_balance();
}

#[test]
fn a_repair_does_not_wait_for_a_newcomer_that_has_fallen_silent() {
    let mut world = World::new(5, 0);
    world.add_index(1, 2);
    let shard = world.map.subjects().last().expect("there is a shard");
    world.lose(world.nodes.iter().position(|node| *node == world.map.holders(shard)[0]).unwrap());
    let survey = world.survey();
    steer(&mut world.map, &survey);
    world.down.insert(world.map.stage(shard).expect("a repair has begun").guest());
    world.settle();
    assert_eq!(world.live_copies(shard), 3);
}

#[test]
fn a_node_that_is_down_is_a_last_resort_and_never_leads() {
    for (nodes, held) in [(4, 0), (3, 6)] {
        let mut world = World::new(nodes, 0);
        world.down.insert(world.nodes[1]);
        world.add_index(6, 2);
        let shards = &world.map.layouts[&Generation(1)].shards;
        assert_eq!(shards.iter().flatten().filter(|&&node| !world.is_up(node)).count(), held);
        assert!(shards.iter().all(|holders| world.is_up(holders[0])));
    }
}

#[test]
fn about_a_third_of_the_nodes_cover_an_index_however_the_cluster_came_to_be() {
    for (first, step) in [(40, 1), (3, 1), (3, 37), (10, 10), (20, 20), (39, 1)] {
        let mut world = World::new(first, 0);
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
        let mut world = World::new(first, zones);
        world.add_index(60, 2);
        (first..40).for_each(|_| world.add_node());
        world.settle();
        let leaders = |world: &World| -> Vec<_> {
            world.map.layouts[&Generation(1)].shards.iter().map(|holders| holders[0]).collect()
        };
        let before = leaders(&world);
        let leading: BTreeSet<_> = before.iter().copied().collect();
        println!("from {first} nodes in {zones} zones: {} lead", leading.len());
        assert!((leaders::MAX_LEADING_NODES..=20).contains(&leading.len()));
        for node in world.nodes.clone() {
            world.down = [node].into();
            world.settle();
            assert_eq!(leaders(&world), before);
        }
    }
}

#[test]
fn the_nodes_of_a_new_index_are_equally_busy_and_share_the_work_of_one_that_is_down() {
    for (nodes, zones) in [(5, 0), (40, 0), (40, 3)] {
        let mut world = World::new(nodes, zones);
        world.add_index((nodes as u16 * 3).div_ceil(2), 2);
        let Spread { asked, busiest, loyalty } = world.cover(None);
        let worst = world.cover(world.serving().pop()).busiest;
        println!(
            "{nodes} nodes, {zones} zones: {asked} asked, {loyalty} loyal, {busiest} or {worst}"
        );
        assert!(asked < nodes as f32 / 3.0 + 2.0 && loyalty > 0.92);
        assert!(busiest < 1.12 && worst < 1.35);
    }
}
