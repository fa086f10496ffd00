//! Determines which transactions committed, and in what order within each lane.
//!
//! The database's final rows name the last commit of each lane, and each commit names its parent. That
//! chain must include every acknowledged commit, and may include those whose outcome was unknown. Any other
//! transaction that a client saw either never committed, or was committed and then lost.

use std::collections::HashMap;

use super::model::ReferenceModel;
use super::{CheckResult, Promise};
use crate::promises::history::{RunHistory, TransactionNumber, TransactionOutcome};
use crate::promises::table::{LANES, RowPartition, head_key, lane_of};

pub struct CommitChains {
    /// Each lane's commits, oldest first, beginning with the set-up.
    pub lanes: Vec<Vec<TransactionNumber>>,
    places: HashMap<(RowPartition, TransactionNumber), usize>,
}

impl CommitChains {
    /// The chains, unless the run ended without the last rows.
    pub fn find(
        record: &RunHistory,
        model: &ReferenceModel,
        verdict: &mut CheckResult,
    ) -> Option<CommitChains> {
        let mut chains = CommitChains { lanes: Vec::new(), places: HashMap::new() };
        for lane in 0..LANES {
            let chain = follow(lane, last_commit(record, model, lane, verdict)?, model);
            chains.places.extend(chain.iter().enumerate().map(|(at, &stamp)| ((lane, stamp), at)));
            chains.lanes.push(chain);
        }
        for transaction in &record.transactions {
            let stamp = transaction.stamp;
            let outcome = transaction.outcome;
            let end = transaction.end;
            let lanes = transaction.parents.keys();
            let kept = lanes.filter(|&&lane| chains.place(lane, stamp).is_some()).count();
            let promise = match outcome {
                TransactionOutcome::Acknowledged if kept < transaction.parents.len() => {
                    Promise::Durable
                }
                TransactionOutcome::Aborted | TransactionOutcome::Died if kept > 0 => {
                    Promise::Invisible
                }
                TransactionOutcome::Unknown if kept > 0 && kept < transaction.parents.len() => {
                    Promise::Atomic
                }
                _ => continue,
            };
            let lanes = transaction.parents.keys();
            let what = format!("{stamp} ({outcome:?} during {end:?}) is in {kept} of {lanes:?}");
            verdict.broken_at(promise, end.until, what);
        }
        Some(chains)
    }

    /// How many commits the lane had once `stamp` had committed, if it did.
    pub fn place(&self, lane: RowPartition, stamp: TransactionNumber) -> Option<usize> {
        self.places.get(&(lane, stamp)).copied()
    }
}

/// The head of a lane at the end. If the cluster never came back, it is the last that was
/// acknowledged or seen, so that the rest of the record can still be judged.
fn last_commit(
    record: &RunHistory,
    model: &ReferenceModel,
    lane: RowPartition,
    verdict: &mut CheckResult,
) -> Option<TransactionNumber> {
    if record.last_rows.is_empty() && !record.failures.is_empty() {
        let seen = record.answers().filter_map(|(_, answer)| Some(answer.lanes.get(&lane)?.head));
        let seen: std::collections::HashSet<_> = seen.collect();
        let known = record.transactions.iter().filter(|each| match each.outcome {
            TransactionOutcome::Acknowledged => true,
            outcome => outcome == TransactionOutcome::Unknown && seen.contains(&each.stamp),
        });
        let known = known.filter(|each| each.parents.contains_key(&lane));
        return Some(known.max_by_key(|each| each.end.from).map_or(0, |last| last.stamp));
    }
    let rows = || record.last_rows.iter().filter(|row| lane_of(row.id) == lane);
    let Some(head) = rows().find(|row| row.id == head_key(lane)) else {
        verdict.broken(Promise::Durable, format!("lane {lane} ends without a head"));
        return None;
    };
    if !model.left.get(&(lane, head.stamp)).is_some_and(|left| left.values().eq(rows())) {
        let evidence = format!("lane {lane} does not end with the rows that {} left", head.stamp);
        verdict.broken(Promise::Durable, evidence);
    }
    Some(head.stamp)
}

fn follow(
    lane: RowPartition,
    last: TransactionNumber,
    model: &ReferenceModel,
) -> Vec<TransactionNumber> {
    let parent =
        |stamp: &TransactionNumber| model.transactions.get(stamp)?.parents.get(&lane).copied();
    // The bound ends a circle of parents, which the replay has reported.
    let chain = std::iter::successors(Some(last), parent).take(model.transactions.len() + 1);
    let mut chain: Vec<_> = chain.collect();
    chain.reverse();
    chain
}
