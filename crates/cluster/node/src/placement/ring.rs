//! The first places of a generation's shards.
//!
//! They are laid out in order round a ring of nodes, each on a few in a row. With three copies, every
//! third node covers the whole index, so a search need not talk to more. The rows overlap like tiles,
//! which lets searches even out their work, and share that of a lost node among many:
//!
//! ```text
//!   shard 0   a b c
//!   shard 1   a b c
//!   shard 2     b c d
//!   shard 3       c d e
//! ```
//!
//! Where the shards divide evenly among threes of nodes they do not overlap, since a node then has
//! only two others to send its logs to. Neighbours are in different zones as far as they can be.

use snapdex_mvcc::{Generation, ShardId};
use snapdex_protocol::MemberId;
use snapdex_protocol::map::{ClusterMap, Subject};
use snapdex_schema::IndexDefinition;

use super::board::{Board, Condition, KEEPERS, Row};
use super::{Survey, leaders, planner};

/// The nodes for each shard, its preferred leader first. Nodes that are down are used only if there
/// are too few others. The roster must not be empty.
pub fn place_generation(
    map: &ClusterMap,
    survey: &Survey,
    generation: Generation,
    definition: &IndexDefinition,
) -> Vec<Vec<MemberId>> {
    let mut board = Board::new(map, survey);
    board.racks.iter_mut().flat_map(|rack| &mut rack.rows).for_each(|row| row.is_free = false);
    let rack = board.racks.len();
    let wanted = usize::from(definition.replicas) + 1;
    let ring = ring(&board, wanted);
    let copies = wanted.min(ring.len());
    let row = |number: u16| {
        let first = first_seat(number.into(), definition.shards.into(), copies, ring.len());
        let mut holders: Vec<_> = (first..first + copies).map(|at| ring[at % ring.len()]).collect();
        holders.sort_by_key(|&seat| board.seats[seat].condition);
        Row { subject: Subject::Shard(ShardId { generation, number }), holders, is_free: true }
    };
    board.add_rack(wanted, (0..definition.shards).map(row).collect());
    while let Some(step) = planner::next_step(&board).filter(|step| step.to.is_some()) {
        board.take(step);
    }
    leaders::even_out(&mut board);
    board.racks[rack].rows.iter().map(|row| board.nodes(row)).collect()
}

/// The first keepers of a map that has only its roster.
pub fn place_keepers(map: &ClusterMap) -> Vec<MemberId> {
    let versions = map.roster.keys().map(|&node| (node, map.version)).collect();
    let mut board = Board::new(map, &Survey { versions, ..Survey::default() });
    let holders = ring(&board, KEEPERS).into_iter().take(KEEPERS).collect();
    board.racks[0].rows = vec![Row { subject: Subject::Map, holders, is_free: true }];
    while let Some(step) = planner::next_step(&board) {
        board.take(step);
    }
    board.nodes(&board.racks[0].rows[0])
}

/// Where in a ring of so many `seats` a shard's row begins.
fn first_seat(shard: usize, shards: usize, copies: usize, seats: usize) -> usize {
    let is_even = seats.is_multiple_of(copies) && (shards * copies).is_multiple_of(seats);
    if is_even || shards * copies <= seats { shard * copies } else { shard * seats / shards }
}

/// The seats to deal to. The emptiest come first, since they get what is left over.
fn ring(board: &Board, copies: usize) -> Vec<usize> {
    let at_worst = |worst| board.seats.iter().filter(|seat| seat.condition <= worst).count();
    let mut left: Vec<_> = (0..board.seats.len()).collect();
    left.sort_by_key(|&seat| (board.seats[seat].condition, board.loads[seat]));
    left.truncate(at_worst(Condition::Open).max(copies.min(at_worst(Condition::Away))).max(1));

    let mut ring: Vec<usize> = Vec::new();
    let zone = |seat: usize| board.seats[seat].zone;
    while !left.is_empty() {
        let neighbours = || ring.iter().rev().take(copies - 1);
        let crowding = |&at: &usize| neighbours().filter(|&&n| zone(n) == zone(left[at])).count();
        ring.push(left.remove((0..left.len()).min_by_key(crowding).unwrap_or(0)));
    }
    ring
}
