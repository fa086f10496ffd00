//! Checks that each answer shows the right commits.
//!
//! An answer's head rows give a *cut*: the position of its snapshot in each lane's chain of commits. A
//! transaction's own lanes count as they were when it locked them. A cut must not split a transaction or
//! cross another cut. It must be consistent with real time, and two answers at the same snapshot must have
//! the same cut.

use std::collections::HashMap;

use super::commit_chains::CommitChains;
use super::model::ReferenceModel;
use super::{CheckResult, Promise};
use crate::promises::history::{Micros, ReadAnswer, RecordedRead, RunHistory, TransactionOutcome};
use crate::promises::table::{LANES, RowPartition};

type ChainPositions = [usize; LANES as usize];

pub fn check(
    record: &RunHistory,
    model: &ReferenceModel,
    chains: &CommitChains,
    verdict: &mut CheckResult,
) {
    let mut cuts = Vec::new();
    for (read, answer) in record.answers() {
        match cut_of(read, answer, model, chains) {
            Ok(cut) => cuts.push((read, cut)),
            Err((promise, what)) => verdict.broken_by(promise, read, what),
        }
    }
    check_atomic(&cuts, model, chains, verdict);
    check_stable(&cuts, verdict);
    check_fresh(&cuts, record, chains, verdict);
    cuts.sort_by_key(|(_, cut)| cut.iter().sum::<usize>());
    for ((_, earlier), (read, later)) in cuts.iter().zip(cuts.iter().skip(1)) {
        if lane_behind(later, earlier).is_some() {
            verdict.broken_by(Promise::OneOrder, read, format!("{later:?} crosses {earlier:?}"));
        }
    }
}

fn cut_of(
    read: &RecordedRead,
    answer: &ReadAnswer,
    model: &ReferenceModel,
    chains: &CommitChains,
) -> Result<ChainPositions, (Promise, String)> {
    let own = read.snapshot.own.and_then(|(stamp, _)| model.transactions.get(&stamp));
    let mut cut = ChainPositions::default();
    for (&lane, sums) in answer.lanes.range(..LANES) {
        let stamp = own.and_then(|own| own.parents.get(&lane).copied()).unwrap_or(sums.head);
        let writer = model.transactions.get(&stamp);
        let outcome = writer.map(|writer| writer.outcome);
        let shows = || format!("lane {lane} shows {stamp} ({outcome:?})");
        if let Some(writer) = writer.filter(|writer| writer.end.from > read.snapshot.taken.until) {
            let what = format!("{}, which was open until {}", shows(), writer.end.from);
            return Err((Promise::Invisible, what));
        }
        cut[lane as usize] = chains.place(lane, stamp).ok_or_else(|| {
            let promise = match outcome {
                Some(TransactionOutcome::Acknowledged) => Promise::Durable,
                Some(TransactionOutcome::Unknown) => Promise::OneOutcome,
                _ => Promise::Invisible,
            };
            (promise, format!("{}, which is not among the commits at the end", shows()))
        })?;
    }
    Ok(cut)
}

fn check_atomic(
    cuts: &[(&RecordedRead, ChainPositions)],
    model: &ReferenceModel,
    chains: &CommitChains,
    verdict: &mut CheckResult,
) {
    // For each place in each chain, the least cut that has the whole of every commit up to there.
    let implied = chains.lanes.iter().map(|chain| {
        let mut least = ChainPositions::default();
        let each = chain.iter().map(|stamp| {
            let lanes = model.transactions.get(stamp).into_iter().flat_map(|it| it.parents.keys());
            raise(&mut least, &commit_cut(lanes, *stamp, chains));
            least
        });
        each.collect::<Vec<_>>()
    });
    let implied: Vec<_> = implied.collect();
    for (read, cut) in cuts {
        let mut needs = cut.iter().zip(&implied).map(|(&place, implied)| &implied[place]);
        if let Some(need) = needs.find(|need| lane_behind(cut, need).is_some()) {
            verdict.broken_by(Promise::Atomic, read, format!("{cut:?} needs at least {need:?}"));
        }
    }
}

fn check_stable(cuts: &[(&RecordedRead, ChainPositions)], verdict: &mut CheckResult) {
    let mut firsts = HashMap::new();
    for (read, cut) in cuts {
        let first = *firsts.entry(read.snapshot.number).or_insert(cut);
        if first != cut {
            verdict.broken_by(Promise::Stable, read, format!("{cut:?} was once {first:?}"));
        }
    }
}

fn check_fresh(
    cuts: &[(&RecordedRead, ChainPositions)],
    record: &RunHistory,
    chains: &CommitChains,
    verdict: &mut CheckResult,
) {
    let acknowledged =
        record.transactions.iter().filter(|it| it.outcome == TransactionOutcome::Acknowledged);
    let mut known: Vec<(Micros, ChainPositions)> = acknowledged
        .map(|commit| (commit.end.until, commit_cut(commit.parents.keys(), commit.stamp, chains)))
        .chain(cuts.iter().map(|(read, cut)| (read.span.until, *cut)))
        .collect();
    known.sort_unstable();
    let mut floor = ChainPositions::default();
    for (_, cut) in &mut known {
        raise(&mut floor, cut);
        *cut = floor;
    }
    for (read, cut) in cuts {
        let before = known.partition_point(|(at, _)| *at < read.snapshot.taken.from);
        let Some((_, floor)) = known[..before].last() else { continue };
        if let Some(lane) = lane_behind(cut, floor) {
            let shown = chains.lanes[lane][cut[lane]];
            let due = chains.lanes[lane][floor[lane]];
            let what = format!("lane {lane} shows {shown}, after {due} was acknowledged or seen");
            verdict.broken_by(Promise::Fresh, read, what);
        }
    }
}

/// The least cut that has one commit.
fn commit_cut<'a>(
    lanes: impl Iterator<Item = &'a RowPartition>,
    stamp: u64,
    chains: &CommitChains,
) -> ChainPositions {
    let mut cut = ChainPositions::default();
    lanes.for_each(|&lane| cut[lane as usize] = chains.place(lane, stamp).unwrap_or(0));
    cut
}

fn raise(cut: &mut ChainPositions, to: &ChainPositions) {
    cut.iter_mut().zip(to).for_each(|(place, &least)| *place = least.max(*place));
}

fn lane_behind(cut: &ChainPositions, other: &ChainPositions) -> Option<usize> {
    cut.iter().zip(other).position(|(place, other)| place < other)
}
