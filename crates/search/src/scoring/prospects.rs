//! The docs that might reach a score, found from the postings alone.
//!
//! No query scores more than the sum of its words and its constants. The scorer would ask every word
//! about every match, where here each posting is read once.
//!
//! With one word, a posting's frequency and its block's impact give a ceiling, so most lengths
//! are never fetched, and whole blocks are passed over. With several, a window of docs at a time goes
//! through three ceilings, each dearer and lower than the last:
//!
//! 1. the sum of its words as if it were one word long;
//! 2. the same at its real length;
//! 3. the same with the real scores of the words too common to be read, which had counted at their most.
//!
//! # Why no hit is lost to rounding
//!
//! In exact arithmetic each ceiling is at least the doc's score. But both are computed in `f32`, and
//! by different operations, so a doc is dropped only if its ceiling misses the threshold by a margin.
//! The margin comes from a forward error analysis, as Lucene's `MathUtil.sumUpperBound` does. Let
//! the query have `n` scoring clauses, and let `W` be the sum of their weights and constants, which
//! no exact score or partial sum of scores exceeds. In units of `u·W`, with `u` the unit roundoff:
//!
//! | what is rounded | error |
//! |---|---|
//! | the scores of the words, by the scorer and again here (see [`super::bm25`]) | 2 × 12 |
//! | the scorer's sum for each compound clause | 2n |
//! | the boosts of a word that the query repeats, added up and weighted | n + 2 |
//! | a ceiling's factors: [`once`](super::bm25::Bm25::once), gain and length ratio | 40 |
//! | a ceiling's sum, with up to two terms for each word | 2n |
//! | the constants; the unread weights, added and taken off again; the threshold | 3n + 4 |
//!
//! A ceiling is made only of products, quotients and sums of positive numbers, so each rounding takes
//! at most a share `u` off it, which is why a large gain does not magnify an earlier error.

use std::collections::BTreeMap;
use std::slice::from_ref;

use snapdex_query::{Bool, Query};
use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Doc, Postings};

use super::bm25::{Formula, SCORE_ROUNDINGS, UNIT_ROUNDOFF};
use super::statistics::Weights;
use crate::deadline::Deadline;
use crate::matching::{Compiler, Cursor};

/// Words go unread for as long as, together, they could give no more than this share of a hit's score,
const UNREAD_SHARE: f32 = 0.45;
/// or this share, if a word has so many times the docs of those that are left.
const COMMON_SHARE: (f32, u64) = (0.85, 3);
/// Scoring one word of one match costs about as much as reading so many postings.
const POSTINGS_A_SCORE: u64 = 3;
/// One in so many postings is read for a first look, and no more than this.
const SCOUT_RATIO: usize = 32;
const MOST_SCOUTED: usize = 2048;
/// The most docs that a first look puts forward.
const LIKELIEST: usize = 256;
const WINDOW_DOCS: usize = 16384;
/// Prospects are handed over in batches of about so many, so that the score to reach can rise.
const BATCH_DOCS: usize = 32;

/// The prospects of one part, in ascending order.
pub(crate) struct Prospects<'a> {
    /// By descending weight.
    words: Vec<Word<'a>>,
    /// By ascending weight. They are asked only about the docs that the others put forward.
    unread: Vec<(Box<Cursor<'a>>, Formula<'a>)>,
    /// One formula for each field, for the sake of its lengths.
    fields: Vec<Formula<'a>>,
    /// The most that a doc can score by anything but words.
    rest: f32,
    /// The most by which rounding can leave a ceiling below the score that it bounds.
    margin: f32,
    sums: Vec<f32>,
    touched: Vec<Doc>,
    /// For each prospect, the most that it can score by words.
    ceilings: Vec<f32>,
}

struct Word<'a> {
    postings: Box<Postings<'a>>,
    /// The next doc's place in the present block.
    place: usize,
    formula: Formula<'a>,
}

