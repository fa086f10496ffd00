//! The round that comes first if a request depends on which terms the visible rows have.
//!
//! ```text
//!   lookups ──► each leaf's best visible terms ──► the index's best ──► a request of plain queries
//! ```
//!
//! A lookup orders its terms by their text alone, and wants the first few that any visible row has.
//! A term that is among the first of the whole index is among the first of each leaf that has it. So
//! one round finds exactly those terms, with their whole document frequencies.
//!
//! A `knn` query's [`neighbours`] are found in the same way.
//!
//! The round also counts the request's other scored terms. The next round can then score with the
//! true statistics, which `min_score` needs before it can match.

mod fuzzy;
mod lookup;
mod neighbours;
mod rewrite;

use snapdex_query::{Expansion, Request, VectorQuery};
use snapdex_schema::{ErrorKind, Result};
use snapdex_segment::View;

pub(crate) use self::lookup::{SoughtTerms, TermLookup};
use crate::cache::IndexCacheHandle;
use crate::matching::QueryCompiler;
use crate::messages::{FoundTerms, TermFindings, TermStatistics, malformed};
use crate::scoring::ScoredTerms;

/// Whether a search begins with this round.
pub(crate) fn is_needed(request: &Request) -> bool {
    !request.expansions().is_empty()
        || ((request.min_score.is_some() || request.needs_scores_in_buckets())
            && !ScoredTerms::of(request).is_empty())
}

/// A request's distinct lookups, in an order that every node agrees on.
fn lookups(request: &Request) -> Vec<TermLookup<'_>> {
    let mut lookups: Vec<_> = request.expansions().into_iter().flat_map(TermLookup::of).collect();
    lookups.sort_unstable();
    lookups.dedup();
    lookups
}

/// Each of a request's searches for neighbours, with its `k`.
fn knn_queries(request: &Request) -> Vec<(&VectorQuery, usize)> {
    let of_expansion = |expansion| {
        let &Expansion::Neighbours { ref query, k } = expansion else { return None };
        Some((query, k))
    };
    request.expansions().into_iter().filter_map(of_expansion).collect()
}

impl TermFindings {
    /// What is true of the parts of one leaf.
    pub fn find(
        request: &Request,
        parts: &[(QueryCompiler, &View)],
        cache: IndexCacheHandle,
    ) -> Result<TermFindings> {
        let named = ScoredTerms::of(request);
        let mut statistics = named.empty_statistics();
        let term_states = named.all_term_states(parts.iter().map(|&(_, view)| view))?;
        for (&(part, view), states) in parts.iter().zip(&term_states) {
            named.count(part.with_term_states(states), view, None, cache, &mut statistics)?;
        }
        let terms = TermLookup::find_all(&lookups(request), parts, cache)?;
        let neighbours = knn_queries(request)
            .into_iter()
            .map(|(query, k)| neighbours::find(query, k, parts, cache));
        Ok(TermFindings { terms, statistics, neighbours: neighbours.collect::<Result<_>>()? })
    }

    /// What is true of the whole index, given what each leaf has found.
    pub fn merge(request: &Request, leaves: Vec<TermFindings>) -> Result<TermFindings> {
        let lookups = lookups(request);
        let mut terms = vec![FoundTerms::default(); lookups.len()];
        let mut statistics = Vec::new();
        let knn_queries = knn_queries(request);
        let mut neighbours = vec![Vec::new(); knn_queries.len()];
        for leaf in leaves {
            if leaf.terms.len() != lookups.len() || leaf.neighbours.len() != neighbours.len() {
                return Err(malformed());
            }
            for ((&(_, k), all), more) in
                knn_queries.iter().zip(&mut neighbours).zip(leaf.neighbours)
            {
                all.extend(more);
                neighbours::keep_nearest(all, k);
            }
            for ((lookup, all), more) in lookups.iter().zip(&mut terms).zip(leaf.terms) {
                lookup.merge(all, more);
            }
            statistics.push(leaf.statistics);
        }
        if knn_queries.iter().zip(&neighbours).any(|(&(_, k), nearest)| nearest.len() > k) {
            return Err(ErrorKind::Invalid.because(
                "this transaction sees two rows with one _id at the same distance, and [k] has room for \
                 only one of them; raise it by one, or commit first",
            ));
        }
        let statistics = ScoredTerms::of(request).add_up(statistics.into_iter())?;
        Ok(TermFindings { terms, statistics, neighbours })
    }

    /// The request without expansions, and the statistics of its scored terms.
    pub fn rewrite(&self, request: &Request) -> Result<(Request, Vec<TermStatistics>)> {
        let lookups = lookups(request);
        let knn_queries = knn_queries(request);
        if lookups.len() != self.terms.len() || knn_queries.len() != self.neighbours.len() {
            return Err(malformed());
        }
        let found = |lookup: TermLookup| {
            &self.terms[lookups.binary_search(&lookup).expect("every expansion has its lookups")]
        };
        let rewritten = request.rewritten(&|expansion| {
            if let &Expansion::Neighbours { ref query, k } = expansion {
                let place = knn_queries.iter().position(|&it| it == (query, k));
                return query
                    .of_neighbours(&self.neighbours[place.expect("it is one of the request's")]);
            }
            let found = Vec::from_iter(TermLookup::of(expansion).into_iter().map(found));
            rewrite::to_plain_query(expansion, &found, request)
        });
        let looked_up = lookups.iter().zip(&self.terms).flat_map(|(lookup, found)| {
            found.each().map(|(term, statistics)| ((lookup.field, term), statistics))
        });
        let counted = (&ScoredTerms::of(request), &self.statistics[..]);
        let statistics = ScoredTerms::of(&rewritten).statistics_among(counted, looked_up)?;
        Ok((rewritten, statistics))
    }
}
