//! Ranking by a query whose clauses all have constant scores, such as boosts for being in stock.
//!
//! Such a score depends only on which optional clauses a doc matches. So the matches fall into
//! *tiers* of equal score, which can be found with set operations instead of scoring each doc. This
//! is a best-first branch and bound: the set that could score most is split by its next optional
//! clause, until it has none left. Sets that cannot reach the page are never split.
//!
//! A query may have [clauses with terms](clauses_with_terms) too. The matches that lack them all
//! still fall into tiers. So do those that lack all its [rare clauses](rare_clauses).

use std::borrow::Cow;

use snapdex_query::Query;
use snapdex_schema::Result;

use super::score_kind::ScoreKind;
use crate::doc_set::DocSet;
use crate::matching::{QueryCompiler, find_among};

/// After this many splits, scoring the remaining docs is likely to be cheaper than splitting on.
const MAX_SPLITS: usize = 32;

/// The matches of one part, in sets that come out by descending score.
pub(crate) struct ScoreTiers<'a> {
    query: &'a Query,
    part: QueryCompiler<'a>,
    sets: Vec<PendingScoreTier<'a>>,
    splits: usize,
}

/// Matches that are handed out together.
pub(crate) struct ScoreTier<'a> {
    pub docs: Cow<'a, DocSet>,
    /// The score of all these docs. It is `None` if they may differ, which happens only after
    /// [`MAX_SPLITS`] splits.
    pub score: Option<f32>,
}

/// The matches that have every optional clause, and so the highest score.
pub(crate) struct TopScoreTier<'a> {
    pub clauses: Vec<&'a Query>,
    pub score: f32,
    /// The most that any other match can score, which is less.
    pub runner_up: f32,
}

impl<'a> TopScoreTier<'a> {
    /// `None` if any score depends on terms, or if a clause can be missed at no loss.
    pub fn of(query: &'a Query) -> Option<Self> {
        let score = max_score(query, &[])?;
        let mut clauses = Vec::new();
        add_optional_clauses(query, &mut clauses);
        let mut visited = 0;
        while let Some(&clause) = clauses.get(visited).filter(|_| clauses.len() <= MAX_SPLITS) {
            add_optional_clauses(clause, &mut clauses);
            visited += 1;
        }
        if clauses.len() > MAX_SPLITS {
            return None;
        }
        let runner_up = clauses.iter().flat_map(|&it| max_score(query, &[it])).reduce(f32::max)?;
        (runner_up < score).then_some(TopScoreTier { clauses, score, runner_up })
    }
}

/// Some matches that agree on the optional clauses that have been tried.
struct PendingScoreTier<'a> {
    docs: Cow<'a, DocSet>,
    count: u64,
    untried: Vec<&'a Query>,
    failed: Vec<&'a Query>,
    max_score: f32,
}

impl<'a> ScoreTiers<'a> {
    /// The docs must have `failed` every clause with terms.
    pub fn new(
        query: &'a Query,
        part: QueryCompiler<'a>,
        docs: &'a DocSet,
        failed: Vec<&'a Query>,
    ) -> Self {
        let max_score = max_score(query, &failed).expect("no clause with words is left");
        let mut untried = Vec::new();
        add_optional_clauses(query, &mut untried);
        let all = PendingScoreTier {
            docs: Cow::Borrowed(docs),
            count: docs.len(),
            untried,
            failed,
            max_score,
        };
        ScoreTiers { query, part, sets: vec![all], splits: 0 }
    }

    /// The best of the remaining tiers, unless it scores less than `threshold`.
    pub fn next(&mut self, threshold: Option<f32>) -> Result<Option<ScoreTier<'a>>> {
        loop {
            self.sets.sort_by(|a, b| a.max_score.total_cmp(&b.max_score));
            let is_competitive =
                |set: &mut PendingScoreTier| threshold.is_none_or(|it| set.max_score >= it);
            let Some(mut set) = self.sets.pop_if(is_competitive) else { return Ok(None) };
            set.untried.retain(|&it| !set.failed.iter().any(|&failed| std::ptr::eq(it, failed)));
            let score = set.untried.is_empty().then_some(set.max_score);
            // A term query usually matches few docs, which leaves few for the more expensive
            // clauses to test.
            set.untried.sort_by_key(|clause| is_term(clause));
            match set.untried.pop().filter(|_| self.splits < MAX_SPLITS) {
                Some(clause) => self.split(set, clause)?,
                None => return Ok(Some(ScoreTier { docs: set.docs, score })),
            }
        }
    }

    /// Replaces a set with its docs that fail a clause, and those that match it.
    fn split(&mut self, mut set: PendingScoreTier<'a>, clause: &'a Query) -> Result<()> {
        self.splits += 1;
        let QueryCompiler { reader, deadline, .. } = self.part;
        let matching = find_among(self.part.filter(clause)?, &set.docs, reader.len(), deadline)?;
        let count = matching.len();
        if count < set.count {
            let failed = [&set.failed[..], &[clause]].concat();
            self.sets.push(PendingScoreTier {
                docs: Cow::Owned(set.docs.without(&matching)),
                count: set.count - count,
                untried: set.untried.clone(),
                max_score: max_score(self.query, &failed).unwrap_or(f32::INFINITY),
                failed,
            });
        }
        if count > 0 {
            add_optional_clauses(clause, &mut set.untried);
            self.sets.push(PendingScoreTier { docs: Cow::Owned(matching), count, ..set });
        }
        Ok(())
    }
}

