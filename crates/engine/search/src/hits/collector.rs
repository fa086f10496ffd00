//! The best hits of all the parts of a leaf.
//!
//! Parts are searched one at a time. Only the docs that are still among the best when a part is
//! finished get a [`OrderedKey`], which compares across parts and nodes, and only those that are
//! among the best at the very end get a `_source` (late materialisation).

use std::cmp::Ordering;
use std::slice::from_ref;

use foldhash::HashMap;
use smallvec::SmallVec;
use snapdex_query::{Nulls, Query, Request, SortBy, SortKey};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::{Doc, View};

use super::collapse::GroupLeaders;
use super::lazy_scores::LazyScores;
use super::nested_hits::ChildHitFinder;
use super::ordered_keys::{BY_PRIMARY_KEY, ordered_keys, ordered_keys_by};
use super::pruning::{PartMatches, offer_by_field, offer_by_score};
use super::sort_column::SortColumn;
use super::sort_value::SortValue;
use super::sorted_docs_cache::SortedDocsCache;
use super::source_json::write_sources;
use super::top_k::{SortBoundary, TopK};
use super::wanted;
use crate::cache::IndexCacheHandle;
use crate::deadline::Deadline;
use crate::doc_set::DocSet;
use crate::lazy_doc_set::LazyDocSet;
use crate::matching::{Filter, LazyMatches, QueryCompiler};
use crate::messages::{Hit, TopHits};
use crate::ordered_key::OrderedKey;
use crate::scoring::{
    QueryWeights, ScoreKind, ScoreTiers, TopScoreTier, clauses_with_terms, explain_doc, max_score,
    organic_and_pins, rare_clauses,
};

const BY_SCORE: &SortKey =
    &SortKey { by: SortBy::Score, descending: true, nulls: Nulls::Last, format: None };

/// With fewer matches than this, scoring them all is quicker than splitting them into tiers.
const MIN_MATCHES_FOR_TIERS: u64 = 1024;
const MIN_MATCHES_FOR_TOP_TIER: u64 = 64;
/// Matches that have scored terms or rare clauses are collected separately if they are at most one in
/// this many matches.
const MIN_MATCHES_PER_SEPARATE_MATCH: u64 = 4;

/// The best hits so far.
pub(crate) struct TopHitsCollector<'a> {
    request: &'a Request,
    weights: &'a QueryWeights<'a>,
    cache: IndexCacheHandle<'a>,
    /// The query that gives the scores.
    scored: &'a Query,
    sort: &'a [SortKey],
    /// The key of the groups, if only the best of each is wanted.
    collapse: Option<&'a SortKey>,
    after: Option<Vec<SortValue<'a>>>,
    k: usize,
    best: Vec<CandidateHit<&'a View>>,
    /// The key of the k-th best hit, once there are that many.
    threshold: Option<OrderedKey>,
    max_score: Option<f32>,
    sorted_docs_cache: Option<SortedDocsCache<'a>>,
    /// Finds `max_score` when the sort does not begin with the best score.
    best_by_score: Option<Box<TopHitsCollector<'a>>>,
}

struct CandidateHit<V> {
    ordered_key: OrderedKey,
    /// It is empty unless hits are collapsed.
    group: OrderedKey,
    score: f32,
    view: V,
    doc: Doc,
}

impl<V> CandidateHit<V> {
    fn with_view<W>(self, view: impl FnOnce(V) -> W) -> CandidateHit<W> {
        let CandidateHit { ordered_key, group, score, doc, .. } = self;
        CandidateHit { ordered_key, group, score, view: view(self.view), doc }
    }
}

/// What a collector has found so far, in a form that borrows nothing. Views are given by index.
#[derive(Default)]
pub(crate) struct SuspendedHits {
    best: Vec<CandidateHit<usize>>,
    max_score: Option<f32>,
}

