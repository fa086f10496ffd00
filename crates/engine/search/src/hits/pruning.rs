//! Offers a part's matches to the top-k, skipping blocks that cannot hold a hit.
//!
//! What bounds a block depends on the first sort column. A field or the primary key has a zone map,
//! and scores have the impacts of their postings or the zone maps of their functions.
//! Bounds only ever rule out docs that lie beyond
//! the threshold, so they change the cost of a search and never its answer.

use snapdex_query::{Bool, Query, Request};
use snapdex_schema::Result;
use snapdex_segment::{Doc, NumericColumn, View, ZoneMap};

use super::lazy_scores::LazyScores;
use super::sort_column::TopKGranularity;
use super::top_k::{ScoreCollector, TopK};
use crate::cache::IndexCacheHandle;
use crate::doc_set::DocSet;
use crate::lazy_doc_set::LazyDocSet;
use crate::matching::{Filter, LazyMatches, QueryCompiler};
use crate::scoring::{BlockMaxScorer, FunctionBounds, QueryWeights, ScoreKind};

/// With fewer matches than this, reading bounds costs more than it saves.
const MIN_MATCHES_TO_PRUNE: u64 = 256;
/// The same is true of a zone map with fewer matches per zone than this.
const MIN_MATCHES_PER_ZONE: u64 = 4;
/// And of a `function_score`, whose bounds cost more.
const MIN_MATCHES_PER_BOUNDED_ZONE: u64 = 8;
/// With fewer zones left than this, reading them costs less than making a filter.
const MIN_ZONES_TO_FILTER: usize = 16;

/// Matches that have not been listed are searched for zone by zone, until that has cost as much as
/// listing them all. Starting a new run of zones costs as much as searching this many more zones.
const ZONES_PER_RUN: usize = 16;
/// Searching one zone costs this many times its fraction of the cost of listing all matches.
const COST_PER_ZONE: usize = 3;

/// A sort may read postings instead of zones. It may read several times as many as it expects to
/// need, or one for every this many matches.
const MATCHES_PER_POSTING: u64 = 16;
/// For more hits than this, reading the first bands of a column is quicker than reading its zones.
const MAX_HITS_BY_ZONE: usize = 128;
/// Opening a term's list costs about as much as reading this many postings.
const POSTINGS_PER_TERM: u64 = 16;

/// The matches of one part that can be hits.
#[derive(Clone, Copy)]
pub(crate) struct PartMatches<'a, 'p> {
    pub view: &'a View,
    pub part: QueryCompiler<'p>,
    pub docs: &'p LazyMatches<'p>,
    /// How many `docs` there are, or an estimate for a top tier. It is at least one.
    pub count: u64,
}

/// Offers the matches of `query` that may be hits by a sort that does not begin with the score.
pub(super) fn offer_by_field(top: &mut TopK, matches: PartMatches, query: &Query) -> Result<()> {
    let Some(docs) = docs_of_first_lists(top, matches, query)? else {
        return offer_by_zone(top, matches, query, true);
    };
    if *top.first_keys().start() > i64::MIN {
        // Every zone has docs on both sides of a later page.
        return docs.each_block(matches.part.deadline, |docs| top.offer(docs));
    }
    // Many docs may tie on the first column, and then the zones of the next tell them apart.
    let docs = LazyDocSet::from(docs);
    let count = docs.len();
    let docs = &LazyMatches::new(matches.part, matches.view, &docs, query);
    offer_by_zone(top, PartMatches { docs, count, ..matches }, query, false)
}

