//! Counts what happened in a run. A run in which too little happened proves nothing, so it fails.

use std::collections::BTreeMap;
use std::fmt;

use super::history::{
    PostgresEvents, ReadAnswer, ReadChannel, ReadQuery, RecordedRead, RequestError, RunHistory,
    TimeSpan, TransactionOutcome, TransactionStep,
};
use super::table::EditKind;

/// The least of each thing that a run must have. It goes on until it has.
const ENOUGH: [(&str, usize); 20] = [
    ("acknowledged", 100),
    ("aborted", 5),
    ("died", 5),
    ("unknown", 3),
    ("commits over two lanes", 10),
    ("committed rollbacks to savepoints", 3),
    ("committed key changes", 5),
    ("committed zone changes", 5),
    ("committed bulk edits", 2),
    ("answers", 500),
    ("fresh HTTP answers", 100),
    ("SQL searches", 30),
    ("own-write answers by SQL", 10),
    ("own-write answers by HTTP", 10),
    ("pinned answers", 30),
    ("pinned selects", 5),
    ("closed tokens refused", 5),
    ("pinned answers across a cleanup", 10),
    ("transactions' answers across a cleanup", 3),
    ("faults", 1),
];
/// What a run against PostgreSQL must have as well.
const ENOUGH_OF_POSTGRES: [(&str, usize); 6] = [
    ("serialisation failures after the shards' word", 3),
    ("prepared commits", 10),
    ("prepared rollbacks", 2),
    ("commits with synchronous_commit off", 20),
    ("searches that pass over a logged commit", SEARCHES_PAST_A_STALL),
    ("pinned selects across a vacuum", 3),
];
/// Those of both lists that cannot happen without the extension.
const ONLY_WITH_THE_EXTENSION: [&str; 4] = [
    "pinned selects",
    "pinned selects across a vacuum",
    "serialisation failures after the shards' word",
    "commits with synchronous_commit off",
];
/// How many searches must show a later commit while an earlier one waits for a standby.
pub(super) const SEARCHES_PAST_A_STALL: usize = 20;
const FAILOVER_FAULTS: [&str; 7] = [
    "PromoteOverDead",
    "PromoteOverRestarted",
    "PromoteOverPaused",
    "PromoteOverAlive",
    "PromoteOverCutOff",
    "RecycledAddress",
    "StagingCopy",
];
const BULK_ROWS: u64 = 500;

