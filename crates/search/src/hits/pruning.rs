//! Offers a part's matches to the top-k, skipping blocks that cannot hold a hit.
//!
//! What bounds a block depends on the first sort column. A field or the primary key has a zone map,
//! and scores have the impacts of their postings. Bounds only ever rule out docs that lie beyond the
//! threshold, so they change the cost of a search and never its answer.

use snapdex_query::{Query, Request};
use snapdex_schema::Result;
use snapdex_segment::{Doc, Numbers, View};

use super::sort_column::Scores;
use super::top_k::TopK;
use crate::cache::Cache;
use crate::docs::{BLOCK_DOCS, LazyDocSet};
use crate::matching::Compiler;
use crate::scoring::{MaxScore, Weights};

/// With fewer matches than this, reading bounds costs more than it saves.
const MIN_MATCHES_TO_PRUNE: u64 = 256;
/// The same is true of a zone map with fewer matches per zone than this.
const MIN_MATCHES_PER_ZONE: u64 = 4;

/// Those of one part's matches that can be hits.
#[derive(Clone, Copy)]
pub(crate) struct PartMatches<'a, 'p> {
    pub view: &'a View,
    pub part: Compiler<'p>,
    pub docs: &'p LazyDocSet,
    /// How many `docs` there are: at least one.
    pub count: u64,
}

/// Keeps the docs of one part that score best.
pub(super) trait ScoreCollector {
    /// How many docs it wants.
    fn k(&self) -> usize;

    /// The score that a doc needs, if that is known yet.
    fn min_score(&mut self) -> Result<Option<f32>>;

    /// Sets the first `min_score` from the scores of some docs that will be offered later.
    fn expect_scores(&mut self, scores: &[f32]);

    fn offer_scored(&mut self, docs: &[Doc], scores: &[f32]) -> Result<()>;
}

/// Offers the matches zone by zone, the most promising zones first, if that is likely to pay.
/// Otherwise it offers them all.
///
/// In doc order, "newest first" over rows that were written in order of time would make every doc
/// a new best.
pub(super) fn offer_by_zones(top: &mut TopK, matches: PartMatches) -> Result<()> {
    let PartMatches { part: Compiler { deadline, .. }, docs: matches, count, .. } = matches;
    let reach = matches.reach();
    let range = reach.start.0 / Numbers::ZONE_DOCS..reach.end.0.div_ceil(Numbers::ZONE_DOCS);
    let min_matches = MIN_MATCHES_TO_PRUNE.max(MIN_MATCHES_PER_ZONE * range.len() as u64);
    if count < min_matches || !top.columns()[0].has_zone_map() {
        return matches.each_block(deadline, |docs| top.offer(docs));
    }
    let mut zones = top.zones(range);
    // The best k zones usually hold the best k docs. But if neighbouring docs have close values, far
    // fewer do, so a large k starts small. The batches grow fast, since each reads all the bounds.
    let mut batch_size = top.k().min(24 + top.k() / 32);
    let mut docs = Vec::new();
    while !zones.is_empty() {
        deadline.spend(zones.len())?;
        let mut batch = top.take_best_zones(&mut zones, batch_size)?;
        batch.sort_unstable();
        for block in batch.chunks(BLOCK_DOCS / Numbers::ZONE_DOCS as usize) {
            docs.clear();
            for &zone in block {
                let [start, end] = [zone, zone + 1].map(|at| Doc(at * Numbers::ZONE_DOCS));
                matches.push_docs(&mut docs, start..end);
            }
            deadline.spend(docs.len())?;
            top.offer(&docs)?;
        }
        batch_size *= 4;
    }
    Ok(())
}

/// Offers the matches that may score best by `query`, in the cheapest way that applies.
pub(super) fn offer_by_score(
    top: &mut impl ScoreCollector,
    matches: PartMatches,
    request: &Request,
    (query, weights): (&Query, &Weights),
    cache: Cache,
) -> Result<()> {
    let PartMatches { view, part, count, .. } = matches;
    let is_first_page = request.search_after.is_none();
    // A word's cached champion list holds its best docs, with ties broken by primary key.
    if is_first_page
        && request.sort.len() == 1
        && request.post_filter.is_none()
        && let Some(contest) = weights.contest(query)
        && let Some((docs, scores)) = contest.finalists((part, view), (top.k(), count), cache)?
    {
        return top.offer_scored(&docs, &scores);
    }
    let mut scores = Scores::new(query, weights, part);
    if count < MIN_MATCHES_TO_PRUNE {
        let offer = |docs: &[Doc]| top.offer_scored(docs, scores.of(docs)?);
        return matches.docs.each_block(part.deadline, offer);
    }

    let mut competitive = MaxScore::new(query, weights, part, matches.docs, count);
    if is_first_page && top.min_score()?.is_none() {
        // Scoring a few likely hits first gives a high threshold to begin with.
        let mut likely = competitive.likely_hits();
        likely.truncate(3 * top.k());
        likely.sort_unstable();
        if likely.len() >= top.k() {
            top.expect_scores(scores.of(&likely)?);
        }
    }
    let mut docs = Vec::new();
    let mut threshold = None;
    loop {
        // A threshold that has been acted on must not be taken back.
        threshold = threshold.into_iter().chain(top.min_score()?).reduce(f32::max);
        if !competitive.next(threshold, &mut docs, part.deadline)? {
            return Ok(());
        }
        top.offer_scored(&docs, scores.of(&docs)?)?;
    }
}
