//! `hybrid` and `rescore`, whose scores depend on the best hits of other searches.
//!
//! Such a request is answered by a few plain searches at one snapshot. Each stage but the last finds
//! a [`Ranking`]. The last is the request itself, with what those found written into its query as
//! scores by key. No stage depends on `from` or `search_after`, so all pages are of one list.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use snapdex_schema::Key;

use super::{
    Bool, BoostMode, FunctionKind, FunctionScore, KeyScores, Nulls, Query, Request, ScoreFunction,
    ScoreMode, SortBy, SortKey,
};

/// The constant of reciprocal rank fusion.
const RANK_CONSTANT: f64 = 60.0;

/// What must be searched for before a request can be answered.
#[derive(Clone, Debug)]
pub enum Stages {
    /// The first hits of each clause, and then the total. The request's query is their union.
    Hybrid {
        /// The clauses.
        queries: Vec<Query>,
        /// How many hits of each are fused.
        depth: usize,
    },
    /// For each rescorer, its window and then its query's scores there.
    Rescore(Vec<Rescorer>),
}

/// A second query that changes the scores of the first hits.
#[derive(Clone, Debug)]
pub struct Rescorer {
    pub(crate) window: usize,
    pub(crate) query: Query,
    pub(crate) query_weight: f32,
    pub(crate) rescore_weight: f32,
    pub(crate) mode: BoostMode,
}

/// What a stage has found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ranking {
    /// The key and the score of each hit, best first.
    pub hits: Vec<(Key, f32)>,
    /// How many rows match.
    pub total: u64,
}

impl Stages {
    /// How many rankings the last stage needs.
    pub fn rankings_needed(&self) -> usize {
        match self {
            Stages::Hybrid { queries, .. } => queries.len() + 1,
            Stages::Rescore(rescorers) => 2 * rescorers.len(),
        }
    }
}

impl Request {
    /// The plain search that follows those which found these rankings.
    pub fn stage_after(&self, found: &[Ranking]) -> Request {
        let last = || Request { stages: None, ..self.clone() };
        match self.stages.as_deref() {
            None => last(),
            Some(Stages::Hybrid { queries, depth }) => match queries.get(found.len()) {
                Some(query) => self.ranking_by(query.clone(), *depth),
                None if found.len() == queries.len() => self.ranking_by(self.query.clone(), 0),
                None => last().fused(&found[..queries.len()]),
            },
            Some(Stages::Rescore(rescorers)) => {
                let (pairs, window) = found.as_chunks();
                let so_far = || {
                    let done = rescorers.iter().zip(pairs);
                    done.fold(last(), |request, (it, [_, scores])| request.rescored(it, scores))
                };
                match (rescorers.get(pairs.len()), window) {
                    (None, _) => so_far(),
                    (Some(next), []) => {
                        let Request { query, sort, min_score, rescoring_depth, .. } = so_far();
                        let plain = self.ranking_by(query, next.window);
                        Request { sort, min_score, rescoring_depth, ..plain }
                    }
                    (Some(next), [window, ..]) => {
                        let keys = KeyScores::new(window.hits.iter().cloned()).ids();
                        let must = vec![next.query.clone()];
                        let query = Bool { must, filter: vec![keys], ..Bool::default() };
                        // A snapshot can see a key twice.
                        self.ranking_by(Query::Bool(query), 2 * window.hits.len())
                    }
                }
            }
        }
    }

    /// The `hits.total`, if the last stage does not count it: a `hybrid` counts all its clauses'
    /// matches, although only those that were fused can be hits.
    pub fn total_among(&self, found: &[Ranking]) -> Option<u64> {
        let is_hybrid = matches!(self.stages.as_deref(), Some(Stages::Hybrid { .. }));
        found.last().filter(|_| is_hybrid && self.min_score.is_none()).map(|it| it.total)
    }