impl<'a> TopHitsCollector<'a> {
    /// A collector of the best `k` hits.
    pub fn new(
        request: &'a Request,
        weights: &'a QueryWeights<'a>,
        cache: IndexCacheHandle<'a>,
        k: usize,
    ) -> Self {
        let scored = if request.needs_scores() { &request.query } else { &Query::All };
        let collector = |sort, k| TopHitsCollector {
            request,
            weights,
            cache,
            scored,
            sort,
            collapse: None,
            after: None,
            k,
            best: Vec::new(),
            threshold: None,
            max_score: None,
            sorted_docs_cache: None,
            best_by_score: None,
        };
        let after = request.search_after.as_ref();
        let sees_max_score = has_constant_score(scored) || begins_with_best_score(&request.sort);
        TopHitsCollector {
            after: after.map(|it| it.iter().map(|it| SortValue::of_scalar(it.as_ref())).collect()),
            best_by_score: (request.max_score && !sees_max_score)
                .then(|| Box::new(collector(from_ref(BY_SCORE), 1))),
            // Which docs reach a `min_score` depends on the snapshot.
            sorted_docs_cache: max_score(scored, &[])
                .filter(|_| has_constant_score(scored) && request.min_score.is_none())
                .and_then(|score| SortedDocsCache::new(request, cache, k, score)),
            collapse: request.collapse.as_ref().map(|it| &it.key),
            ..collector(&request.sort, k)
        }
    }

    /// Continues from where another collector of the same request and views stopped.
    pub fn resume(mut self, hits: SuspendedHits, views: &'a [View]) -> Self {
        self.best = hits.best.into_iter().map(|it| it.with_view(|place| &views[place])).collect();
        self.max_score = hits.max_score;
        self.best_by_score.iter_mut().for_each(|it| it.max_score = hits.max_score);
        self.shrink_to_k();
        self
    }

    pub fn suspend(self, views: &[View]) -> SuspendedHits {
        let place = |view| views.element_offset(view).expect("hits are from the leaf's views");
        SuspendedHits {
            best: self.best.into_iter().map(|it| it.with_view(place)).collect(),
            max_score: self.max_score,
        }
    }

    /// Takes the hits among one part's matches.
    pub fn collect(&mut self, matches: PartMatches<'a, '_>) -> Result<()> {
        if let Some(best_by_score) = &mut self.best_by_score {
            best_by_score.collect(matches)?;
            self.max_score = best_by_score.max_score;
        }
        self.collect_scored(matches)
    }

    /// Takes the hits in the way that suits the query that gives the scores.
    fn collect_scored(&mut self, matches: PartMatches<'a, '_>) -> Result<()> {
        match max_score(self.scored, &[]) {
            score if self.collapse.is_some() => {
                self.collect_set(matches, score.filter(|_| has_constant_score(self.scored)))
            }
            Some(score) if has_constant_score(self.scored) => {
                self.collect_by_fields(matches, score)
            }
            Some(_) if begins_with_best_score(self.sort) => self.collect_tiers(matches),
            None if begins_with_best_score(self.sort) => match organic_and_pins(self.scored) {
                Some((organic, pins)) => self.collect_pinned(matches, organic, pins),
                None => self.collect_by_terms(matches),
            },
            _ => self.collect_set(matches, None),
        }
    }

    /// Scores the pinned matches, and collects the others as those of the organic query. Beside the
    /// scores of pins, no bound could tell them apart.
    fn collect_pinned(
        &mut self,
        matches: PartMatches<'a, '_>,
        organic: &'a Query,
        pins: &[Query],
    ) -> Result<()> {
        let PartMatches { view, part, .. } = matches;
        let filters = pins.iter().map(|pin| part.filter(pin)).collect::<Result<_>>()?;
        let all = matches.docs.all()?;
        let pinned = matches.docs.passing(Filter::at_least(1, filters))?;
        let others = LazyDocSet::from(all.without(&pinned));
        self.collect_docs(matches, pinned, None)?;
        let count = others.len();
        if count == 0 {
            return Ok(());
        }
        let docs = &LazyMatches::new(part, view, &others, organic);
        let whole = std::mem::replace(&mut self.scored, organic);
        let collected = self.collect_scored(PartMatches { docs, count, ..matches });
        self.scored = whole;
        collected
    }

