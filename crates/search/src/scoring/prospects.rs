//! The docs that might reach a score, found without reading any doc's length.
//!
//! A length is a cache miss, and a frequency is not. So each posting is given a ceiling, from its
//! frequency and its block's [`Impact`]. No query scores more than the sum of its words and its
//! constants, so a doc whose ceilings add up to less than the worst hit need not be scored.
//!
//! With one word, whole blocks are passed over. With several, ceilings are added up a window of docs
//! at a time, and the words too common to matter are taken at their most without being read.

use std::slice::from_ref;

use snapdex_query::Query;
use snapdex_schema::Result;
use snapdex_segment::{Doc, Impact, Postings};

use super::bm25::Bm25;
use super::statistics::Weights;
use crate::deadline::Deadline;
use crate::matching::Compiler;

/// Sums of ceilings are rounded otherwise than sums of scores, which this more than makes up for.
const SLACK: f32 = 0.999;
/// Words go unread for as long as, together, they could give no more than this share of a hit's score.
const UNREAD_SHARE: f32 = 0.25;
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
    bm25: Bm25,
}

impl<'a> Prospects<'a> {
    pub fn new(query: &Query, weights: &Weights, part: Compiler<'a>) -> Self {
        let (words, rest, sums, touched) = Default::default();
        let mut prospects = Prospects { words, rest, sums, touched };
        prospects.add(query, weights, part);
        prospects.words.sort_by(|a, b| b.bm25.most().total_cmp(&a.bm25.most()));
        prospects
    }

    fn add(&mut self, query: &Query, weights: &Weights, part: Compiler<'a>) {
        match query {
            Query::Word { field, word, boost } => {
                let postings = part.postings(*field, word).map(Box::new);
                let bm25 = weights.bm25(*field, from_ref(word), *boost);
                self.words.extend(postings.map(|postings| Word { postings, place: 0, bm25 }));
            }
            Query::Phrase { field, words, boost } => {
                self.rest += weights.bm25(*field, words, *boost).most();
            }
            Query::Constant { score, .. } => self.rest += score,
            Query::Bool(bool) => {
                bool.must.iter().chain(&bool.should).for_each(|it| self.add(it, weights, part));
            }
            Query::DisMax { queries, .. } => {
                queries.iter().for_each(|it| self.add(it, weights, part))
            }
            _ => {}
        }
    }

    /// How many postings there are to read at most.
    pub fn postings(&self) -> u64 {
        self.words.iter().map(|word| u64::from(word.postings.len())).sum()
    }

    /// Whether a doc needs one of the words to reach this score.
    pub fn has_all_that_reach(&self, least: f32) -> bool {
        let most: f32 = self.words.iter().map(|word| word.bm25.most()).sum();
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
            self.words.pop_if(|word| self.rest + word.bm25.most() < least * UNREAD_SHARE)
        {
            self.rest += word.bm25.most();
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
            word.each_before(Doc(first.0.saturating_add(WINDOW_DOCS as u32)), |doc, ceiling| {
                let slot = doc.0.wrapping_sub(first.0) % WINDOW_DOCS as u32;
                self.sums[slot as usize] += ceiling;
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

impl Word<'_> {
    fn doc(&self) -> Option<Doc> {
        self.postings.docs().get(self.place).copied()
    }

    /// Takes the prospects that are left in this block, and moves to the next that may have any.
    fn take_block(&mut self, needed: f32, prospects: &mut Vec<Doc>) {
        let (bm25, impact) = (self.bm25, self.postings.impact());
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

    /// Visits the docs before `end`, with their ceilings.
    fn each_before(&mut self, end: Doc, mut each: impl FnMut(Doc, f32)) {
        while self.doc().is_some_and(|doc| doc < end) {
            let (bm25, impact) = (self.bm25, self.postings.impact());
            let once = ceiling(bm25, impact, 1);
            let (docs, frequencies) = self.postings.docs_and_frequencies();
            let left = docs.iter().zip(frequencies).skip(self.place);
            for (&doc, &frequency) in left.take_while(|&(&doc, _)| doc < end) {
                each(doc, if frequency == 1 { once } else { ceiling(bm25, impact, frequency) });
                self.place += 1;
            }
            if self.place == docs.len() {
                self.postings.next_block();
                self.place = 0;
            }
        }
    }
}

/// The most that a doc of a block can score if it has the word so often.
#[inline]
fn ceiling(bm25: Bm25, impact: Impact, frequency: u32) -> f32 {
    bm25.score(frequency, if frequency > 1 { impact.shortest_repeating } else { impact.shortest })
}
