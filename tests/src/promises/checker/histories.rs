//! Splits a run with restores into histories that each go only forwards, so that the other checks can be
//! applied to each of them unchanged.
//!
//! ```text
//!  history 0:  ── a ── b ──╥── c ── d ─┤ abandoned
//!                        backup
//!  history 1:              ╙─────────────── e ── f ──      must have a and b, and never c or d
//! ```
//!
//! A history has all that happened in it, and all that preceded its backup. Only a commit that overlapped the
//! making of that backup may be on either side. An abandoned history is judged too, up to its last known commit.

use std::collections::{HashMap, HashSet};

use super::commit_chains::CommitChains;
use super::model::ReferenceModel;
use super::{CheckResult, Promise, commit_order, failovers};
use crate::promises::history::{
    Micros, ReadAnswer, ReadChannel, RecordedRead, RunHistory, TimeSpan, Transaction,
    TransactionNumber, TransactionOutcome,
};
use crate::promises::table::{LANES, Row};

/// The span of the backup that a history would have if it were never abandoned.
const FOR_EVER: TimeSpan = TimeSpan { from: Micros::MAX, until: Micros::MAX };

/// Checks each history's commits, and that its answers show the right ones.
pub fn check(record: &RunHistory, model: &ReferenceModel, verdict: &mut CheckResult) {
    let commits = Vec::from_iter((0..=record.restores.len()).map(|it| commits_of(record, it)));
    let homes = homes_of_answers(record, model, &commits);
    for (history, transactions) in commits.iter().enumerate() {
        let is_inherited = |read: &RecordedRead, home| {
            backup_of(record, home, history).is_some_and(|backup| read.span.until < backup.from)
        };
        let reads =
            record.answers().zip(&homes).filter(|((read, _), home)| is_inherited(read, **home));
        let mut branch = RunHistory {
            transactions: transactions.values().cloned().collect(),
            reads: reads.map(|((read, _), _)| read.clone()).collect(),
            ..RunHistory::default()
        };
        branch.transactions.sort_by_key(|it| it.stamp);
        branch.last_rows = match history == record.restores.len() && record.failures.is_empty() {
            true => record.last_rows.clone(),
            false => last_known_rows(record, history, &branch, model),
        };
        let mut found = CheckResult::default();
        if let Some(chains) = CommitChains::find(&branch, model, &mut found) {
            let mut stamps = chains.lanes.iter().flatten();
            if let Some(stamp) = stamps.find(|it| **it != 0 && !transactions.contains_key(it)) {
                found.broken(Promise::Invisible, format!("{stamp} is back, though discarded"));
            }
            commit_order::check(&branch, model, &chains, &mut found);
        }
        for mut violation in found.0 {
            violation.evidence = format!("in history {history}, {}", violation.evidence);
            verdict.0.push(violation);
        }
    }
}

/// Whether the history of the moment `later` certainly has what happened at `earlier`.
pub fn has_kept(record: &RunHistory, earlier: Micros, later: Micros) -> bool {
    let backup = backup_of(record, record.history_at(earlier), record.history_at(later));
    backup.is_some_and(|backup| earlier < backup.from) && !record.is_failing_over(earlier)
}

/// The backup of `ancestor` that `history` descends from, if there is one.
fn backup_of(record: &RunHistory, ancestor: usize, mut history: usize) -> Option<TimeSpan> {
    let mut backup = FOR_EVER;
    while history > ancestor {
        backup = record.restores[history - 1].backup?;
        history = record.history_at(backup.from);
    }
    (history == ancestor).then_some(backup)
}

/// The transactions that `history` may have, each with the outcome that it is known to have there.
fn commits_of(record: &RunHistory, history: usize) -> HashMap<TransactionNumber, Transaction> {
    let inherit = |transaction: &Transaction| {
        let Transaction { stamp, began, end, mut outcome, .. } = *transaction;
        let home = record.home_of(transaction);
        let backup = backup_of(record, home, history)?;
        // A session ends with its history, but a prepared transaction is committed by any session. Its
        // client cannot tell which history obeyed, or whether a restore made it vanish.
        let is_prepared = record.postgres.iter().any(|it| it.prepared.contains_key(&stamp));
        let spans_a_restore = is_prepared && record.history_at(end.until) != home;
        if backup.until < if spans_a_restore { began } else { end.from } {
            return None;
        }
        if outcome == TransactionOutcome::Acknowledged
            && (spans_a_restore || backup.from < end.until)
        {
            outcome = TransactionOutcome::Unknown;
        }
        Some((stamp, Transaction { outcome, ..transaction.clone() }))
    };
    record.transactions.iter().filter_map(inherit).collect()
}