/// The largest clauses whose scores depend on terms and on no constant. A doc that matches none of
/// them scores by constants alone.
pub(crate) fn clauses_with_terms(query: &Query) -> Vec<&Query> {
    match ScoreKind::of(query) {
        _ if max_score(query, &[]).is_some() => Vec::new(),
        ScoreKind::Sum { must, should } if has_constant(query) => {
            must.iter().chain(should).flat_map(clauses_with_terms).collect()
        }
        // Each of these scores 0 in a doc that it does not match.
        ScoreKind::Sum { .. }
        | ScoreKind::Bm25 { .. }
        | ScoreKind::Spans { .. }
        | ScoreKind::Functions(_)
        | ScoreKind::Nested(_)
        | ScoreKind::Vector(_)
        | ScoreKind::DisMax { .. } => vec![query],
        ScoreKind::Zero | ScoreKind::Constant(_) => Vec::new(),
    }
}

/// The optional clauses that together match at most `max_docs` docs of a part, if the query has too
/// many for tiers. Hundreds of rows may be boosted by their ids, each in a clause of its own.
pub(crate) fn rare_clauses<'q>(
    query: &'q Query,
    part: QueryCompiler,
    max_docs: u64,
) -> Result<Vec<&'q Query>> {
    let mut optional = Vec::new();
    add_optional_clauses(query, &mut optional);
    let mut rare = Vec::new();
    if optional.len() > MAX_SPLITS {
        for &clause in optional.iter().filter(|it| max_score(it, &[]).is_some()) {
            if part.filter(clause)?.cost() <= max_docs / optional.len() as u64 {
                rare.push(clause);
            }
        }
    }
    Ok(rare)
}

fn has_constant(query: &Query) -> bool {
    let Query::Bool(bool) = query else { return matches!(query, Query::Constant { .. }) };
    bool.must.iter().chain(&bool.should).any(has_constant)
}

fn is_term(query: &Query) -> bool {
    let filter = if let Query::Constant { filter, .. } = query { filter } else { query };
    matches!(filter, Query::Terms { .. } | Query::Ids(_) | Query::Word { .. })
}

/// Adds the clauses that a doc may or may not match, given that it matches `query`.
fn add_optional_clauses<'a>(query: &'a Query, clauses: &mut Vec<&'a Query>) {
    if let Query::Bool(bool) = query {
        bool.must.iter().for_each(|query| add_optional_clauses(query, clauses));
        clauses.extend(&bool.should);
    }
}

/// The score of a doc that matches every clause but those that have `failed`, or `None` if that
/// depends on terms. It is rounded just as the [scorer](super::Scorer) rounds, and rounding never
/// reverses an order, so no doc that fails those clauses scores more.
pub(crate) fn max_score(query: &Query, failed: &[&Query]) -> Option<f32> {
    match ScoreKind::of(query) {
        _ if failed.iter().any(|&clause| std::ptr::eq(clause, query)) => Some(0.0),
        ScoreKind::Zero => Some(0.0),
        ScoreKind::Constant(score) => Some(score),
        ScoreKind::Bm25 { .. }
        | ScoreKind::Spans { .. }
        | ScoreKind::Functions(_)
        | ScoreKind::Nested(_)
        | ScoreKind::Vector(_)
        | ScoreKind::DisMax { .. } => None,
        ScoreKind::Sum { must, should } => {
            let add = |sum: f64, clause| Some(sum + f64::from(max_score(clause, failed)?));
            must.iter().chain(should).try_fold(0.0, add).map(|sum| sum as f32)
        }
    }
}