    /// Takes the hits among matches that all have one score.
    fn collect_by_fields(&mut self, matches: PartMatches<'a, '_>, score: f32) -> Result<()> {
        let view = matches.view;
        let cache = self.sorted_docs_cache.as_ref();
        if let Some(hits) = cache.and_then(|it| it.hits(view, self.threshold.as_ref())) {
            for (ordered_key, doc) in hits.into_iter().cloned() {
                matches.part.deadline.spend_bytes(ordered_key.bytes().len())?;
                self.best.push(CandidateHit {
                    ordered_key,
                    group: OrderedKey::default(),
                    score,
                    view,
                    doc,
                });
            }
            self.max_score = Some(score);
            self.shrink_if_due();
            return Ok(());
        }
        let before = matches.part.deadline.spent();
        self.collect_set(matches, Some(score))?;
        let spent = matches.part.deadline.spent() - before;
        self.sorted_docs_cache.as_ref().map_or(Ok(()), |it| it.record_miss(matches, spent))
    }

    /// Collects the hits of a query that scores terms. If few matches have any of the terms, the
    /// others tie in large numbers, and no bound on scores can separate them. So those are
    /// collected in tiers.
    fn collect_by_terms(&mut self, matches: PartMatches<'a, '_>) -> Result<()> {
        let clauses = match matches.count < MIN_MATCHES_FOR_TIERS {
            true => Vec::new(),
            false => clauses_with_terms(self.scored),
        };
        let has_constants = clauses.first().is_some_and(|&it| !std::ptr::eq(it, self.scored));
        if has_constants && self.collect_separately(matches, clauses)? {
            return Ok(());
        }
        self.collect_set(matches, None)
    }

    /// Scores the matches that have a rare clause or one of the `clauses` with terms, and collects
    /// the others in tiers. Returns `false`, and takes no hit, if the former are none or too many.
    fn collect_separately(
        &mut self,
        matches: PartMatches<'a, '_>,
        mut clauses: Vec<&'a Query>,
    ) -> Result<bool> {
        let PartMatches { part, count, .. } = matches;
        let max_docs = count / MIN_MATCHES_PER_SEPARATE_MATCH;
        let any_of = |clauses: &[&Query]| {
            let filters = clauses.iter().map(|clause| part.filter(clause));
            filters.collect::<Result<_>>().map(|filters| Filter::at_least(1, filters))
        };
        let has_terms = any_of(&clauses)?;
        let Some(spare_docs) = max_docs.checked_sub(has_terms.cost()) else { return Ok(false) };
        let rare = rare_clauses(self.scored, part, spare_docs)?;
        clauses.extend(&rare);
        if clauses.is_empty() {
            return Ok(false);
        }
        let separate =
            matches.docs.passing(Filter::at_least(1, vec![has_terms, any_of(&rare)?]))?;
        self.collect_docs(matches, separate.clone(), None)?;
        if self.min_score() <= max_score(self.scored, &clauses) {
            let others = matches.docs.all()?.without(&separate);
            self.collect_each_tier(matches, ScoreTiers::new(self.scored, part, &others, clauses))?;
        }
        Ok(true)
    }

    /// Takes the hits of a query whose clauses all have constant scores, best score first.
    fn collect_tiers(&mut self, matches: PartMatches<'a, '_>) -> Result<()> {
        let PartMatches { part, count, .. } = matches;
        if count >= MIN_MATCHES_FOR_TOP_TIER && self.collect_top_tier(matches)? {
            return Ok(());
        }
        if count < MIN_MATCHES_FOR_TIERS {
            return self.collect_set(matches, None);
        }
        if self.collect_separately(matches, Vec::new())? {
            return Ok(());
        }
        self.collect_each_tier(
            matches,
            ScoreTiers::new(self.scored, part, matches.docs.all()?, Vec::new()),
        )
    }

    fn collect_each_tier(
        &mut self,
        matches: PartMatches<'a, '_>,
        mut tiers: ScoreTiers,
    ) -> Result<()> {
        while let Some(tier) = tiers.next(self.min_score())? {
            self.collect_docs(matches, tier.docs.into_owned(), tier.score)?;
        }
        Ok(())
    }