/// Offers the matches zone by zone with the most promising zones first, if that is likely to pay.
/// Otherwise it offers them all.
///
/// In doc order, "newest first" over rows that were written in order of time would make every doc
/// a new best.
fn offer_by_zone(
    top: &mut TopK,
    matches: PartMatches,
    query: &Query,
    mut may_filter: bool,
) -> Result<()> {
    const FAN_OUT: u32 = ZoneMap::ZONES_PER_COARSE_ZONE;
    let PartMatches { view, part, docs: matches, count } = matches;
    let deadline = part.deadline;
    let reach = matches.reach()?;
    let range =
        reach.start.0 / NumericColumn::ZONE_DOCS..reach.end.0.div_ceil(NumericColumn::ZONE_DOCS);
    // Most zones of a clustered column are pruned a coarse zone at a time, and cost nothing.
    let has_coarse_zones = top.columns()[0].has_coarse_zones();
    let zones_read = range.len() as u64 / if has_coarse_zones { 8 } else { 1 };
    let min_matches = match matches.known()? {
        Some(_) => MIN_MATCHES_TO_PRUNE.max(MIN_MATCHES_PER_ZONE * zones_read),
        // Pruning then saves finding them too.
        None => u64::from(!has_coarse_zones) * MIN_MATCHES_TO_PRUNE,
    };
    if count < min_matches || !top.columns()[0].has_zone_map() {
        return matches.all()?.each_block(deadline, |docs| top.offer(docs));
    }
    let mut zones = Vec::new();
    let mut coarse = Vec::new();
    if has_coarse_zones {
        let all = range.start / FAN_OUT..range.end.div_ceil(FAN_OUT);
        coarse = top.zones(all.collect(), TopKGranularity::CoarseZones)?;
    } else {
        zones = top.zones(range.clone().collect(), TopKGranularity::Zones)?;
    }
    let zones_of =
        |coarse: u32| range.start.max(coarse * FAN_OUT)..range.end.min((coarse + 1) * FAN_OUT);

    // The best k zones usually hold the best k docs. But if neighbouring docs have close values,
    // far fewer do, so a large k starts small. The batches grow fast, since each reads all the
    // bounds.
    let mut batch_size = top.k().min(24 + top.k() / 32);
    // How many of a batch's zones each of the best coarse zones is expected to supply.
    let mut zones_per_coarse_zone = 2;
    if top.columns()[0].is_primary_key() {
        // Keys usually rise with the docs, so the first zones that have enough matches hold the
        // page.
        let zones_per_hit = range.len() as f64 / count as f64;
        batch_size = batch_size.min((1.5 * top.k() as f64 * zones_per_hit) as usize + 1);
        zones_per_coarse_zone = FAN_OUT as usize / 2;
    }
    let mut offered = 0;
    let mut search_cost = 0;
    let mut narrowed = None;
    loop {
        deadline.spend(zones.len() + coarse.len())?;
        top.prune_zones(&mut coarse, TopKGranularity::CoarseZones)?;
        let opened = batch_size.div_ceil(zones_per_coarse_zone);
        let best = top.take_best_zones(&mut coarse, opened, TopKGranularity::CoarseZones)?;
        zones.extend(
            top.zones(best.into_iter().flat_map(zones_of).collect(), TopKGranularity::Zones)?,
        );
        top.prune_zones(&mut zones, TopKGranularity::Zones)?;
        let zones_left = zones.len() + FAN_OUT as usize * coarse.len();
        if zones_left == 0 {
            return Ok(());
        }

        // In the middle of an order, nearly every zone has values on both sides of the page. The
        // threshold then becomes a filter, which the field's index can answer (dynamic filter
        // pushdown). About k in every `offered` docs pass it, so the work is least if this waits
        // until the square root of k times the matches have been offered.
        if may_filter
            && offered * offered >= top.k() as u64 * count
            && zones.len() >= MIN_ZONES_TO_FILTER.max(range.len() / 16).max(2 * batch_size)
            && let Some(floor) = zones.iter().chain(&coarse).map(|zone| zone.key).min()
            && let filter = top.filter(floor, part)?
            && !matches!(filter, Filter::All)
        {
            may_filter = false;
            let passed = matches.passing(filter)?;
            if passed.len() < MIN_MATCHES_PER_ZONE * zones_left as u64 {
                let mut is_left = vec![false; range.end as usize];
                let left = coarse.iter().flat_map(|zone| zones_of(zone.doc.0));
                left.chain(zones.iter().map(|zone| zone.doc.0))
                    .for_each(|zone| is_left[zone as usize] = true);
                let mut docs = Vec::new();
                return passed.each_block(deadline, |block| {
                    block.clone_into(&mut docs);
                    Doc::retain(&mut docs, |doc| {
                        is_left[(doc.0 / NumericColumn::ZONE_DOCS) as usize]
                    });
                    top.offer(&docs)
                });
            }
            narrowed = Some(LazyDocSet::from(passed));
        }

        let mut batch = top.take_best_zones(&mut zones, batch_size, TopKGranularity::Zones)?;
        batch.sort_unstable();
        let runs = batch.chunk_by(|zone, next| zone + 1 == *next).count();
        search_cost += COST_PER_ZONE * (batch.len() + ZONES_PER_RUN * runs);
        if narrowed.is_none() && search_cost > range.len() {
            // The hits are not where they were expected, so it is quicker to list all the matches
            // at once.
            matches.all()?;
        }
        let narrowed = narrowed.as_ref().map(|docs| LazyMatches::new(part, view, docs, query));
        narrowed.as_ref().unwrap_or(matches).each_block_in(&batch, |docs| {
            offered += docs.len() as u64;
            top.offer(docs)
        })?;
        batch_size = batch_size.saturating_mul(4);
    }
}