    /// The query whose scores `min_score` applies to. That is the one before any rescoring.
    pub fn query_before_rescoring(&self) -> &Query {
        (0..self.rescoring_depth).fold(&self.query, |query, _| match query {
            Query::FunctionScore(it) => &it.query,
            _ => unreachable!("rescoring wraps a query only in functions"),
        })
    }

    /// The search for the best rows by a query, among those that could be hits of this one.
    fn ranking_by(&self, query: Query, size: usize) -> Request {
        let by_score =
            SortKey { by: SortBy::Score, descending: true, nulls: Nulls::Last, format: None };
        Request {
            query,
            size,
            sort: vec![by_score],
            scores: true,
            post_filter: self.post_filter.clone(),
            restriction: self.restriction.clone(),
            similarities: self.similarities.clone(),
            uses_cache: self.uses_cache,
            ..Request::default()
        }
    }

    fn fused(mut self, rankings: &[Ranking]) -> Request {
        let mut sums = BTreeMap::<&Key, f64>::new();
        for ranking in rankings {
            // Of a key that is seen twice, the better rank is inserted last.
            let mut ranks = BTreeMap::new();
            ranks.extend(ranking.hits.iter().enumerate().rev().map(|(at, hit)| (&hit.0, at + 1)));
            for (key, rank) in ranks {
                *sums.entry(key).or_default() += 1.0 / (RANK_CONSTANT + rank as f64);
            }
        }
        let scores = KeyScores::new(sums.into_iter().map(|(key, sum)| (key.clone(), sum as f32)));
        let filter = self.post_filter.take().into_iter().chain([scores.ids()]).collect();
        let matches = Query::Bool(Bool { filter: vec![self.query], ..Bool::default() });
        Request {
            query: combined(matches, BoostMode::Replace, vec![by_key(scores), weight(0.0)]),
            post_filter: Some(Query::Bool(Bool { filter, ..Bool::default() })),
            ..self
        }
    }

    fn rescored(mut self, rescorer: &Rescorer, found: &Ranking) -> Request {
        let Rescorer { query_weight, rescore_weight, mode, .. } = *rescorer;
        let weighted = found.hits.iter().map(|(key, score)| (key.clone(), score * rescore_weight));
        let scores = KeyScores::new(weighted);
        let halving = ScoreFunction { filter: scores.ids(), ..weight(0.5) };
        // The other rows are given the value that leaves their scores as they are.
        let (first_mode, neutral) = match mode {
            BoostMode::Multiply => (mode, 1.0),
            BoostMode::Min => (mode, f32::MAX.into()),
            BoostMode::Max => (mode, 0.0),
            BoostMode::Sum | BoostMode::Avg | BoostMode::Replace => (BoostMode::Sum, 0.0),
        };
        let steps = [
            (query_weight != 1.0).then(|| (BoostMode::Multiply, vec![weight(query_weight.into())])),
            Some((first_mode, vec![by_key(scores), weight(neutral)])),
            (mode == BoostMode::Avg).then(|| (BoostMode::Multiply, vec![halving])),
        ];
        for (mode, functions) in steps.into_iter().flatten() {
            self.query = combined(self.query, mode, functions);
            self.rescoring_depth += 1;
        }
        self
    }
}

/// A query's score, combined with the first of some functions that applies.
pub(crate) fn combined(query: Query, mode: BoostMode, functions: Vec<ScoreFunction>) -> Query {
    Query::FunctionScore(Box::new(FunctionScore {
        query,
        functions,
        score_mode: ScoreMode::First,
        boost_mode: mode,
        max_boost: f64::MAX,
    }))
}

pub(crate) fn weight(weight: f64) -> ScoreFunction {
    ScoreFunction { filter: Query::All, weight, kind: FunctionKind::Weight }
}

fn by_key(scores: KeyScores) -> ScoreFunction {
    ScoreFunction { filter: scores.ids(), weight: 1.0, kind: FunctionKind::ByKey(scores) }
}
