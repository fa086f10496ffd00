//! How much happened in a run. One in which little happened breaks no promise, and proves none.

use std::collections::BTreeMap;
use std::fmt;

use super::record::{Outcome, Question, Read, Record, Refusal, Step, Via};
use super::table::Change;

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
const BULK_ROWS: u64 = 500;

/// Counts of what happened, by name.
#[derive(Clone, Debug, Default)]
pub struct Tally(BTreeMap<&'static str, usize>);

impl Tally {
    /// Counts a record.
    pub fn of(record: &Record) -> Tally {
        let mut tally = Tally(BTreeMap::from([("faults", record.faults.len())]));
        let end = record.reads.last().map_or(0, |read| read.span.until);
        tally.0.insert("seconds", (end / 1_000_000) as usize);
        tally.0.insert("cache hits", record.cache_hits as usize);
        for transaction in &record.transactions {
            let outcome = transaction.outcome;
            tally.count("aborted", outcome == Outcome::Aborted);
            tally.count("died", outcome == Outcome::Died);
            tally.count("unknown", outcome == Outcome::Unknown);
            let began = transaction.began;
            let outage = record.outages.iter().any(|span| span.contains(began));
            tally.count("writes begun without a majority", outage);
            if outcome == Outcome::Acknowledged {
                tally.count("acknowledged", true);
                tally.count("commits over two lanes", transaction.parents.len() > 1);
                transaction.steps.iter().for_each(|step| tally.count_step(step));
            }
        }
        record.reads.iter().for_each(|read| tally.count_read(record, read));
        tally
    }

    /// What there is too little of.
    pub fn shortfalls(&self) -> Vec<String> {
        let had = |name| self.0.get(name).copied().unwrap_or(0);
        let short = ENOUGH.iter().filter(|(name, least)| had(name) < *least);
        short.map(|(name, least)| format!("{name}: {}, not {least}", had(name))).collect()
    }

    fn count_step(&mut self, step: &Step) {
        self.count("committed rollbacks to savepoints", matches!(step, Step::RollBack));
        if let Step::Edit(edit, rows @ 1..) = step {
            self.count("committed key changes", matches!(edit.change, Change::Rekey(_)));
            self.count("committed zone changes", matches!(edit.change, Change::Move(_)));
            self.count("committed bulk edits", *rows >= BULK_ROWS);
        }
    }

    fn count_read(&mut self, record: &Record, read: &Read) {
        if let Err(refusal) = &read.reply {
            self.count("closed tokens refused", read.token.is_some() && refusal.is_not_found());
            let behind = matches!(refusal, Refusal::Http(503, _)) || refusal.is("57014");
            return self.count("reads that timed out", behind);
        }
        let token = read.token.and_then(|token| record.tokens.get(&token));
        let pinned = token.is_some_and(|token| token.maker.is_none());
        let (http, own) = (matches!(read.via, Via::Http(_)), read.snapshot.own.is_some());
        let next = record.cleanups.partition_point(|it| it.from < read.snapshot.taken.until);
        let cleaned = record.cleanups.get(next).is_some_and(|it| it.until < read.span.from);
        self.count("answers", true);
        self.count("ranked answers", read.question == Question::Ranked);
        self.count("pinned answers across a cleanup", cleaned && pinned);
        self.count("transactions' answers across a cleanup", cleaned && !pinned);
        self.count("fresh HTTP answers", http && read.token.is_none());
        self.count("SQL searches", read.via == Via::Search);
        self.count("own-write answers by SQL", own && read.via == Via::Search);
        self.count("own-write answers by HTTP", own && http);
        self.count("pinned answers", pinned && http);
        self.count("pinned selects", pinned && read.via == Via::Select);
    }

    fn count(&mut self, name: &'static str, happened: bool) {
        *self.0.entry(name).or_default() += usize::from(happened);
    }
}

impl std::iter::Sum for Tally {
    fn sum<I: Iterator<Item = Tally>>(tallies: I) -> Tally {
        let mut sum = Tally::default();
        tallies
            .flat_map(|it| it.0)
            .for_each(|(name, more)| *sum.0.entry(name).or_default() += more);
        sum
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let counts: Vec<_> = self.0.iter().map(|(name, count)| format!("{count} {name}")).collect();
        out.write_str(&counts.join(", "))
    }
}