    /// As [`collect_set`](Self::collect_set), for only some `docs` of the matches.
    fn collect_docs(
        &mut self,
        matches: PartMatches<'a, '_>,
        docs: DocSet,
        constant_score: Option<f32>,
    ) -> Result<()> {
        let docs = LazyDocSet::from(docs);
        let count = docs.len();
        let docs = &LazyMatches::new(matches.part, matches.view, &docs, self.scored);
        if count == 0 {
            Ok(())
        } else {
            self.collect_set(PartMatches { docs, count, ..matches }, constant_score)
        }
    }

    /// Tries to fill the page from the top tier alone, without listing it, and returns whether that
    /// worked. If not, no hit of this part has been taken.
    fn collect_top_tier(&mut self, matches: PartMatches<'a, '_>) -> Result<bool> {
        let PartMatches { view, part, .. } = matches;
        let is_new_part = !self.best.iter().any(|candidate| std::ptr::eq(candidate.view, view));
        let Some(tier) =
            TopScoreTier::of(self.scored).filter(|_| self.after.is_none() && is_new_part)
        else {
            return Ok(false);
        };
        let is_enough = |collector: &Self| collector.min_score() > Some(tier.runner_up);
        let mut estimate = f64::from(part.reader.len());
        for clause in &tier.clauses {
            estimate *= part.filter(clause)?.selectivity(part.reader.len())?;
        }
        if estimate < self.k as f64 && !is_enough(self) {
            return Ok(false);
        }
        let docs = &matches.docs.and(&tier.clauses);
        let count = (estimate as u64).clamp(1, matches.count);
        self.collect_set(PartMatches { docs, count, ..matches }, Some(tier.score))?;
        if is_enough(self) {
            return Ok(true);
        }
        // The tier's docs will be collected again. They all beat the threshold, so the threshold
        // remains valid.
        self.best.retain(|candidate| !std::ptr::eq(candidate.view, view));
        Ok(false)
    }

    /// The score of the k-th best hit, if the sort begins with the best score.
    fn min_score(&self) -> Option<f32> {
        let mut scores = Vec::from_iter(self.best.iter().map(|candidate| candidate.score));
        let last = self.k.checked_sub(1).filter(|&last| last < scores.len())?;
        Some(*scores.select_nth_unstable_by(last, |a, b| b.total_cmp(a)).1)
    }

    /// Takes the hits among some matches, which may be known to have one score.
    fn collect_set(
        &mut self,
        matches: PartMatches<'a, '_>,
        constant_score: Option<f32>,
    ) -> Result<()> {
        let PartMatches { view, part, .. } = matches;
        let scores = || LazyScores::new(self.scored, self.weights, part);

        let values_of = |key: &OrderedKey| Vec::from_iter(key.values().map(SortValue::of_decoded));
        let threshold = self.threshold.as_ref().map(values_of);
        // A score that is the same for all docs orders nothing, so it gets no column.
        let has_column = |key: &&SortKey| constant_score.is_none() || !is_score(key);
        let columns = self.sort_keys().filter(has_column);
        let open = |key| {
            SortColumn::open(key, part)?.map_or_else(|| SortColumn::of_scores(key, scores()), Ok)
        };
        let columns: Vec<_> = columns.map(open).collect::<Result<_>>()?;
        let boundary = |values, side| self.boundary(values, side, &columns, constant_score);
        let after =
            self.after.as_deref().map(|values| boundary(values, Ordering::Greater)).transpose()?;
        let threshold =
            threshold.as_deref().map(|values| boundary(values, Ordering::Less)).transpose()?;
        if let Some(key) = self.collapse {
            let mut leaders = GroupLeaders::new(self.k, columns, open(key)?, after, threshold);
            matches.docs.all()?.each_block(part.deadline, |docs| leaders.offer(docs))?;
            let docs = leaders.finish();
            let scores = scores().of(&docs)?.to_vec();
            self.max_score = self.max_score.into_iter().chain(scores.clone()).reduce(f32::max);
            return self.add_candidates(matches, docs, scores);
        }
        let mut top = TopK::new(self.k, columns, after, threshold);

        let is_by_score = constant_score.is_none() && begins_with_best_score(self.sort);
        if is_by_score {
            offer_by_score(
                &mut top,
                matches,
                self.request,
                (self.scored, self.weights),
                self.cache,
            )?;
        } else {
            offer_by_field(&mut top, matches, &self.request.query)?;
        }

        let best = top.finish()?;
        let docs: Vec<_> = best.iter().map(|entry| entry.doc).collect();
        debug_assert!(docs.iter().all(|&doc| view.contains(doc)), "a hidden doc became a hit");
        let first_column = &top.columns()[0];
        let best_scores = match constant_score {
            Some(score) => vec![score; best.len()],
            None if is_by_score => {
                best.iter().map(|it| first_column.score_of_key(it.key)).collect()
            }
            None => scores().of(&docs)?.to_vec(),
        };
        let best_key = top.least_key().filter(|_| is_by_score);
        // The top tier may be empty. A match that is no hit raises the maximum only if it is on an
        // earlier page.
        let constant_score = constant_score.filter(|_| !docs.is_empty() || self.after.is_some());
        let max_score = constant_score.or(best_key.map(|key| first_column.score_of_key(key)));
        drop(top);
        self.max_score = self.max_score.into_iter().chain(max_score).reduce(f32::max);
        self.add_candidates(matches, docs, best_scores)
    }