/// Counts of what happened, by name.
#[derive(Clone, Debug, Default)]
pub struct RunStatistics(BTreeMap<&'static str, usize>);

impl RunStatistics {
    /// Counts a record.
    pub fn of(record: &RunHistory) -> RunStatistics {
        let mut tally = RunStatistics(BTreeMap::from([("faults", record.faults.len())]));
        let end = record.reads.last().map_or(0, |read| read.span.until);
        tally.0.insert("seconds", (end / 1_000_000) as usize);
        tally.0.insert("cache hits", record.cache_hits as usize);
        record.restores.iter().for_each(|it| tally.count("restores and reloads", !it.is_failover));
        tally.count_failovers(record);
        tally.0.insert("relayed answers", record.relayed_answers);
        tally.0.insert("pipelined statements", record.pipelined_statements);
        for transaction in &record.transactions {
            let outcome = transaction.outcome;
            tally.count("aborted", outcome == TransactionOutcome::Aborted);
            tally.count("died", outcome == TransactionOutcome::Died);
            tally.count("unknown", outcome == TransactionOutcome::Unknown);
            let began = transaction.began;
            let outage = record.outages.iter().any(|span| span.contains(began));
            tally.count("writes begun without a majority", outage);
            if outcome == TransactionOutcome::Acknowledged {
                tally.count("acknowledged", true);
                tally.count("commits over two lanes", transaction.parents.len() > 1);
                transaction.steps.iter().for_each(|step| tally.count_step(step));
            }
        }
        tally.count_overtaken_commits(record);
        record.reads.iter().for_each(|read| tally.count_read(record, read));
        record.postgres.iter().for_each(|postgres| tally.count_postgres(record, postgres));
        tally
    }

    /// What a record has too little of.
    pub fn shortfalls(record: &RunHistory) -> Vec<String> {
        let tally = RunStatistics::of(record);
        let had = |name: &str| tally.get(name);
        let of_postgres = ENOUGH_OF_POSTGRES.iter().filter(|_| record.postgres.is_some());
        let of_plan = [
            ("asides", record.extra_searches_due),
            ("reports", record.reports_due),
            ("cache hits", record.cache_hits_due as usize),
        ];
        let due = ENOUGH.iter().chain(of_postgres).chain(&of_plan);
        let due = due
            .filter(|(name, _)| !record.has_connector() || !ONLY_WITH_THE_EXTENSION.contains(name));
        let short = due.filter(|(name, least)| had(name) < *least);
        short.map(|(name, least)| format!("{name}: {}, not {least}", had(name))).collect()
    }

    /// How many there were of one thing.
    pub fn get(&self, name: &str) -> usize {
        self.0.get(name).copied().unwrap_or(0)
    }

    fn count_failovers(&mut self, record: &RunHistory) {
        let failovers = record.restores.iter().filter(|it| it.is_failover).count();
        if failovers == 0 {
            return;
        }
        self.0.insert("failovers", failovers);
        self.0.insert("requests to copies", record.copy_requests.len());
        for fault in FAILOVER_FAULTS {
            self.0.insert(fault, record.faults.iter().filter(|it| it.fault == fault).count());
        }
        for transaction in &record.transactions {
            let is_deposed = record.deposed.contains_key(&transaction.stamp);
            self.count("writes tried on a deposed database", is_deposed);
            let copied = record.restores.get(record.home_of(transaction)).and_then(|it| it.backup);
            let is_lost = transaction.outcome == TransactionOutcome::Acknowledged
                && copied.is_some_and(|copied| copied.until < transaction.end.from);
            self.count("commits that a successor lacked", is_lost);
        }
    }

    fn count_postgres(&mut self, record: &RunHistory, postgres: &PostgresEvents) {
        self.0.insert("relay restarts", postgres.restarts.len());
        self.0.insert("backends struck within a commit", postgres.commits_struck);
        self.0.insert("serialisation failures after the shards' word", postgres.failed_late.len());
        for transaction in &record.transactions {
            let stamp = transaction.stamp;
            let sent = transaction.end.from;
            let committed = transaction.outcome == TransactionOutcome::Acknowledged;
            let prepared = postgres.prepared.get(&stamp);
            let outlived = prepared.is_some_and(|at| postgres.has_restarted_between(*at, sent));
            self.count("prepared commits", prepared.is_some() && committed);
            self.count("prepared rollbacks", prepared.is_some() && !committed);
            self.count("prepared commits across a restart", outlived && committed);
            let unsynced = postgres.unsynced.contains(&stamp);
            self.count("commits with synchronous_commit off", unsynced && committed);
        }
        let stalls = Vec::from_iter(postgres.stalls.values().copied());
        self.0.insert("searches that pass over a logged commit", searches_past(record, &stalls));
        for (read, _) in record.answers() {
            let across = record.is_pinned(read) && lies_across(read, &postgres.vacuums);
            self.count("pinned selects across a vacuum", across && read.via == ReadChannel::Select);
        }
    }

    /// Counts the large commits within which a whole other commit was sent and acknowledged.
    fn count_overtaken_commits(&mut self, record: &RunHistory) {
        let commits = || {
            record.transactions.iter().filter(|it| it.outcome == TransactionOutcome::Acknowledged)
        };
        let is_bulk =
            |step: &TransactionStep| matches!(step, TransactionStep::Edit(_, BULK_ROWS..));
        for large in commits().filter(|it| it.steps.iter().any(is_bulk)) {
            let is_within =
                |span: TimeSpan| large.end.from < span.from && span.until < large.end.until;
            self.count("bulk commits overtaken", commits().any(|it| is_within(it.end)));
        }
    }

    fn count_step(&mut self, step: &TransactionStep) {
        self.count("committed rollbacks to savepoints", matches!(step, TransactionStep::RollBack));
        if let TransactionStep::Edit(edit, rows @ 1..) = step {
            self.count("committed key changes", matches!(edit.change, EditKind::Rekey(_)));
            self.count("committed zone changes", matches!(edit.change, EditKind::Move(_)));
            self.count("committed bulk edits", *rows >= BULK_ROWS);
        }
    }

    fn count_read(&mut self, record: &RunHistory, read: &RecordedRead) {
        let has_report = matches!(read.report, Some((_, Ok(_))));
        if let Err(refusal) = &read.reply {
            self.count("reports answered though their read was refused", has_report);
            self.count("closed tokens refused", read.token.is_some() && refusal.is_not_found());
            let behind = matches!(refusal, RequestError::Http(503, _)) || refusal.is("57014");
            return self.count("reads that timed out", behind);
        }
        let pinned = record.is_pinned(read);
        let cleaned = lies_across(read, &record.cleanups);
        let http = matches!(read.via, ReadChannel::Http(_));
        let own = read.snapshot.own.is_some();
        self.count("answers", true);
        self.count("asides", matches!(read.extra_search, Some((_, Ok(_)))));
        self.count("reports", has_report);
        self.count("own-write reports", has_report && own);
        self.count("answers by key", read.question == ReadQuery::Heads);
        self.count("ranked answers", read.question == ReadQuery::Ranked);
        self.count("pinned answers across a cleanup", cleaned && pinned);
        self.count("transactions' answers across a cleanup", cleaned && !pinned);
        self.count("fresh HTTP answers", http && read.token.is_none());
        self.count("SQL searches", read.via == ReadChannel::Search);
        self.count("own-write answers by SQL", own && read.via == ReadChannel::Search);
        self.count("own-write answers by HTTP", own && http);
        self.count("pinned answers", pinned && http);
        self.count("pinned selects", pinned && read.via == ReadChannel::Select);
    }

    fn count(&mut self, name: &'static str, happened: bool) {
        *self.0.entry(name).or_default() += usize::from(happened);
    }
}

/// Whether one of `spans`, which are in order, lies between a read's snapshot and its question.
fn lies_across(read: &RecordedRead, spans: &[TimeSpan]) -> bool {
    let next = spans.partition_point(|it| it.from < read.snapshot.taken.until);
    spans.get(next).is_some_and(|it| it.until < read.span.from)
}

impl std::iter::Sum for RunStatistics {
    fn sum<I: Iterator<Item = RunStatistics>>(tallies: I) -> RunStatistics {
        let mut sum = RunStatistics::default();
        tallies
            .flat_map(|it| it.0)
            .for_each(|(name, more)| *sum.0.entry(name).or_default() += more);
        sum
    }
}

impl fmt::Display for RunStatistics {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let counts: Vec<_> = self.0.iter().map(|(name, count)| format!("{count} {name}")).collect();
        out.write_str(&counts.join(", "))
    }
}

/// Counts the searches that were made during one of `stalls`, and show a commit that was sent after it
/// began.
pub(super) fn searches_past(record: &RunHistory, stalls: &[TimeSpan]) -> usize {
    let commits_sent =
        BTreeMap::from_iter(record.transactions.iter().map(|it| (it.stamp, it.end.from)));
    let searches = record.answers().filter(|(read, _)| read.via != ReadChannel::Select);
    let is_past = |(read, answer): &(&RecordedRead, &ReadAnswer)| {
        let own = read.snapshot.own.map(|(stamp, _)| stamp);
        let heads = answer.lanes.values().map(|it| it.head).filter(|it| Some(*it) != own);
        let latest = heads.filter_map(|head| commits_sent.get(&head).copied()).max();
        let taken = read.snapshot.taken;
        stalls.iter().any(|stall| Some(stall.from) < latest && taken.until < stall.until)
    };
    searches.filter(is_past).count()
}
