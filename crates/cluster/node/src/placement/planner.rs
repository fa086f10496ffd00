//! The one move that is most worth making next.
//!
//! What a subject *needs* comes first: a copy in place of one that is gone, a copy that it has never
//! had, and then a home for one that is being drained. After that a move must improve things, in this
//! order: fewer copies that share a zone, a generation spread more evenly, and all generations
//! together spread more evenly. No move undoes an earlier aim for a later, so the moves come to an end,
//! and as each goes from the fullest node to the emptiest there are hardly more than there must be.
//!
//! That usually leaves a choice. A search asks one copy of each shard, and is cheapest when few nodes
//! have them all between them, which is so when nodes that share one shard share many. So the choice
//! falls on the move that brings a replica to the node with most in common with its other holders.

use std::cmp::Reverse;

use snapdex_protocol::map::Subject;

use super::board::{Board, Condition, Rack, Row, Step};

/// The map does without a keeper that is away, as long as this many are left.
const FEWEST_KEEPERS: usize = 3;

pub fn next_step(board: &Board) -> Option<Step> {
    let racks = || (0..board.racks.len()).map(|rack| Planner { board, rack });
    let urgencies = [Need::Replacement, Need::Copy, Need::Home];
    let needed = |need| racks().find_map(|planner| planner.meet(need));
    urgencies.into_iter().find_map(needed).or_else(|| racks().find_map(|each| each.improve()))
}

#[derive(Clone, Copy)]
enum Need {
    Replacement,
    Copy,
    Home,
}

/// Plans for one rack.
struct Planner<'a> {
    board: &'a Board,
    rack: usize,
}

impl Planner<'_> {
    fn meet(&self, need: Need) -> Option<Step> {
        let needy = self.free_rows().filter_map(|(at, row)| {
            let holder = |wanted: &[Condition]| {
                let mut holders = row.holders.iter().copied();
                holders.find(|&seat| wanted.contains(&self.board.seats[seat].condition))
            };
            let from = match need {
                Need::Replacement => Some(holder(&[Condition::Removing, Condition::Away])?),
                Need::Copy => (row.holders.len() < self.rack().copies).then_some(None)?,
                Need::Home => Some(holder(&[Condition::Draining])?),
            };
            Some((at, row, from))
        });
        let needy: Vec<_> = needy.collect();
        let steps = needy.iter().flat_map(|&(at, row, from)| self.steps(at, row, from));
        let cost = |step: &Step| {
            let (_, to) = ends(step);
            (self.crowding(step), self.rack().loads[to], self.board.loads[to])
        };
        self.best(steps, |step| Some(cost(step))).or_else(|| {
            let (row, _, from) = *needy.iter().find(|(_, row, from)| self.can_spare(row, *from))?;
            Some(Step { rack: self.rack, row, from, to: None })
        })
    }

    /// Whether a subject may do without a holder for which no other node can be found. A shard never
    /// gives up a live copy.
    fn can_spare(&self, row: &Row, holder: Option<usize>) -> bool {
        let left = row.holders.len().saturating_sub(1);
        let is_map = row.subject == Subject::Map;
        match holder.map(|seat| self.board.seats[seat].condition) {
            Some(Condition::Removing) => left > 0,
            Some(Condition::Draining) => is_map && left > 0,
            Some(Condition::Away) => is_map && left >= FEWEST_KEEPERS,
            Some(Condition::Open | Condition::Closed) | None => false,
        }
    }

    fn improve(&self) -> Option<Step> {
        let is_sound = |row: &Row| row.holders.iter().all(|&seat| self.board.is_open(seat));
        let steps = self.free_rows().filter(|(_, row)| is_sound(row)).flat_map(|(at, row)| {
            row.holders.iter().flat_map(move |&from| self.steps(at, row, Some(from)))
        });
        self.best(steps, |step| {
            let (from, to) = ends(step);
            // A gap of one is only turned round by a move, so it counts as none.
            let change = |loads: &[i32]| loads[to] + 1 - from.map_or(0, |from| loads[from]);
            let cost = (self.crowding(step), change(&self.rack().loads), change(&self.board.loads));
            (cost < (0, 0, 0)).then_some(cost)
        })
    }

    /// Of the steps that have the lowest cost, the one that keeps the best company.
    fn best<C: Ord>(
        &self,
        steps: impl Iterator<Item = Step>,
        cost: impl Fn(&Step) -> Option<C>,
    ) -> Option<Step> {
        let costed: Vec<_> = steps.filter_map(|step| Some((cost(&step)?, step))).collect();
        let lowest = costed.iter().map(|(cost, _)| cost).min()?;
        let cheapest = costed.iter().filter(|(cost, _)| cost == lowest).map(|&(_, step)| step);
        let shared = self.shared();
        cheapest.min_by_key(|step| Reverse(self.change(step, |a, b| shared[a][b])))
    }

    /// Every step that gives the row a new holder, in place of `from`.
    fn steps(&self, at: usize, row: &Row, from: Option<usize>) -> impl Iterator<Item = Step> {
        let seats = 0..self.board.seats.len();
        let free = seats.filter(|seat| self.board.is_open(*seat) && !row.holders.contains(seat));
        free.map(move |to| Step { rack: self.rack, row: at, from, to: Some(to) })
    }

    /// How many more pairs of the row's copies would share a zone.
    fn crowding(&self, step: &Step) -> i32 {
        self.change(step, |a, b| i32::from(self.board.seats[a].zone == self.board.seats[b].zone))
    }

    /// How the step changes the sum of `bond` over the pairs of the row's holders.
    fn change(&self, step: &Step, bond: impl Fn(usize, usize) -> i32) -> i32 {
        let (from, to) = ends(step);
        let staying = self.rack().rows[step.row].holders.iter().filter(|&&seat| Some(seat) != from);
        staying.map(|&seat| bond(to, seat) - from.map_or(0, |from| bond(from, seat))).sum()
    }

    /// How many of the rack's rows each pair of seats has in common.
    fn shared(&self) -> Vec<Vec<i32>> {
        let mut shared = vec![vec![0; self.board.seats.len()]; self.board.seats.len()];
        for Row { holders, .. } in &self.rack().rows {
            holders.iter().for_each(|&a| holders.iter().for_each(|&b| shared[a][b] += 1));
        }
        shared
    }

    fn free_rows(&self) -> impl Iterator<Item = (usize, &Row)> {
        self.rack().rows.iter().enumerate().filter(|(_, row)| row.is_free)
    }

    fn rack(&self) -> &Rack {
        &self.board.racks[self.rack]
    }
}

fn ends(step: &Step) -> (Option<usize>, usize) {
    (step.from, step.to.expect("only steps to some seat are compared"))
}