    fn add_candidates(
        &mut self,
        PartMatches { view, part, .. }: PartMatches<'a, '_>,
        docs: Vec<Doc>,
        scores: Vec<f32>,
    ) -> Result<()> {
        if docs.is_empty() {
            return Ok(());
        }

        part.deadline.spend(docs.len())?;
        let ordered_keys = ordered_keys(self.sort, part, &docs, &scores)?;
        let groups =
            self.collapse.map(|key| ordered_keys_by([key], part, &docs, &[])).transpose()?;
        let mut groups = groups.into_iter().flatten();
        for ((ordered_key, score), doc) in ordered_keys.into_iter().zip(scores).zip(docs) {
            let group = groups.next().unwrap_or_default();
            self.best.push(CandidateHit { ordered_key, group, score, view, doc });
        }
        self.shrink_if_due();
        Ok(())
    }

    fn shrink_if_due(&mut self) {
        // Waiting for a few more hits keeps the cost of cutting back constant for each hit.
        if self.best.len() >= self.k + self.threshold.as_ref().map_or(0, |_| self.k / 4 + 1) {
            self.shrink_to_k();
        }
    }

    fn sort_keys(&self) -> impl Iterator<Item = &'a SortKey> + use<'a> {
        self.sort.iter().chain([BY_PRIMARY_KEY])
    }

