//! Which nodes should hold which replicas. Everything here is a pure function of the map and of what
//! the nodes have just reported, so the map's leader needs no memory of its own to carry on another's
//! work.
//!
//! A new generation is dealt round a ring (`ring.rs`). From then on `planner.rs` says which move is
//! worth making next, `stages.rs` takes each move through its stages, and `leaders.rs` evens out the
//! preferred leaders when nothing is left to move.

mod board;
mod leaders;
mod planner;
mod ring;
mod stages;
mod survey;
#[cfg(test)]
mod tests;

use std::collections::HashSet;

use snapdex_protocol::MemberId;
use snapdex_protocol::map::{ClusterMap, Duty, Stage, Subject};

use self::board::Board;
pub use self::ring::{place_generation, place_keepers};
pub use self::survey::Survey;

/// A node receives this many replicas at once. More would only share the same disk and network, and
/// make each wait longer for its copy.
const ARRIVALS_PER_NODE: usize = 2;
/// The most moves that are begun in one version of the map.
const MOVES_A_ROUND: usize = 32;

/// Changes `map`, which is to be the next version, in every way that `survey` shows to be due.
pub fn steer(map: &mut ClusterMap, survey: &Survey) {
    stages::advance(map, survey);
    begin_moves(map, survey);
    if map.moves.is_empty() {
        let mut board = Board::new(map, survey);
        leaders::even_out(&mut board);
        board.write_holders(map);
    }
    strike_off(map);
}

/// Whether no move is under way or due.
pub fn is_settled(map: &ClusterMap, survey: &Survey) -> bool {
    map.moves.is_empty() && planner::next_step(&Board::new(map, survey)).is_none()
}

/// Whether a subject has fewer copies than it should, and than there are nodes to take them.
pub fn lacks_copies(map: &ClusterMap, subject: Subject) -> bool {
    let serving = map.roster.values().filter(|node| node.duty == Duty::Serving && !node.is_away);
    map.holders(subject).len() < board::copies(map, subject).min(serving.count())
}

/// Begins the best moves, until the next is to a node that is busy. To pass over that one would be
/// to make a move that may have to be undone.
fn begin_moves(map: &mut ClusterMap, survey: &Survey) {
    let mut board = Board::new(map, survey);
    for _ in 0..MOVES_A_ROUND {
        let Some(step) = planner::next_step(&board) else { return };
        let [from, to] = [step.from, step.to].map(|seat| seat.map(|seat| board.seats[seat].node));
        if to.is_some_and(|to| arrivals(map, survey, to) >= ARRIVALS_PER_NODE) {
            return;
        }
        stages::begin(map, board.racks[step.rack].rows[step.row].subject, from, to);
        board.take(step);
        board.racks[step.rack].rows[step.row].is_free = false;
    }
}

/// The replicas that `node` is receiving, leaving out those whose groups can send it nothing.
fn arrivals(map: &ClusterMap, survey: &Survey, node: MemberId) -> usize {
    let arriving = map.moves.iter().filter(|&(&subject, each)| {
        matches!(each.stage, Stage::Copying { to, .. } if to == node) && survey.is_movable(subject)
    });
    arriving.count()
}

/// Takes removed nodes off the roster, once nothing names them.
fn strike_off(map: &mut ClusterMap) {
    let removing = map.roster.iter().filter(|(_, node)| node.duty == Duty::Removing);
    let empty: HashSet<_> =
        removing.map(|(&node, _)| node).filter(|&node| map.replicas_on(node) == 0).collect();
    map.roster.retain(|node, _| !empty.contains(node));
    map.moved.extend(empty);
}