impl<'a> Prospects<'a> {
    pub fn new(query: &Query, weights: &Weights, part: Compiler<'a>) -> Self {
        let mut clauses = Clauses::default();
        clauses.add(query, weights);
        let Clauses { boosts, rest, count } = clauses;
        let formula = |field, word, boost| {
            Formula::new(weights.bm25(field, from_ref(word), boost), part.reader.lengths(field))
        };
        let (mut words, mut fields) = (Vec::new(), BTreeMap::new());
        for ((field, word), boost) in boosts {
            let Some(postings) = part.postings(field, word) else { continue };
            fields.entry(field).or_insert_with(|| formula(field, word, 1.0));
            let formula = formula(field, word, boost);
            words.push(Word { postings: Box::new(postings), place: 0, formula });
        }
        words.sort_by(|a, b| b.most().total_cmp(&a.most()));
        let (unread, sums, touched, ceilings) = Default::default();
        let fields = fields.into_values().collect();
        let margin = rounding_margin(count, rest + words.iter().map(Word::most).sum::<f32>());
        Prospects { words, unread, fields, rest, margin, sums, touched, ceilings }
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
        cannot_overflow && least.is_normal() && self.rest < least - self.margin
    }

    /// The docs that score most by the rarest words alone, best first. They are likely to be hits,
    /// so their scores are a high bar to begin with. There are none if that would save little.
    pub fn likeliest(&mut self) -> Vec<Doc> {
        let postings: usize = self.words.iter().map(|word| word.postings.len() as usize).sum();
        if self.words.len() < 2 || postings < SCOUT_RATIO * Postings::BLOCK_DOCS {
            return Vec::new();
        }
        let (most, mut docs, mut scores) =
            (MOST_SCOUTED.min(postings / SCOUT_RATIO), vec![], vec![]);
        for word in &mut self.words {
            let mut postings = word.postings.restart();
            while docs.len() < most && postings.next_block() {
                let (block, frequencies) = postings.docs_and_frequencies();
                word.formula.apply(block, frequencies, &mut scores);
                docs.extend_from_slice(block);
            }
        }
        let mut sums: Vec<_> = docs.into_iter().zip(scores).collect();
        sums.sort_by_key(|&(doc, _)| doc);
        sums.dedup_by(|(doc, score), (same, sum)| (doc == same).then(|| *sum += *score).is_some());
        if sums.len() > LIKELIEST {
            sums.select_nth_unstable_by(LIKELIEST, |a, b| b.1.total_cmp(&a.1));
            sums.truncate(LIKELIEST);
        }
        sums.sort_unstable_by(|a, b| b.1.total_cmp(&a.1));
        sums.into_iter().map(|(doc, _)| doc).collect()
    }

    /// Passes over the docs before `first`.
    pub fn begin_at(&mut self, first: Doc) {
        self.words.retain_mut(|word| word.postings.seek(first).map(|at| word.place = at).is_some());
    }

    /// Replaces `docs` with the next prospects of scoring `least`, or says that there are no more.
    pub fn next(&mut self, least: f32, docs: &mut Vec<Doc>, deadline: &Deadline) -> Result<bool> {
        let least = least - self.margin;
        let by_words = least - self.rest;
        let unread = self.leave_unread(least);
        docs.clear();
        while docs.is_empty() && !self.words.is_empty() {
            self.ceilings.clear();
            let is_alone = self.words.len() == 1 && self.unread.is_empty();
            while docs.len() < BATCH_DOCS && !self.words.is_empty() {
                match is_alone {
                    true => self.words[0].take_block(by_words, docs),
                    false => self.take_window(by_words - unread, docs, deadline)?,
                }
                deadline.spend(Postings::BLOCK_DOCS * self.words.len())?;
                self.words.retain(|word| word.doc().is_some());
            }
            if !is_alone {
                self.apply_lengths(docs, deadline)?;
                self.ask_unread(by_words, unread, docs, deadline)?;
            }
        }
        Ok(!docs.is_empty())
    }

