//! Champion lists: the docs of a segment that score best for one term, at any snapshot (Manning,
//! Raghavan and Schütze, "Introduction to Information Retrieval", section 7.1.3). Unlike in the
//! book, the results are exact.
//!
//! In short texts, thousands of docs tie for a term's last hit, and score bounds cannot separate
//! them: each needs its length read, and then its key. But which docs are best hardly depends on
//! the snapshot. The term's weight scales all scores alike, and the mean length changes slowly. So
//! the best docs are cached, hidden or not, with their frequencies and lengths:
//!
//! - every doc that scores at least nearly as much as the n-th best;
//! - but of those with one frequency and one length, which always tie, only the first n by key.
//!
//! Every omitted doc therefore ranks behind n cached docs, as long as the mean length stays close.
//! If enough docs are visible in each such set of n, no omitted doc can be a hit.
//!
//! With result caches off, the lists of heavy terms are [summaries](crate::summary).

use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;

use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Doc, Part, PartId, View};

use super::bm25::{Bm25, SCORE_ROUNDINGS, UNIT_ROUNDOFF};
use crate::cache::{CacheKey, IndexCacheHandle};
use crate::matching::QueryCompiler;
use crate::summary::{HeavyTerm, Sweep, advance};

/// Docs that score at least this fraction of the n-th best score are cached too.
const MIN_SCORE_RATIO: f32 = 0.99;
/// The mean length may change by this fraction. No score changes by more, so the gap between cached
/// and omitted docs cannot close.
const MAX_MEAN_LENGTH_DRIFT: f32 = 0.002;
/// A doc that is not a candidate either scores less than the last hit by this fraction, or ranks
/// behind as many candidates with its own frequency and length as there are hits.
pub(crate) const CHAMPION_MARGIN: f32 = 0.005;
/// Below this score, at a weight of 1, rounding errors could close the gap.
const MIN_SCORE: f32 = 0.01;
// Take a doc that was left out and the n-th best, whose score was `s`. The first scored under
// `MIN_SCORE_RATIO·s`. A change in the mean length moves each exact score by at most the same
// fraction. Each of the two docs is also scored twice, then and now, with the error that `bm25`
// computes.
const _: () = assert!(
    (1.0 - CHAMPION_MARGIN
        - MIN_SCORE_RATIO * (1.0 + MAX_MEAN_LENGTH_DRIFT) / (1.0 - MAX_MEAN_LENGTH_DRIFT))
        * MIN_SCORE
        > 4.0 * SCORE_ROUNDINGS * UNIT_ROUNDOFF,
    "a doc that was left out could come too close to one that was kept"
);
/// No list is cached for more than `MAX_HITS` hits, or if more than `MAX_DOCS` docs nearly tie.
const MAX_HITS: usize = 128;
const MAX_DOCS: usize = 4096;
/// Building a list reads every posting. That pays only if the term has at least this many docs per
/// hit.
const MIN_DOCS_PER_HIT: u64 = 8;

/// One term's best docs in one segment.
struct ChampionList {
    /// Best first, and then by key.
    docs: Vec<ChampionDoc>,
    /// Each range holds n docs that some omitted docs rank behind. Each must have enough visible
    /// docs.
    guards: Vec<Range<usize>>,
    /// The n of the module's documentation.
    depth: usize,
    formula: Bm25,
}

#[derive(Clone, Copy)]
struct ChampionDoc {
    doc: Doc,
    frequency: u32,
    length: u32,
    score: f32,
}

struct ChampionCacheEntry {
    part: PartId,
    field: FieldId,
    term: Box<str>,
    /// `None` after the first search, since most terms are never asked for again.
    champions: Option<ChampionList>,
}

/// The BM25 weight of a query that is a single term.
#[derive(Clone, Copy)]
pub(crate) struct SingleTermWeight<'a> {
    pub(super) field: FieldId,
    pub(super) term: &'a str,
    pub(super) bm25: Bm25,
}

