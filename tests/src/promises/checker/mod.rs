//! Checks a recorded history against each promise. Nothing here uses a cluster or a clock.
//!
//! - [`model`] replays the clients' statements.
//! - [`answer_contents`], [`extra_searches`] and [`random_searches`] compare every answer with the model.
//! - [`commit_chains`] finds which transactions committed.
//! - [`commit_order`] checks that each answer shows the right commits.
//! - [`histories`] applies those two to each history, if the database was restored.
//! - [`failovers`] checks that neither a deposed database nor a copy has a say.
//! - [`rebuilds`] checks which mapping each answer has, and says who may lose the index.
//! - [`request_errors`] checks the requests that failed.
//! - [`postgres`] checks the promises that apply only to PostgreSQL.

mod answer_contents;
mod commit_chains;
mod commit_order;
mod extra_searches;
mod failovers;
mod histories;
mod model;
mod postgres;
mod random_searches;
mod rebuilds;
mod request_errors;

use std::fmt;

use super::history::{Micros, RecordedRead, RunHistory};
use super::statistics::RunStatistics;

/// What can be found broken. `tests/promises/CHECKS.md` gives the words behind each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// An answer has exactly the rows, counts and scores of its snapshot.
    Exact,
    /// A transaction sees its own earlier commands.
    OwnWrites,
    /// An acknowledged commit is there for ever.
    Durable,
    /// No commit is acknowledged without a majority.
    Majority,
    /// What has not committed is not seen.
    Invisible,
    /// A commit whose outcome is unknown has one outcome.
    OneOutcome,
    /// An answer has all of a transaction or none.
    Atomic,
    /// All snapshots are points in one order of commits.
    OneOrder,
    /// A snapshot has whatever was acknowledged or seen before it was asked for.
    Fresh,
    /// Neither a deposed database nor a copy commits to an indexed table, or builds an index.
    OneDatabase,
    /// A snapshot's answer never changes.
    Stable,
    /// A token serves while it is open, and not afterwards.
    Tokens,
    /// Every error is a documented one.
    Errors,
    /// The cluster works without a minority, turns green again, and verifies.
    Recovers,
    /// Not Snapdex's promise, but the run's: that enough happened to mean something.
    Enough,
}

/// A broken promise.
#[derive(Clone, Debug)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// What shows it.
    pub evidence: String,
    /// When it showed, unless only the end of the run did.
    pub at: Option<Micros>,
}

/// Every violation in `record`, the gravest kinds first.
pub fn judge(record: &RunHistory) -> Vec<Violation> {
    let mut verdict = CheckResult::default();
    let model = model::ReferenceModel::replay(record, &mut verdict);
    answer_contents::check(record, &model, &mut verdict);
    random_searches::check(record, &model, &mut verdict);
    if !record.restores.is_empty() {
        histories::check(record, &model, &mut verdict);
    } else if let Some(chains) = commit_chains::CommitChains::find(record, &model, &mut verdict) {
        commit_order::check(record, &model, &chains, &mut verdict);
    }
    failovers::check(record, &model, &mut verdict);
    rebuilds::check(record, &mut verdict);
    request_errors::check(record, &mut verdict);
    record.postgres.iter().for_each(|it| postgres::check(record, it, &mut verdict));
    record.failures.iter().for_each(|failure| verdict.broken(Promise::Recovers, failure));
    for shortfall in RunStatistics::shortfalls(record) {
        verdict.broken(Promise::Enough, shortfall);
    }
    // Beside a connector, no commit waits for the shards, and so none is refused by a deposed server.
    // `Durable` and `Fresh` hold all the same.
    let need_the_extension = [Promise::Majority, Promise::OneDatabase];
    verdict.0.retain(|it| !need_the_extension.contains(&it.promise) || !record.has_connector());
    verdict.0.sort_by_key(|violation| violation.promise);
    verdict.0
}

#[derive(Default)]
struct CheckResult(Vec<Violation>);

impl CheckResult {
    fn broken(&mut self, promise: Promise, evidence: impl Into<String>) {
        self.0.push(Violation { promise, evidence: evidence.into(), at: None });
    }

    fn broken_at(&mut self, promise: Promise, at: Micros, evidence: String) {
        self.0.push(Violation { promise, evidence, at: Some(at) });
    }

    fn broken_by(&mut self, promise: Promise, read: &RecordedRead, what: impl fmt::Display) {
        let RecordedRead { via, snapshot, token, span, .. } = read;
        let read = format!("{via:?} during {span:?}, with token {token:?}, at {snapshot:?}");
        self.broken_at(promise, span.until, format!("{what} [{read}]"));
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:?}: {}", self.promise, self.evidence)
    }
}
