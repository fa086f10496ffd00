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
use crate::docs::{BLOCK_DOCS, DocSet, LazyDocSet};
use crate::matching::{Compiler, Filter, find_among};
use crate::scoring::{MaxScore, Weights};

/// With fewer matches than this, reading bounds costs more than it saves.
const MIN_MATCHES_TO_PRUNE: u64 = 256;
/// The same is true of a zone map with fewer matches per zone than this.
const MIN_MATCHES_PER_ZONE: u64 = 4;
/// With fewer zones left than this, reading them costs less than making a filter.
const MIN_ZONES_TO_FILTER: usize = 16;

/// A sort by keyword reads postings instead if it has at least so many matches for each of them.
const MATCHES_PER_POSTING: u64 = 16;
/// Opening a term's list costs about as much as reading so many postings.
const POSTINGS_PER_TERM: u64 = 16;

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

/// Offers only the docs of the first terms, or else the matches zone by zone with the most promising
/// zones first, if either is likely to pay.
/// Otherwise it offers them all.
///
/// In doc order, "newest first" over rows that were written in order of time would make every doc
/// a new best.
pub(super) fn offer_by_field(top: &mut TopK, matches: PartMatches) -> Result<()> {
    if let Some(docs) = docs_of_first_terms(top, matches)? {
        return docs.each_block(matches.part.deadline, |docs| top.offer(docs));
    }
    let PartMatches { part, docs: matches, count, .. } = matches;
    let deadline = part.deadline;
    let reach = matches.reach();
    let range = reach.start.0 / Numbers::ZONE_DOCS..reach.end.0.div_ceil(Numbers::ZONE_DOCS);
    let min_matches = MIN_MATCHES_TO_PRUNE.max(MIN_MATCHES_PER_ZONE * range.len() as u64);
    if count < min_matches || !top.columns()[0].has_zone_map() {
        return matches.each_block(deadline, |docs| top.offer(docs));
    }
    let mut zones = top.zones(range.clone());
    // The best k zones usually hold the best k docs. But if neighbouring docs have close values, far
    // fewer do, so a large k starts small. The batches grow fast, since each reads all the bounds.
    let mut batch_size = top.k().min(24 + top.k() / 32);
    let mut docs = Vec::new();
    let mut offered = 0;
    let mut narrowed: Option<DocSet> = None;
    while !zones.is_empty() {
        deadline.spend(zones.len())?;
        top.prune_zones(&mut zones)?;

        // In the middle of an order, nearly every zone has values on both sides of the page. The
        // threshold then becomes a filter, which the field's index can answer (dynamic filter
        // pushdown). About k in every `offered` docs pass it, so the work is least if this waits
        // until the square root of k times the matches have been offered.
        if narrowed.is_none()
            && offered * offered >= top.k() as u64 * count
            && zones.len() >= MIN_ZONES_TO_FILTER.max(range.len() / 16)
            && let Some(floor) = zones.iter().map(|zone| zone.key).min()
            && let filter = top.filter(floor, part)?
            && !matches!(filter, Filter::All)
        {
            let passed = narrowed.insert(find_among(filter, matches, part.reader.len(), deadline)?);
            if passed.len() < MIN_MATCHES_PER_ZONE * zones.len() as u64 {
                let mut is_left = vec![false; range.end as usize];
                zones.iter().for_each(|zone| is_left[zone.doc.index()] = true);
                return passed.each_block(deadline, |block| {
                    block.clone_into(&mut docs);
                    Doc::retain(&mut docs, |doc| is_left[(doc.0 / Numbers::ZONE_DOCS) as usize]);
                    top.offer(&docs)
                });
            }
        }

        let mut batch = top.take_best_zones(&mut zones, batch_size)?;
        batch.sort_unstable();
        for block in batch.chunks(BLOCK_DOCS / Numbers::ZONE_DOCS as usize) {
            docs.clear();
            for &zone in block {
                let [start, end] = [zone, zone + 1].map(|at| Doc(at * Numbers::ZONE_DOCS));
                narrowed.as_ref().unwrap_or(matches).push_docs(&mut docs, start..end);
            }
            deadline.spend(docs.len())?;
            offered += docs.len() as u64;
            top.offer(&docs)?;
        }
        batch_size *= 4;
    }
    Ok(())
}

/// For a sort by keyword, the matches that have any of the first few terms in the sort order, if
/// those are sure to include every hit and are cheap to find.
///
/// A zone map is of little use after `search_after`, or for an array, because nearly every zone then
/// spans the page's values. But a doc's sort value is always one of its terms, whatever the mode.
fn docs_of_first_terms(top: &mut TopK, matches: PartMatches) -> Result<Option<DocSet>> {
    let PartMatches { part: Compiler { reader, deadline, .. }, count, .. } = matches;
    let Some(terms) = top.columns()[0].sorted_terms().filter(|_| count >= MIN_MATCHES_TO_PRUNE)
    else {
        return Ok(None);
    };
    let (first_key, last_key) = top.first_keys().into_inner();
    let budget = count / MATCHES_PER_POSTING;

    // A binary search for the first term that is not before `search_after`.
    let mut first_rank = 0;
    let mut end = terms.len();
    while first_rank < end {
        let middle = first_rank.midpoint(end);
        match top.columns()[0].nth_term(&terms, middle).1 < first_key {
            true => first_rank = middle + 1,
            false => end = middle,
        }
    }

    let mut ordinals = Vec::new();
    let mut postings = 0;
    // This should give twice the hits that are wanted, if the matches are spread evenly.
    let mut wanted_postings = 2 * top.k() as u64 * u64::from(reader.len()) / count;
    while wanted_postings <= budget {
        // All the docs with a key up to `covered` have one of the terms, except those with no value.
        let mut covered = last_key;
        for rank in first_rank + ordinals.len() as u32..terms.len() {
            let (ordinal, key) = top.columns()[0].nth_term(&terms, rank);
            if key > last_key || postings >= wanted_postings {
                covered = last_key.min(key - 1);
                break;
            }
            deadline.spend(POSTINGS_PER_TERM as usize)?;
            ordinals.push(ordinal);
            postings += u64::from(terms.doc_count(ordinal));
        }
        let key_of_nulls = top.columns()[0].key_of_nulls();
        let may_nulls_be_hits =
            key_of_nulls.is_some_and(|key| (first_key..=covered).contains(&key));
        if may_nulls_be_hits || postings + POSTINGS_PER_TERM * ordinals.len() as u64 > budget {
            break;
        }
        let chosen = (&terms, ordinals.iter().copied());
        let docs = DocSet::of_terms(reader.len(), postings, chosen, deadline)?;
        let mut hits = 0;
        let docs = docs.filtered(deadline, |docs| {
            matches.docs.retain(docs);
            hits += if covered < last_key { top.count_up_to(docs, covered)? } else { 0 };
            Ok(())
        })?;
        if covered == last_key || hits >= top.k() {
            return Ok(Some(docs));
        }
        wanted_postings = postings + wanted_postings.max(postings / 2);
    }
    Ok(None)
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
