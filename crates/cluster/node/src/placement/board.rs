//! The map as the planner sees it: nodes by number, loads counted, and moves under way taken as made.

use std::collections::HashMap;

use snapdex_protocol::MemberId;
use snapdex_protocol::map::{ClusterMap, Duty, Enrolment, Stage, Subject};

use super::Survey;

/// The map is kept on this many nodes, if there are so many.
pub const KEEPERS: usize = 5;

pub struct Board {
    /// The roster, by name.
    pub seats: Vec<Seat>,
    /// The map's own group, and then each generation.
    pub racks: Vec<Rack>,
    /// How many shards each seat holds, of all generations.
    pub loads: Vec<i32>,
}

/// A node.
pub struct Seat {
    pub node: MemberId,
    /// Nodes with no zone are each in one of their own.
    pub zone: usize,
    pub condition: Condition,
}

/// What a node is good for, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// It may be given more.
    Open,
    /// It is down, and may be back soon, or it is short of room. It keeps what it has.
    Closed,
    Away,
    Draining,
    Removing,
}

/// The shards of one generation.
pub struct Rack {
    pub copies: usize,
    pub rows: Vec<Row>,
    /// How many of them each seat holds.
    pub loads: Vec<i32>,
}

/// One subject.
pub struct Row {
    pub subject: Subject,
    pub holders: Vec<usize>,
    /// Whether a move could begin.
    pub is_free: bool,
}

/// A change of one holder.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub rack: usize,
    pub row: usize,
    pub from: Option<usize>,
    pub to: Option<usize>,
}

impl Board {
    pub fn new(map: &ClusterMap, survey: &Survey) -> Board {
        let seats = seats(map, survey);
        let numbers: HashMap<_, _> = seats.iter().map(|seat| seat.node).zip(0..).collect();
        let row = |subject| {
            let mut holders = map.holders(subject).to_vec();
            if let Some(Stage::Copying { to, from }) = map.stage(subject) {
                holders.retain(|&holder| Some(holder) != from);
                holders.push(to);
            }
            let holders = holders.iter().filter_map(|node| numbers.get(node).copied()).collect();
            let is_free = map.stage(subject).is_none() && survey.is_movable(subject);
            Row { subject, holders, is_free }
        };
        let mut board = Board { loads: vec![0; seats.len()], seats, racks: Vec::new() };
        board.add_rack(KEEPERS, vec![row(Subject::Map)]);
        for layout in map.layouts.values() {
            let rows = layout.iter().map(|(shard, _)| row(Subject::Shard(shard))).collect();
            board.add_rack(usize::from(layout.definition.replicas) + 1, rows);
        }
        board
    }

    pub fn add_rack(&mut self, copies: usize, rows: Vec<Row>) {
        let rack = self.racks.len();
        let held = rows.iter().flat_map(|row| row.holders.clone());
        let held: Vec<_> = held.collect();
        self.racks.push(Rack { copies, rows, loads: vec![0; self.seats.len()] });
        held.into_iter().for_each(|seat| self.count(rack, seat, 1));
    }

    pub fn take(&mut self, Step { rack, row, from, to }: Step) {
        let holders = &mut self.racks[rack].rows[row].holders;
        holders.retain(|&holder| Some(holder) != from);
        holders.extend(to);
        from.inspect(|&seat| self.count(rack, seat, -1));
        to.inspect(|&seat| self.count(rack, seat, 1));
    }

    /// Puts the holders of the free rows in the map, as they stand here.
    pub fn write_holders(&self, map: &mut ClusterMap) {
        for row in self.racks.iter().flat_map(|rack| &rack.rows).filter(|row| row.is_free) {
            let nodes = self.nodes(row);
            if nodes != map.holders(row.subject)
                && let Some(holders) = map.holders_mut(row.subject)
            {
                *holders = nodes;
            }
        }
    }

    pub fn nodes(&self, row: &Row) -> Vec<MemberId> {
        row.holders.iter().map(|&seat| self.seats[seat].node).collect()
    }

    pub fn is_open(&self, seat: usize) -> bool {
        self.seats[seat].condition == Condition::Open
    }

    /// A replica of the map weighs nothing.
    fn count(&mut self, rack: usize, seat: usize, change: i32) {
        if rack > 0 {
            self.racks[rack].loads[seat] += change;
            self.loads[seat] += change;
        }
    }
}

/// How many copies a subject should have, given nodes enough.
pub fn copies(map: &ClusterMap, subject: Subject) -> usize {
    let Subject::Shard(shard) = subject else { return KEEPERS };
    map.layouts
        .get(&shard.generation)
        .map_or(0, |layout| usize::from(layout.definition.replicas) + 1)
}

fn seats(map: &ClusterMap, survey: &Survey) -> Vec<Seat> {
    let mut roster: Vec<_> = map.roster.iter().collect();
    roster.sort_by_key(|(_, node)| &node.site.member.name);
    let mut zones = HashMap::new();
    let seat = |(at, (&node, enrolment)): (usize, (_, &Enrolment))| {
        let zone = enrolment.site.zone.clone().map_or(at, |zone| *zones.entry(zone).or_insert(at));
        let condition = match enrolment.duty {
            Duty::Removing => Condition::Removing,
            Duty::Draining => Condition::Draining,
            Duty::Serving if survey.is_up(node) && !survey.is_ailing(node) => Condition::Open,
            Duty::Serving if enrolment.is_away => Condition::Away,
            Duty::Serving => Condition::Closed,
        };
        Seat { node, zone, condition }
    };
    roster.into_iter().enumerate().map(seat).collect()
}
