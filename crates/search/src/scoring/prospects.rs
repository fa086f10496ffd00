//! The docs that might reach a score, found from the postings alone.
//!
//! No query scores more than the sum of its words and its constants. The scorer would ask every word
//! about every match, where here each posting is read once.
//!
//! With one word, a posting's frequency and its block's [`Impact`] give a ceiling, so most lengths
//! are never fetched, and whole blocks are passed over. With several, their scores are added up a
//! window of docs at a time, and the words too common to matter are taken at their most, unread.

use std::collections::BTreeMap;
use std::slice::from_ref;

use snapdex_query::{Bool, Query};
use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Doc, Impact, Postings};

use super::bm25::{Bm25, Formula};
use super::statistics::Weights;
use crate::deadline::Deadline;
use crate::matching::Compiler;

/// Sums are rounded otherwise here than by the scorer, which this more than makes up for.
const SLACK: f32 = 0.999;
/// Words go unread for as long as, together, they could give no more than this share of a hit's score.
const UNREAD_SHARE: f32 = 0.5;
/// Scoring one word of one match costs about as much as reading so many postings.
const POSTINGS_A_SCORE: u64 = 3;
const WINDOW_DOCS: usize = 8192;
/// Prospects are handed over in batches of about so many, so that the score to reach can rise.
const BATCH_DOCS: usize = 32;

/// The prospects of one part, in ascending order.
pub(crate) struct Prospects<'a> {
    /// By descending weight.
    words: Vec<Word<'a>>,
    /// The most that a doc can score by anything else.
    rest: f32,
    sums: Vec<f32>,
    touched: Vec<u32>,
}

struct Word<'a> {
    postings: Box<Postings<'a>>,
    /// The next doc's place in the present block.
    place: usize,
    formula: Formula<'a>,
    /// Those of the present block, if they have been worked out.
    scores: Vec<f32>,
}

impl<'a> Prospects<'a> {
    pub fn new(query: &Query, weights: &Weights, part: Compiler<'a>) -> Self {
        let (mut boosts, mut rest) = (BTreeMap::new(), 0.0);
        add_up(query, weights, &mut boosts, &mut rest);
        let words = boosts.into_iter().filter_map(|((field, word), boost)| {
            let postings = Box::new(part.postings(field, word)?);
            let bm25 = weights.bm25(field, from_ref(word), boost);
            let formula = Formula::new(bm25, part.reader.lengths(field));
            Some(Word { postings, place: 0, formula, scores: Vec::new() })
        });
        let mut words: Vec<_> = words.collect();
        words.sort_by(|a, b| b.most().total_cmp(&a.most()));
        Prospects { words, rest, sums: Vec::new(), touched: Vec::new() }
    }

    /// Whether reading the postings is likely to cost less than scoring so many matches.
    pub fn is_cheaper_than(&self, matches: u64) -> bool {
        let postings: u64 = self.words.iter().map(|word| u64::from(word.postings.len())).sum();
        postings <= POSTINGS_A_SCORE * matches * self.words.len() as u64
    }

    /// Whether a doc needs one of the words to reach this score.
    pub fn has_all_that_reach(&self, least: f32) -> bool {
        let most: f32 = self.words.iter().map(|word| word.most()).sum();
        let cannot_overflow = (2.0 * (most + self.rest)).is_finite();
        cannot_overflow && least.is_normal() && self.rest < least * SLACK
    }

    /// Passes over the docs before `first`.
    pub fn begin_at(&mut self, first: Doc) {
        self.words.retain_mut(|word| word.postings.seek(first).map(|at| word.place = at).is_some());
    }

    /// Replaces `docs` with the next prospects of scoring `least`, or says that there are no more.
    pub fn next(&mut self, least: f32, docs: &mut Vec<Doc>, deadline: &Deadline) -> Result<bool> {
        while let Some(word) =
            self.words.pop_if(|word| self.rest + word.most() < least * UNREAD_SHARE)
        {
            self.rest += word.most();
        }
        let needed = least * SLACK - self.rest;
        docs.clear();
        while docs.len() < BATCH_DOCS && !self.words.is_empty() {
            match &mut self.words[..] {
                [only] => only.take_block(needed, docs),
                _ => self.take_window(needed, docs),
            }
            deadline.spend(Postings::BLOCK_DOCS * self.words.len())?;
            self.words.retain(|word| word.doc().is_some());
        }
        Ok(!docs.is_empty())
    }

