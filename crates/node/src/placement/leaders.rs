//! Spreading the preferred leaders, which take the writes and send the log to the rest.
//!
//! A shard can be led only by a holder, so the node that leads most may share no shard with the one
//! that leads least. The lead is then passed along a chain, in which each node gives up one shard and
//! takes on another.

use std::collections::VecDeque;

use super::board::Board;

/// Reorders the holders of a rack's free rows, until its leaders are as even as they can be, and
/// within that, the leaders of all racks together.
pub fn even_out(board: &mut Board, rack: usize) {
    while let Some(chain) = find_chain(board, rack) {
        for (row, seat) in chain {
            board.racks[rack].rows[row].holders.sort_by_key(|&holder| holder != seat);
        }
    }
}

/// Rows, each with its new leader, that would between them make things more even.
fn find_chain(board: &Board, rack: usize) -> Option<Vec<(usize, usize)>> {
    if rack == 0 {
        return None;
    }
    let (mut here, mut overall) = (vec![0; board.seats.len()], vec![0; board.seats.len()]);
    let mut led = vec![Vec::new(); board.seats.len()];
    for (number, each) in board.racks.iter().enumerate().skip(1) {
        for (at, row) in each.rows.iter().enumerate() {
            let Some(&leader) = row.holders.first() else { continue };
            overall[leader] += 1;
            here[leader] += i32::from(number == rack);
            led[leader].extend((number == rack && row.is_free).then_some(at));
        }
    }
    let mut seats: Vec<_> = (0..board.seats.len()).filter(|&seat| board.is_open(seat)).collect();
    seats.sort_by_key(|&seat| (-here[seat], -overall[seat]));
    seats.into_iter().find_map(|from| {
        let gains = |to: usize| (here[to] + 1, overall[to] + 1) < (here[from], overall[from]);
        chain_from(board, rack, &led, from, gains)
    })
}

/// The shortest chain from a seat to any that `gains`, given the rows that each seat leads.
fn chain_from(
    board: &Board,
    rack: usize,
    led: &[Vec<usize>],
    from: usize,
    gains: impl Fn(usize) -> bool,
) -> Option<Vec<(usize, usize)>> {
    let mut is_reached = vec![false; board.seats.len()];
    let mut frontier = VecDeque::from([(from, Vec::new())]);
    is_reached[from] = true;
    while let Some((seat, chain)) = frontier.pop_front() {
        if gains(seat) {
            return Some(chain);
        }
        for &row in &led[seat] {
            for &next in &board.racks[rack].rows[row].holders {
                if board.is_open(next) && !std::mem::replace(&mut is_reached[next], true) {
                    frontier.push_back((next, [&chain[..], &[(row, next)]].concat()));
                }
            }
        }
    }
    None
}