impl SingleTermWeight<'_> {
    /// Visible docs with their scores that include the part's best `hits` hits, if the champion
    /// list can supply them. `matches` is the term's number of matches in the part.
    pub fn candidates(
        self,
        (part, view): (QueryCompiler, &View),
        (hits, matches): (usize, u64),
        cache: IndexCacheHandle,
    ) -> Result<Option<(Vec<Doc>, Vec<f32>)>> {
        let is_fit = matches!(view.part(), Part::Segment(_))
            && hits <= MAX_HITS
            && matches >= MIN_DOCS_PER_HIT * hits as u64
            // The bound on rounding errors holds while nothing underflows or overflows.
            && (1e-9..1e9).contains(&self.bm25.weight());
        if !is_fit || depth(8, hits, view) > MAX_DOCS / 4 {
            return Ok(None);
        }
        if cache.uses_summaries() {
            let summary = self.summary(part, view, (hits, matches), cache)?;
            let candidates = summary.and_then(|it| it.candidates(self.bm25, view, hits));
            return Ok(candidates.inspect(|_| cache.record_summary_hit()));
        }
        let entry = self.entry(part, view, (hits, matches), cache)?;
        Ok(entry.and_then(|entry| entry.champions.as_ref()?.candidates(self.bm25, view, hits)))
    }

    fn summary(
        self,
        part: QueryCompiler,
        view: &View,
        (hits, matches): (usize, u64),
        cache: IndexCacheHandle,
    ) -> Result<Option<Arc<ChampionList>>> {
        let SingleTermWeight { field, term, bm25 } = self;
        let limits = cache.limits().summaries;
        if matches < limits.min_term_docs || view.part().len() < limits.min_segment_docs {
            return Ok(None);
        }
        let Some(heavy) = HeavyTerm::find(cache, &[view], (field, term), matches, part.deadline)?
        else {
            return Ok(None);
        };
        // Rounding makes a shape last while docs are hidden and the mean length drifts.
        let depth = depth(8, hits, view).max(3 * hits).next_multiple_of(hits.max(1));
        let mut shape = CacheKey::default();
        (depth, bm25.rounded(MAX_MEAN_LENGTH_DRIFT / 2.0)).hash(&mut shape);
        let sweep = Sweep::<ChampionList>::open(&heavy, &shape);
        if let Some(list) = sweep.summary() {
            return Ok(list.formula.is_close_to(bm25, MAX_MEAN_LENGTH_DRIFT).then_some(list));
        }
        advance(&[sweep], matches, |term, _| {
            let list = ChampionList::find(SingleTermWeight { field, term, bm25 }, part, depth)?;
            let size_bytes = size_of_val(&list.docs[..]) + size_of_val(&list.guards[..]);
            Ok(vec![Some((list, size_bytes))])
        });
        Ok(None)
    }

    fn entry(
        self,
        part: QueryCompiler,
        view: &View,
        (hits, matches): (usize, u64),
        cache: IndexCacheHandle,
    ) -> Result<Option<Arc<ChampionCacheEntry>>> {
        let SingleTermWeight { field, term, bm25 } = self;
        let address = view.part().address();
        let Some(slot) = cache.slot((address, field, term), matches) else { return Ok(None) };
        let fits = |it: &ChampionCacheEntry| {
            (it.part.address(), it.field, &*it.term) == (address, field, term)
        };
        let depth = |quarters| depth(quarters, hits, view);
        let serves = |it: &ChampionList| {
            it.depth >= depth(5) && it.formula.is_close_to(bm25, MAX_MEAN_LENGTH_DRIFT)
        };
        let champions = match slot.find(fits) {
            Some(entry) if entry.champions.as_ref().is_some_and(serves) => return Ok(Some(entry)),
            Some(_) => Some(ChampionList::find(self, part, depth(8))?),
            None => None,
        };
        let docs = champions.as_ref().map_or(0, |it| it.docs.capacity());
        let entry = Arc::new(ChampionCacheEntry {
            part: view.part().id(),
            field,
            term: term.into(),
            champions,
        });
        slot.insert(entry.clone(), term.len() + docs * size_of::<ChampionDoc>());
        Ok(Some(entry))
    }
}

/// How many docs have so many quarters of `hits` visible ones among them. That leaves room for more
/// docs to be hidden than are hidden now.
fn depth(quarters: u64, hits: usize, view: &View) -> usize {
    (quarters * hits as u64 * u64::from(view.part().len()) / 4 / view.count()) as usize
}