    fn take_window(&mut self, needed: f32, docs: &mut Vec<Doc>) {
        let first = self.words.iter().filter_map(Word::doc).min().unwrap_or_default();
        self.sums.resize(WINDOW_DOCS, 0.0);
        for word in &mut self.words {
            word.each_before(Doc(first.0.saturating_add(WINDOW_DOCS as u32)), |doc, score| {
                let slot = doc.0.wrapping_sub(first.0) % WINDOW_DOCS as u32;
                self.sums[slot as usize] += score;
                self.touched.push(slot);
            });
        }
        let start = docs.len();
        for slot in self.touched.drain(..) {
            if std::mem::take(&mut self.sums[slot as usize]) >= needed {
                docs.push(Doc(first.0 + slot));
            }
        }
        docs[start..].sort_unstable();
    }
}

/// Adds up the boosts of each word of a query, and the most that all else in it could score.
fn add_up<'q>(
    query: &'q Query,
    weights: &Weights,
    boosts: &mut BTreeMap<(FieldId, &'q String), f32>,
    rest: &mut f32,
) {
    match query {
        Query::Word { field, word, boost } => *boosts.entry((*field, word)).or_default() += boost,
        Query::Phrase { field, words, boost } => {
            *rest += weights.bm25(*field, words, *boost).most()
        }
        Query::Constant { score, .. } => *rest += score,
        Query::Bool(Bool { must, should, .. }) => {
            must.iter().chain(should).for_each(|it| add_up(it, weights, boosts, rest));
        }
        Query::DisMax { queries, .. } => {
            queries.iter().for_each(|it| add_up(it, weights, boosts, rest));
        }
        _ => {}
    }
}

impl Word<'_> {
    fn most(&self) -> f32 {
        self.formula.bm25.most()
    }

    fn doc(&self) -> Option<Doc> {
        self.postings.docs().get(self.place).copied()
    }

    /// Takes the prospects that are left in this block, and moves to the next that may have any.
    fn take_block(&mut self, needed: f32, prospects: &mut Vec<Doc>) {
        let (bm25, impact) = (self.formula.bm25, self.postings.impact());
        let is_enough = |frequency| ceiling(bm25, impact, frequency) >= needed;
        let least = (1..=4).find(|&frequency| is_enough(frequency)).unwrap_or(5);
        let (docs, frequencies) = self.postings.docs_and_frequencies();
        for (docs, frequencies) in
            docs[self.place..].chunks(16).zip(frequencies[self.place..].chunks(16))
        {
            if frequencies.iter().fold(false, |any, &frequency| any | (frequency >= least)) {
                let enough = docs.iter().zip(frequencies).filter(|&(_, &it)| it >= least);
                prospects.extend(
                    enough.filter(|&(_, &it)| it == 1 || is_enough(it)).map(|(doc, _)| doc),
                );
            }
        }
        let best = |impact: Impact| ceiling(bm25, impact, impact.most_frequent);
        self.postings
            .next_block_with(|impact| best(impact).max(ceiling(bm25, impact, 1)) >= needed);
        self.place = 0;
    }

    /// Visits the docs before `end`, with their scores.
    fn each_before(&mut self, end: Doc, mut each: impl FnMut(Doc, f32)) {
        while self.doc().is_some_and(|doc| doc < end) {
            let (docs, frequencies) = self.postings.docs_and_frequencies();
            if self.scores.is_empty() {
                self.formula.apply(docs, frequencies, &mut self.scores);
            }
            let left = docs[self.place..].iter().zip(&self.scores[self.place..]);
            self.place += left
                .take_while(|&(&doc, _)| doc < end)
                .map(|(&doc, &score)| each(doc, score))
                .count();
            if self.place == docs.len() {
                self.postings.next_block();
                self.place = 0;
                self.scores.clear();
            }
        }
    }
}

/// The most that a doc of a block can score if it has the word so often.
#[inline]
fn ceiling(bm25: Bm25, impact: Impact, frequency: u32) -> f32 {
    bm25.score(frequency, if frequency > 1 { impact.shortest_repeating } else { impact.shortest })
}
