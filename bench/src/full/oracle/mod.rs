//! Checks the answers when the table is too large to be scanned once for each of them.
//!
//! A single pass generates every listing and applies its recorded edits. Each state of the row is given to
//! the sampled searches that ran while the row was in that state. Words and tags stay numeric ranks
//! throughout, and a row goes only to the searches that name one of its words, its category or its seller.
//! So the pass costs little more than generating the rows, however many searches there are.
//!
//! Write pauses are numbered from 0, which is the report's pin, before any write. This module shares no
//! code with the index or the database.

mod expected;
mod finance;
mod history;
mod search_accumulator;

use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use foldhash::HashMap;
use rayon::prelude::*;
use serde_json::{Value, json};
use snapdex_larkspur::{Catalogue, Listing, Random, Search};

use self::finance::ExpectedFinanceReport;
use self::history::RowHistory;
use self::search_accumulator::{SearchAccumulator, TitleStatistics};
use super::stage_result_files::{DriverRoundRecord, SearchSample};
use crate::check::{AnswerChecker, CheckedAnswerKind};

/// The most by which two drivers' clocks are taken to differ.
const SKEW_SECONDS: f64 = 0.25;

/// A sampled search.
struct SampledSearch {
    moment: usize,
    search: Search,
    answer: Bytes,
}

/// What a listing must have to be given to a sampled search.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum SearchPrefilter {
    Word(u32),
    Category(u32),
    Seller(i64),
}

/// What has been counted of some of the rows.
struct PartialCounts {
    tallies: Vec<SearchAccumulator>,
    /// For each moment, the titles that were new in it, less those that had gone.
    titles: Vec<TitleStatistics>,
    finance: ExpectedFinanceReport,
    cued: Vec<usize>,
}

/// The verdicts on at most so many samples, on every report, and the drivers' own.
pub fn judge(
    catalogue: &Catalogue,
    mut rounds: Vec<Vec<DriverRoundRecord>>,
    most: usize,
) -> Result<Value> {
    let began = Instant::now();
    let evidence = AnswerChecker::new(false);
    let history = RowHistory::new(catalogue, &mut rounds);
    let (questions, unsure) = questions(catalogue, &rounds, most);
    if most > 0 {
        println!("checking {} searches against {} rows", questions.len(), catalogue.rows());
        let pass = PartialCounts::over(&history, &questions);
        for (question, tally) in questions.iter().zip(&pass.tallies) {
            let titles = pass.titles[..=question.moment].iter().copied().sum();
            let verdict = expected::compare(question, tally, titles, &history);
            let kind = if question.moment == 0 {
                CheckedAnswerKind::Pinned
            } else {
                CheckedAnswerKind::Fresh
            };
            evidence.record(kind, verdict.with_context(|| question.search.body.clone()));
        }
        for report in rounds.iter().flatten().filter_map(|record| record.audit.report.as_ref()) {
            evidence.record(CheckedAnswerKind::Report, pass.finance.compare(report));
        }
    }
    rounds.iter().flatten().for_each(|record| evidence.add(&record.verdicts));

    let moments = rounds.iter().flatten().flat_map(|record| &record.moments);
    let mut figures = evidence.figures();
    figures["oracle"] = json!({
        "recorded_edits": history.len(),
        "rows_read_back": moments.map(|moment| moment.rows_read_back).sum::<usize>(),
        "samples_outside_a_still_moment": unsure,
        "seconds": began.elapsed().as_secs_f64(),
    });
    Ok(figures)
}

/// An even choice of the samples whose snapshot is sure, and how many others there were.
fn questions(
    catalogue: &Catalogue,
    rounds: &[Vec<DriverRoundRecord>],
    most: usize,
) -> (Vec<SampledSearch>, usize) {
    let pinned = rounds.iter().flatten().flat_map(|record| &record.audit.samples);
    let mut sure: Vec<(usize, &SearchSample)> = pinned.map(|sample| (0, sample)).collect();
    let mut moment = 0;
    let mut unsure = 0;
    for round in rounds {
        let skew = if round.len() > 1 { SKEW_SECONDS } else { 0.0 };
        for place in 0..round[0].moments.len() {
            moment += 1;
            let all = || round.iter().map(|record| &record.moments[place]);
            for sample in all().flat_map(|each| &each.samples) {
                match all()
                    .all(|it| it.from + skew <= sample.asked && sample.answered + skew <= it.to)
                {
                    true => sure.push((moment, sample)),
                    false => unsure += 1,
                }
            }
        }
    }
    let count = most.min(sure.len());
    let question = |place: usize| {
        let (moment, SearchSample { seed, answer, .. }) = sure[place * sure.len() / count];
        SampledSearch {
            moment,
            search: catalogue.search(&mut Random::new(*seed)),
            answer: answer.clone(),
        }
    };
    ((0..count).map(question).collect(), unsure)
}

impl SampledSearch {
    /// A word's frequency counts every row that has it, so words come before any filter.
    fn cues(&self) -> Vec<SearchPrefilter> {
        let criteria = &self.search.criteria;
        let other = criteria
            .category
            .map(SearchPrefilter::Category)
            .or(criteria.seller_id.map(SearchPrefilter::Seller));
        let words = criteria.words.iter().copied().map(SearchPrefilter::Word);
        words.chain(other.filter(|_| criteria.words.is_empty())).collect()
    }
}

impl PartialCounts {
    fn over(history: &RowHistory, questions: &[SampledSearch]) -> PartialCounts {
        let mut cues = HashMap::<SearchPrefilter, Vec<usize>>::default();
        for (place, question) in questions.iter().enumerate() {
            question.cues().into_iter().for_each(|cue| cues.entry(cue).or_default().push(place));
        }
        let empty = || PartialCounts {
            tallies: questions.iter().map(|_| SearchAccumulator::default()).collect(),
            titles: vec![TitleStatistics::default(); history.moments() + 1],
            finance: ExpectedFinanceReport::default(),
            cued: Vec::new(),
        };
        let part = |ids| {
            let mut pass = empty();
            history.visit(ids, |listing, moments| pass.add(listing, moments, questions, &cues));
            pass
        };
        history
            .split(rayon::current_num_threads())
            .into_par_iter()
            .map(part)
            .reduce(empty, PartialCounts::merge)
    }

    fn add(
        &mut self,
        listing: &Listing,
        moments: Range<usize>,
        questions: &[SampledSearch],
        cues: &HashMap<SearchPrefilter, Vec<usize>>,
    ) {
        self.titles[moments.start].count(listing, 1);
        self.titles[moments.end].count(listing, -1);
        if moments.start == 0 {
            self.finance.add(listing);
        }
        let words = listing.words.iter().copied().map(SearchPrefilter::Word);
        let all = words.chain([
            SearchPrefilter::Category(listing.category),
            SearchPrefilter::Seller(listing.seller_id),
        ]);
        let cued = all.filter_map(|cue| cues.get(&cue)).flatten().copied();
        self.cued.extend(cued.filter(|&place| moments.contains(&questions[place].moment)));
        self.cued.sort_unstable();
        self.cued.dedup();
        for place in self.cued.drain(..) {
            self.tallies[place].add(&questions[place].search, listing);
        }
    }

    fn merge(mut self, other: PartialCounts) -> PartialCounts {
        self.tallies
            .par_iter_mut()
            .zip(other.tallies)
            .for_each(|(ours, theirs)| ours.merge(theirs));
        for (ours, theirs) in self.titles.iter_mut().zip(other.titles) {
            *ours = [*ours, theirs].into_iter().sum();
        }
        self.finance.merge(other.finance);
        self
    }
}