/// The matches that are in any of the first few terms or bands in the sort order, if those are
/// certain to include every hit and are cheap to find.
///
/// A zone map is of little use after `search_after`, within a range, or for an array, because
/// nearly every zone then spans the page's values. But a doc's sort value is always one of its own
/// values, whatever the mode.
fn docs_of_first_lists(
    top: &mut TopK,
    matches: PartMatches,
    query: &Query,
) -> Result<Option<DocSet>> {
    let PartMatches { part, count, .. } = matches;
    let column = &top.columns()[0];
    let Some(lists) = column.sorted_lists(part).filter(|_| count >= MIN_MATCHES_TO_PRUNE) else {
        return Ok(None);
    };
    let key_of_nulls = column.key_of_nulls();
    let (first_key, last_key) = top.first_keys().into_inner();
    let first_key = first_key.max(column.floor_of(query));
    // The zones with the best numbers are certain to hold the first few hits.
    if lists.are_bands() && first_key == i64::MIN && top.k() <= MAX_HITS_BY_ZONE {
        return Ok(None);
    }

    // A binary search for the first list that is not wholly before the page.
    let mut first_rank = 0;
    let mut end = lists.len();
    while first_rank < end {
        let middle = first_rank.midpoint(end);
        match *lists.keys(middle)?.end() < first_key {
            true => first_rank = middle + 1,
            false => end = middle,
        }
    }

    // This should give twice the hits that are wanted, if the matches are spread evenly.
    let mut wanted_postings = 2 * top.k() as u64 * u64::from(part.reader.len()) / count;
    let budget = (count / MATCHES_PER_POSTING).max(count.min(4 * wanted_postings));
    let mut ranks = first_rank..first_rank;
    let mut postings = 0;
    // Without a threshold to stop at, the wanted postings must all be read.
    while wanted_postings <= budget || last_key < i64::MAX {
        // All the docs with a key up to `covered` are in one of the lists, except those with no
        // value.
        let mut covered = last_key;
        while ranks.end < lists.len() {
            let key = *lists.keys(ranks.end)?.start();
            if key > last_key || postings >= wanted_postings {
                covered = last_key.min(key - 1);
                break;
            }
            part.deadline.spend(POSTINGS_PER_TERM as usize)?;
            postings += lists.doc_count(ranks.end)?;
            ranks.end += 1;
            if postings + POSTINGS_PER_TERM * ranks.len() as u64 > budget {
                return Ok(None);
            }
        }
        if key_of_nulls.is_some_and(|key| (first_key..=covered).contains(&key)) {
            break;
        }
        let docs = lists.docs(ranks.clone(), postings, part)?;
        let docs = matches.docs.passing(Filter::set(docs))?;
        if covered == last_key {
            return Ok(Some(docs));
        }
        let mut hits = 0;
        docs.each_block(part.deadline, |docs| {
            hits += if hits < top.k() { top.count_up_to(docs, covered)? } else { 0 };
            Ok(())
        })?;
        if hits >= top.k() {
            return Ok(Some(docs));
        }
        wanted_postings = postings + wanted_postings.max(postings / 2).max(1);
    }
    Ok(None)
}