impl ChampionList {
    fn find(term_weight: SingleTermWeight, part: QueryCompiler, depth: usize) -> Result<Self> {
        let formula = term_weight.bm25.unweighted();
        let mut champions = ChampionList { docs: Vec::new(), guards: Vec::new(), depth, formula };
        let Some(mut postings) = part.postings(term_weight.field, term_weight.term)? else {
            return Ok(champions);
        };
        let column = part.reader.lengths(term_weight.field);
        let mut lengths = Vec::new();
        let mut threshold = 0.0;
        let mut room = 4 * depth;
        while postings.next_block_with(|impact| formula.block_bound(impact) >= threshold) {
            let (docs, frequencies) = postings.docs_and_frequencies();
            part.deadline.spend(docs.len())?;
            column.gather(docs, &mut lengths)?;
            for ((&doc, &frequency), &length) in docs.iter().zip(frequencies).zip(&lengths) {
                let score = formula.score(frequency, length);
                if score >= threshold {
                    champions.docs.push(ChampionDoc { doc, frequency, length, score });
                }
            }
            if champions.docs.len() >= room {
                threshold = champions.drop_worst();
                if champions.docs.len() > MAX_DOCS {
                    champions.break_ties(part)?;
                }
                room = room.max(2 * champions.docs.len());
            }
        }
        let threshold = champions.drop_worst();
        champions.break_ties(part)?;
        if threshold < MIN_SCORE || champions.docs.len() > MAX_DOCS {
            // No view can pass this guard.
            champions.docs = Vec::new();
            champions.guards = Vec::from([Range::default()]);
        }
        Ok(champions)
    }

    /// Drops the docs that score well below the n-th best, and returns the least score that is
    /// kept.
    fn drop_worst(&mut self) -> f32 {
        if self.docs.len() < self.depth {
            return 0.0;
        }
        let by_score = |a: &ChampionDoc, b: &ChampionDoc| b.score.total_cmp(&a.score);
        let threshold =
            MIN_SCORE_RATIO * self.docs.select_nth_unstable_by(self.depth - 1, by_score).1.score;
        self.docs.retain(|it| it.score >= threshold);
        threshold
    }

    /// Sorts the docs, and drops each that ranks behind n docs with the same frequency and length.
    fn break_ties(&mut self, part: QueryCompiler) -> Result<()> {
        let keys = part.reader.keys();
        let mut all = std::mem::take(&mut self.docs);
        let kind = |it: &ChampionDoc| (it.frequency, it.length);
        all.sort_unstable_by(|a, b| b.score.total_cmp(&a.score).then(kind(a).cmp(&kind(b))));
        self.guards.clear();
        self.guards.push(0..self.depth.min(all.len()));
        for tied in all.chunk_by(|a, b| kind(a) == kind(b)) {
            if tied.len() < self.depth {
                self.docs.extend_from_slice(tied);
                continue;
            }
            part.reader.prefetch_keys_of(tied.iter().map(|it| it.doc))?;
            let tied = tied.iter().map(|it| Ok((keys.get(it.doc)?, it)));
            let mut tied = tied.collect::<Result<Vec<_>>>()?;
            let last = tied.select_nth_unstable_by_key(self.depth - 1, |it| it.0).1.0;
            tied.retain(|it| it.0 <= last);
            tied.sort_unstable_by_key(|it| it.0);
            self.guards.push(self.docs.len()..self.docs.len() + self.depth);
            self.docs.extend(tied.into_iter().map(|it| *it.1));
        }
        self.docs.shrink_to_fit();
        Ok(())
    }

    fn candidates(&self, bm25: Bm25, view: &View, hits: usize) -> Option<(Vec<Doc>, Vec<f32>)> {
        let is_visible: Vec<_> = self.docs.iter().map(|it| view.contains(it.doc)).collect();
        let holds = |guard: &Range<usize>| {
            is_visible[guard.clone()].iter().filter(|&&it| it).count() >= hits
        };
        let visible = self.docs.iter().zip(&is_visible).filter(|(_, is_visible)| **is_visible);
        let scored = visible.map(|(it, _)| (it.doc, bm25.score(it.frequency, it.length)));
        self.guards.iter().all(holds).then(|| scored.unzip())
    }
}
