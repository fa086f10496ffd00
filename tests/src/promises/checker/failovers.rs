//! Checks that only one database at a time has a say.
//!
//! A failover is a restore whose old history goes on beside the new one. The old one may still take changes, and
//! nodes may still answer from it, but only until the successor has acknowledged a commit.
//!
//! ```text
//!  history 0:  ── a ──╥── b ──── c ─┄┄ d      b and c are the database's own loss; d must be refused
//!                   copied
//!  history 1:         ╙─────── at ─── e ──    after e, every fresh answer is of this history
//! ```

use std::collections::HashSet;

use super::model::ReferenceModel;
use super::{CheckResult, Promise};
use crate::promises::history::{
    CopyRequest, Micros, RunHistory, Transaction, TransactionNumber, TransactionOutcome,
};

pub fn check(record: &RunHistory, model: &ReferenceModel, verdict: &mut CheckResult) {
    check_reported_losses(record, model, verdict);
    let ends = ends_of_histories(record);
    for transaction @ Transaction { stamp, end, outcome, .. } in &record.transactions {
        let home = record.home_of(transaction);
        let is_succeeded = record.restores.get(home).is_some_and(|it| it.is_failover);
        let Some(&deposed) = ends.get(home).filter(|_| is_succeeded) else { continue };
        let prepared = record.postgres.iter().any(|it| it.prepared.contains_key(stamp));
        let is_committed = *outcome == TransactionOutcome::Acknowledged;
        if (is_committed && deposed < end.from) || (prepared && deposed < transaction.began) {
            let what = format!("the deposed database took {stamp} after {deposed}");
            verdict.broken_at(Promise::OneDatabase, end.until, what);
        }
    }
    for CopyRequest { at, statement, is_allowed, has_succeeded } in &record.copy_requests {
        if *has_succeeded && !is_allowed {
            verdict.broken_at(Promise::OneDatabase, *at, format!("a copy has done: {statement}"));
        }
    }
}

/// Every acknowledged commit that a successor lacks must be among those that it reported.
fn check_reported_losses(record: &RunHistory, model: &ReferenceModel, verdict: &mut CheckResult) {
    // Without the last rows, it is not known which commits were kept.
    for (&history, &reported) in
        record.reported_losses.iter().filter(|_| record.failures.is_empty())
    {
        let kept = inherited_commits(record, model, history + 1);
        let is_lost = |it: &&Transaction| {
            it.outcome == TransactionOutcome::Acknowledged
                && record.home_of(it) == history
                && !kept.contains(&it.stamp)
        };
        let lost = record.transactions.iter().filter(is_lost).count() as u64;
        if lost > reported {
            let what =
                format!("history {history} lost {lost} commits, and {reported} were reported");
            verdict.broken(Promise::Durable, what);
        }
    }
}

/// For each history but the last, when it was certainly over.
pub fn ends_of_histories(record: &RunHistory) -> Vec<Micros> {
    let first_commit_after = |history| {
        let commits = record.transactions.iter().filter(|it| {
            it.outcome == TransactionOutcome::Acknowledged && record.home_of(it) > history
        });
        commits.map(|it| it.end.until).min().unwrap_or(Micros::MAX)
    };
    let ends = record.restores.iter().enumerate();
    ends.map(|(history, it)| if it.is_failover { first_commit_after(history) } else { it.at })
        .collect()
}

/// The commits that the successor who began `history` is known to have had.
pub fn inherited_commits(
    record: &RunHistory,
    model: &ReferenceModel,
    history: usize,
) -> HashSet<TransactionNumber> {
    let writers = record.transactions.iter().filter(|it| record.home_of(it) >= history);
    let mut found = Vec::from_iter(writers.flat_map(|it| it.parents.values().copied()));
    found.extend(record.last_rows.iter().map(|row| row.stamp));
    let mut inherited = HashSet::new();
    while let Some(stamp) = found.pop() {
        if let (true, Some(commit)) = (inherited.insert(stamp), model.transactions.get(&stamp)) {
            found.extend(commit.parents.values());
        }
    }
    inherited
}