/// Offers the matches that may score best by `query`, in the cheapest way that applies.
pub(super) fn offer_by_score(
    top: &mut impl ScoreCollector,
    matches: PartMatches,
    request: &Request,
    (query, weights): (&Query, &QueryWeights),
    cache: IndexCacheHandle,
) -> Result<()> {
    let PartMatches { view, part, count, .. } = matches;
    // The organic query of a `pinned` is not offered its pinned matches.
    let keeps_all_matches = std::ptr::eq(query, &request.query)
        && request.post_filter.is_none()
        && request.min_score.is_none();
    let is_first_page = request.search_after.is_none();
    // A term's cached champion list holds its best docs, with ties broken by primary key.
    if is_first_page
        && request.sort.len() == 1
        && keeps_all_matches
        && let Some(term_weight) = weights.term_weight(query)
        && let Some((docs, scores)) =
            term_weight.candidates((part, view), (top.k(), count), cache)?
    {
        return top.offer_scored(&docs, &scores);
    }
    let mut scores = LazyScores::new(query, weights, part);
    if count >= MIN_MATCHES_TO_PRUNE
        && let Some(bounds) = FunctionBounds::of(query)
        && offer_by_function(top, matches, &bounds, &mut scores)?
    {
        return Ok(());
    }
    if count < MIN_MATCHES_TO_PRUNE || ScoreKind::of(query).is_unbounded() {
        let offer = |docs: &[Doc]| top.offer_scored(docs, scores.of(docs)?);
        return matches.docs.all()?.each_block(part.deadline, offer);
    }

    // If any term is enough to match, the view tells whether a term's doc is a match.
    let view = Some(view).filter(|_| keeps_all_matches && is_union_of_terms(query));
    let mut competitive = BlockMaxScorer::new(query, weights, part, matches.docs, view, count)?;
    if is_first_page && top.min_score()?.is_none() {
        // Scoring a few likely hits first gives a high threshold to begin with.
        let mut likely = competitive.likely_hits()?;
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

/// Offers the matches of a `function_score` zone by zone, with the highest bounds first. Returns
/// `false`, and offers none, if the zones have too few matches for that to pay.
fn offer_by_function(
    top: &mut impl ScoreCollector,
    PartMatches { part, docs: matches, count, .. }: PartMatches,
    bounds: &FunctionBounds,
    scores: &mut LazyScores,
) -> Result<bool> {
    let reach = matches.all()?.reach();
    let end = reach.end.0.min(part.reader.len()).div_ceil(NumericColumn::ZONE_DOCS);
    let range = reach.start.0 / NumericColumn::ZONE_DOCS..end;
    if count < MIN_MATCHES_PER_BOUNDED_ZONE * range.len() as u64 {
        return Ok(false);
    }
    let mut zones = Vec::from_iter(bounds.in_zones(range.clone(), part)?.into_iter().zip(range));
    let mut batch_size = top.k();
    loop {
        part.deadline.spend(zones.len())?;
        // A doc that ties with the threshold may still win by a later sort column.
        top.min_score()?.inspect(|&threshold| zones.retain(|&(bound, _)| bound >= threshold));
        if zones.is_empty() {
            return Ok(true);
        }
        let rest = zones.len().saturating_sub(batch_size);
        zones.select_nth_unstable_by(rest, |a, b| a.0.total_cmp(&b.0));
        let mut batch = Vec::from_iter(zones.drain(rest..).map(|(_, zone)| zone));
        batch.sort_unstable();
        matches.each_block_in(&batch, |docs| top.offer_scored(docs, scores.of(docs)?))?;
        batch_size = batch_size.saturating_mul(4);
    }
}

fn is_union_of_terms(query: &Query) -> bool {
    if let Query::Bool(Bool { must, filter, must_not, should, minimum_should_match, .. }) = query {
        let is_union =
            *minimum_should_match == 1 && [must, filter, must_not].iter().all(|it| it.is_empty());
        is_union && should.iter().all(is_union_of_terms)
    } else if let Query::DisMax { queries, .. } = query {
        queries.iter().all(is_union_of_terms)
    } else {
        matches!(query, Query::Word { .. })
    }
}