    /// Stops reading the words that matter too little, and gives the most that all such could score.
    fn leave_unread(&mut self, least: f32) -> f32 {
        let mut unread = self.unread.iter().map(|(_, formula)| formula.bm25.most()).sum();
        while let Some((last, others)) = self.words.split_last() {
            let others: u64 = others.iter().map(|word| u64::from(word.postings.len())).sum();
            let is_common = u64::from(last.postings.len()) > COMMON_SHARE.1 * others;
            let most = least * if is_common { COMMON_SHARE.0 } else { UNREAD_SHARE };
            let Some(word) = self.words.pop_if(|it| self.rest + unread + it.most() < most) else {
                break;
            };
            unread += word.most();
            self.unread.push((Box::new(Cursor::new(*word.postings)), word.formula));
        }
        unread
    }

    /// Appends the docs of the next window whose first ceilings are enough, and those ceilings.
    fn take_window(&mut self, needed: f32, docs: &mut Vec<Doc>, deadline: &Deadline) -> Result<()> {
        debug_assert!(needed > 0.0, "a doc that has no word that is read could be a hit");
        let first = self.words.iter().filter_map(Word::doc).min().unwrap_or_default();
        let end = Doc(first.0.saturating_add(WINDOW_DOCS as u32));
        self.sums.resize(WINDOW_DOCS, 0.0);
        let sums = &mut self.sums[..WINDOW_DOCS];
        self.touched.clear();
        for word in &mut self.words {
            let touched = self.touched.len();
            word.add_before(end, sums, &mut self.touched);
            deadline.spend(self.touched.len() - touched)?;
        }
        // Few are enough, so a branch for each is well predicted.
        let mut found = Vec::new();
        for &doc in &self.touched {
            let sum = std::mem::take(&mut sums[doc.index() % WINDOW_DOCS]);
            if sum >= needed {
                found.push((doc, sum));
            }
        }
        found.sort_by_key(|&(doc, _)| doc);
        docs.extend(found.iter().map(|&(doc, _)| doc));
        self.ceilings.extend(found.iter().map(|&(_, sum)| sum));
        Ok(())
    }

    /// Lowers the ceilings by what a word loses at each doc's length, in the field where that is least.
    fn apply_lengths(&mut self, docs: &[Doc], deadline: &Deadline) -> Result<()> {
        let mut ratios = vec![0.0; docs.len()];
        for formula in &mut self.fields {
            deadline.spend(docs.len())?;
            formula.raise_to_length_ratios(docs, &mut ratios);
        }
        self.ceilings.iter_mut().zip(ratios).for_each(|(ceiling, ratio)| *ceiling *= ratio);
        Ok(())
    }

    /// Keeps the docs that still have what is `needed`, as the words that were not read are asked.
    fn ask_unread(
        &mut self,
        needed: f32,
        mut unread: f32,
        docs: &mut Vec<Doc>,
        deadline: &Deadline,
    ) -> Result<()> {
        let (mut frequencies, mut scores) = (Vec::new(), Vec::new());
        keep_reaching(needed - unread, docs, &mut self.ceilings);
        for (cursor, formula) in self.unread.iter_mut().rev() {
            if docs.is_empty() {
                break;
            }
            deadline.spend(docs.len())?;
            cursor.frequencies(docs, &mut frequencies);
            scores.clear();
            formula.apply(docs, &frequencies, &mut scores);
            self.ceilings.iter_mut().zip(&scores).for_each(|(ceiling, score)| *ceiling += score);
            unread -= formula.bm25.most();
            keep_reaching(needed - unread, docs, &mut self.ceilings);
        }
        Ok(())
    }
}