    /// Translates sort values into one part's keys. Hits lie on one `side` of them.
    fn boundary<'v>(
        &self,
        values: &'v [SortValue],
        side: Ordering,
        columns: &[SortColumn],
        constant_score: Option<f32>,
    ) -> Result<SortBoundary<'v>> {
        let mut keys = SmallVec::new();
        for (sort_key, value) in self.sort_keys().zip(values) {
            let Some(score) = constant_score.filter(|_| is_score(sort_key)) else {
                keys.push((columns[keys.len()].key_of(value)?, value.borrowed()));
                continue;
            };
            // Any other score decides for all the docs that tie on the keys before it.
            let order = SortValue::of_score(score).cmp(value);
            let order = if sort_key.descending { order.reverse() } else { order };
            if order.is_ne() {
                return Ok(SortBoundary { keys, is_inclusive: order == side });
            }
        }
        // A doc that ties with `search_after` is on an earlier page. One that ties with the
        // threshold has the same primary key, and the root chooses between the two.
        Ok(SortBoundary { keys, is_inclusive: side == Ordering::Less })
    }

    /// Keeps the best k hits and any that tie with the last, which becomes the threshold.
    fn shrink_to_k(&mut self) {
        if self.collapse.is_some() {
            let leaders = self.leaders();
            let mut leads =
                Vec::from_iter(self.best.iter().map(|it| *leaders[&it.group] == it.ordered_key))
                    .into_iter();
            self.best.retain(|_| leads.next() == Some(true));
        }
        if let Some(last) = self.k.checked_sub(1).and_then(|last| self.nth_ordered_key(last)) {
            self.best.retain(|candidate| candidate.ordered_key <= last);
            self.threshold = Some(last);
        }
    }

    /// The ordered key of each group's best hit.
    fn leaders(&self) -> HashMap<&OrderedKey, &OrderedKey> {
        let mut leaders = HashMap::default();
        for CandidateHit { group, ordered_key, .. } in &self.best {
            let leader = leaders.entry(group).or_insert(ordered_key);
            *leader = ordered_key.min(leader);
        }
        leaders
    }

    fn nth_ordered_key(&self, nth: usize) -> Option<OrderedKey> {
        let mut ordered_keys: Vec<_> = match self.collapse {
            Some(_) => self.leaders().into_values().collect(),
            None => self.best.iter().map(|candidate| &candidate.ordered_key).collect(),
        };
        (nth < ordered_keys.len())
            .then(|| OrderedKey::clone(ordered_keys.select_nth_unstable(nth).1))
    }

    /// The hits, out of `total` matches. The first `skipped` are known to be before the page, so
    /// they get no `_source`.
    pub fn finish(
        mut self,
        total: u64,
        skipped: usize,
        mapping: &Mapping,
        deadline: &Deadline,
    ) -> Result<TopHits> {
        if self.best.len() > self.k || self.collapse.is_some() {
            self.shrink_to_k();
        }
        let page_start = if skipped > 0 { self.nth_ordered_key(skipped) } else { None };
        let (before_page, on_page): (Vec<_>, Vec<_>) = (self.best.into_iter())
            .partition(|it| page_start.as_ref().is_some_and(|start| it.ordered_key < *start));
        let hit = |it: &CandidateHit<_>| Hit {
            group: it.group.clone(),
            ordered_key: it.ordered_key.clone(),
            score: it.score,
            ..Hit::default()
        };
        let mut best: Vec<_> = on_page.iter().chain(&before_page).map(hit).collect();
        let rows = Vec::from_iter(on_page.iter().map(|it| (it.view, it.doc)));
        write_sources(self.request, mapping, &rows, &mut best, self.cache, deadline)?;
        if !self.request.nested_hits.is_empty() {
            let mut rest = &mut best[..];
            // Each part's candidates are still together.
            for of_part in on_page.chunk_by(|a, b| std::ptr::eq(a.view, b.view)) {
                let hits;
                (hits, rest) = rest.split_at_mut(of_part.len());
                let docs: Vec<_> = of_part.iter().map(|candidate| candidate.doc).collect();
                let reader = of_part[0].view.part().reader();
                for of in &self.request.nested_hits {
                    let part = QueryCompiler::new(mapping, &reader, deadline);
                    ChildHitFinder { of, weights: self.weights, part }.add_to(&docs, hits)?;
                }
            }
        }
        for (hit, candidate) in best.iter_mut().zip(&on_page).filter(|_| self.request.explain) {
            let reader = candidate.view.part().reader();
            let part = QueryCompiler::new(mapping, &reader, deadline);
            hit.explanation = explain_doc(self.scored, self.weights, part, candidate.doc)?;
        }
        let is_short = self.k < wanted(self.request);
        let has_more = is_short && (self.k..total as usize).contains(&best.len());
        let max_score = self.max_score.filter(|_| self.request.max_score);
        Ok(TopHits { total, max_score, best, has_more })
    }
}

fn is_score(key: &SortKey) -> bool {
    matches!(key.by, SortBy::Score)
}

fn begins_with_best_score(sort: &[SortKey]) -> bool {
    sort.first().is_some_and(|key| is_score(key) && key.descending)
}

/// Whether it is certain that all matches score the same.
fn has_constant_score(query: &Query) -> bool {
    ScoreKind::of(query).as_constant().is_some()
}