/// The history that each answer's snapshot was taken in. A request that was under way during a restore, or
/// before a successor's first commit, may be answered by either side. It is of the earlier if it shows a
/// commit that the later discarded, or lacks one that the later began with.
fn homes_of_answers(
    record: &RunHistory,
    model: &ReferenceModel,
    commits: &[HashMap<TransactionNumber, Transaction>],
) -> Vec<usize> {
    let ends = failovers::ends_of_histories(record);
    let kept = Vec::from_iter(record.restores.iter().zip(1..).map(|(restore, history)| {
        let mut kept: HashSet<_> = commits[history].keys().copied().collect();
        if restore.is_failover {
            let inherited = failovers::inherited_commits(record, model, history);
            let is_own = |stamp| record.home_of(&commits[history][&stamp]) == history;
            kept.retain(|stamp| is_own(*stamp) || inherited.contains(stamp));
        }
        kept
    }));
    let outdated = Vec::from_iter(kept.iter().zip(1..).map(|(kept, history)| {
        let at = record.restores[history - 1].at;
        // The successor may itself have committed a transaction that was prepared earlier.
        let is_prepared = |stamp| record.postgres.iter().any(|it| it.prepared.contains_key(&stamp));
        let is_inherited = |it: &&Transaction| {
            record.home_of(it) < history && (it.end.until < at || !is_prepared(it.stamp))
        };
        let kept = kept.iter().filter(|_| record.restores[history - 1].is_failover);
        let inherited = kept.map(|stamp| &commits[history][stamp]).filter(is_inherited);
        HashSet::<_>::from_iter(inherited.flat_map(|it| &it.parents))
    }));
    let home = |(read, answer): (&RecordedRead, &ReadAnswer)| {
        let taken = read.snapshot.taken;
        let is_taken_by_node = matches!(read.via, ReadChannel::Http(_))
            && (read.token.is_none() || record.is_pinned(read));
        let last = match is_taken_by_node {
            true => record.latest_history_of_nodes_at(taken.until),
            false => record.history_at(taken.until),
        };
        if let Some(&deposed) = record.deposed.get(&read.snapshot.number) {
            return deposed.min(last);
        }
        let first = ends.partition_point(|end| *end < taken.from);
        let fits = |history: &usize| {
            answer.lanes.iter().all(|(lane, it)| {
                (it.head == 0 || kept[history - 1].contains(&it.head))
                    && !(is_taken_by_node && outdated[history - 1].contains(&(lane, &it.head)))
            })
        };
        (first + 1..=last).rfind(fits).unwrap_or(first)
    };
    record.answers().map(home).collect()
}

/// The rows of a history that ended without being read: those of the last commit of each lane that was
/// acknowledged, was seen, or was found in a head by another writer.
fn last_known_rows(
    record: &RunHistory,
    history: usize,
    branch: &RunHistory,
    model: &ReferenceModel,
) -> Vec<Row> {
    let seen = branch.answers().flat_map(|(read, answer)| {
        let own = read.snapshot.own.map(|(stamp, _)| stamp);
        answer.lanes.values().map(|sums| sums.head).filter(move |head| Some(*head) != own)
    });
    let writers = branch.transactions.iter().filter(|it| record.home_of(it) == history);
    let seen: HashSet<_> =
        seen.chain(writers.flat_map(|it| it.parents.values().copied())).collect();
    let is_known = |it: &&Transaction| match it.outcome {
        TransactionOutcome::Acknowledged => true,
        outcome => outcome == TransactionOutcome::Unknown && seen.contains(&it.stamp),
    };
    let rows_of = |lane| {
        let known = branch.transactions.iter().filter(is_known);
        let last = known.filter(|it| it.parents.contains_key(&lane)).max_by_key(|it| it.end.from);
        model.left.get(&(lane, last.map_or(0, |it| it.stamp)))
    };
    (0..LANES).filter_map(rows_of).flat_map(|rows| rows.values().copied()).collect()
}
