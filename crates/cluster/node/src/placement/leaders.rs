//! Spreading the preferred leaders, which take the writes and send the log to the rest.
//!
//! A shard can be led only by a holder, so the node that leads most may share no shard with the one
//! that leads least. The lead is then passed along a chain, in which each node gives up one shard and
//! takes on another.
//!
//! In a large cluster, only some of the nodes lead. The database sends a packet to every leading node
//! for each group of commits, hundreds of times per second, and each of those nodes starts its own
//! round of messages and fsyncs. So the cost grows with the number of leading nodes, and hardly with
//! the number of shards that each one leads.

use std::collections::VecDeque;

use super::board::{Board, Row};

/// More nodes than this lead shards only if no fewer hold a copy of every shard between them.
pub const MAX_LEADING_NODES: usize = 12;

/// Reorders the holders of the free rows, until each rack's leaders are spread as evenly as they can
/// be over the nodes that may lead, and within that, the leaders of all racks together.
pub fn even_out(board: &mut Board) {
    let may_lead = choose_leading_seats(board);
    for rack in 1..board.racks.len() {
        for at in 0..board.racks[rack].rows.len() {
            let holders = &board.racks[rack].rows[at].holders;
            if holders.first().is_some_and(|&leader| !may_lead[leader])
                && let Some(heir) =
                    holders.iter().position(|&seat| may_lead[seat] && board.is_open(seat))
            {
                board.racks[rack].rows[at].holders[..=heir].rotate_right(1);
            }
        }
        even_out_rack(board, rack, &may_lead);
    }
}

/// Says of each seat whether it may lead. It finds a minimal set cover, by leaving out one seat after
/// another as long as every shard still has a holder that can lead it.
///
/// The seats that lead nothing at present are left out first, so a choice that has been made stays.
fn choose_leading_seats(board: &Board) -> Vec<bool> {
    let mut held: Vec<Vec<&Row>> = vec![Vec::new(); board.seats.len()];
    for row in board.racks.iter().skip(1).flat_map(|rack| &rack.rows) {
        row.holders.iter().for_each(|&seat| held[seat].push(row));
    }
    let mut seats: Vec<_> = (0..board.seats.len()).collect();
    seats.sort_by_key(|&seat| held[seat].iter().any(|row| row.holders[0] == seat));

    let mut may_lead = vec![true; seats.len()];
    let mut leading = seats.len();
    for seat in seats {
        let has_other_leader = |row: &&Row| {
            let leader = row.holders[0];
            let can_take_over = |&other: &usize| {
                // A leader that is down keeps its place, since it will probably be back soon.
                let is_able = other == leader || row.is_free && board.is_open(other);
                other != seat && may_lead[other] && is_able
            };
            row.holders.iter().any(can_take_over)
        };
        if leading > MAX_LEADING_NODES && held[seat].iter().all(has_other_leader) {
            may_lead[seat] = false;
            leading -= 1;
        }
    }
    may_lead
}

fn even_out_rack(board: &mut Board, rack: usize, may_lead: &[bool]) {
    while let Some(chain) = find_chain(board, rack, may_lead) {
        for (row, seat) in chain {
            board.racks[rack].rows[row].holders.sort_by_key(|&holder| holder != seat);
        }
    }
}

/// Rows, each with its new leader, that would between them make things more even.
fn find_chain(board: &Board, rack: usize, may_lead: &[bool]) -> Option<Vec<(usize, usize)>> {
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
        chain_from(board, rack, &led, may_lead, from, gains)
    })
}

/// The shortest chain from a seat to any that `gains`, given the rows that each seat leads.
fn chain_from(
    board: &Board,
    rack: usize,
    led: &[Vec<usize>],
    may_lead: &[bool],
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
                if may_lead[next]
                    && board.is_open(next)
                    && !std::mem::replace(&mut is_reached[next], true)
                {
                    frontier.push_back((next, [&chain[..], &[(row, next)]].concat()));
                }
            }
        }
    }
    None
}