/// The sum of the errors in this module's table, for so many clauses of this total weight.
fn rounding_margin(clauses: usize, total_weight: f32) -> f32 {
    // A result that underflows is off by up to 2⁻¹⁵⁰ whatever its size, and a gain is below 2³². A
    // margin for at least this weight covers that too.
    const MIN_WEIGHT: f32 = 1e-20;
    let roundings = 2.0 * SCORE_ROUNDINGS + 46.0 + 8.0 * clauses as f32;
    // The table leaves out errors of errors, which are below the errors while `roundings·u < 1/2`.
    debug_assert!(roundings * UNIT_ROUNDOFF < 0.5);
    2.0 * roundings * UNIT_ROUNDOFF * total_weight.max(MIN_WEIGHT)
}

fn keep_reaching(needed: f32, docs: &mut Vec<Doc>, ceilings: &mut Vec<f32>) {
    let mut kept = 0;
    for at in 0..docs.len() {
        (docs[kept], ceilings[kept]) = (docs[at], ceilings[at]);
        kept += usize::from(ceilings[kept] >= needed);
    }
    docs.truncate(kept);
    ceilings.truncate(kept);
}

/// The scoring clauses of a query, taken as if all their scores were added up.
#[derive(Default)]
struct Clauses<'q> {
    /// The sum of each word's boosts.
    boosts: BTreeMap<(FieldId, &'q String), f32>,
    /// The most that all else could score.
    rest: f32,
    /// How many clauses there are, including those that only hold others.
    count: usize,
}

impl<'q> Clauses<'q> {
    fn add(&mut self, query: &'q Query, weights: &Weights) {
        self.count += 1;
        match query {
            Query::Word { field, word, boost } => {
                *self.boosts.entry((*field, word)).or_default() += boost;
            }
            Query::Phrase { field, words, boost } => {
                self.rest += weights.bm25(*field, words, *boost).most();
            }
            Query::Constant { score, .. } => self.rest += score,
            Query::Bool(Bool { must, should, .. }) => {
                must.iter().chain(should).for_each(|it| self.add(it, weights));
            }
            // The tie breaker is at most 1, so this scores no more than the sum.
            Query::DisMax { queries, .. } => queries.iter().for_each(|it| self.add(it, weights)),
            Query::All
            | Query::None
            | Query::Terms { .. }
            | Query::Range { .. }
            | Query::Exists(_)
            | Query::Ids(_) => {}
        }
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
        let is_enough = |frequency| bm25.ceiling(impact, frequency) >= needed;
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
        self.postings.next_block_with(|impact| bm25.ceiling_of(impact) >= needed);
        self.place = 0;
    }

    /// Adds its first ceiling to the sum of each doc before `end`, and notes the doc as touched.
    #[inline]
    fn add_before(&mut self, end: Doc, sums: &mut [f32], touched: &mut Vec<Doc>) {
        let (once, sums) = (self.formula.bm25.once(1), &mut sums[..WINDOW_DOCS]);
        while self.doc().is_some_and(|doc| doc < end) {
            let (docs, frequencies) = self.postings.docs_and_frequencies();
            let is_whole = docs.last() < Some(&end);
            let stop = if is_whole { docs.len() } else { docs.partition_point(|&doc| doc < end) };
            let (docs, frequencies) = (&docs[self.place..stop], &frequencies[self.place..stop]);
            let (mut repeating, mut len) = ([0; Postings::BLOCK_DOCS], 0);
            for (place, (doc, &frequency)) in docs.iter().zip(frequencies).enumerate() {
                sums[doc.index() % WINDOW_DOCS] += once;
                repeating[len % Postings::BLOCK_DOCS] = place as u8;
                len += usize::from(frequency > 1);
            }
            for place in repeating[..len].iter().map(|&place| usize::from(place)) {
                let gain = self.formula.gain(docs[place], frequencies[place]);
                sums[docs[place].index() % WINDOW_DOCS] += once * (gain - 1.0);
            }
            touched.extend_from_slice(docs);
            self.place = stop;
            if is_whole {
                self.postings.next_block();
                self.place = 0;
            }
        }
    }
}
