//! Decides whether a search can be answered although some of a view's documents are too large.
//!
//! Such a document is represented by its *outline*, which has every column but those that gather rows.
//! The answer is exact if no such document could match, whatever those columns hold, and if it takes
//! from other documents only statistics that the outlines have right.

use snapdex_query::{Bool, Expansion, Query, Request};
use snapdex_schema::{FieldId, Mapping, Result};
use snapdex_segment::View;

use crate::deadline::{Deadline, YieldCheck};
use crate::matching::{QueryCompiler, find};
use crate::root::reads_all_rows;
use crate::scoring::ScoredTerms;

/// Whether the answer over views that include `outlines` is the one that the whole documents give.
pub fn outlines_suffice(
    request: &Request,
    mapping: &Mapping,
    outlines: &View,
    deadline: impl YieldCheck,
) -> Result<bool> {
    let deadline = Deadline::new(deadline);
    let reader = outlines.part().reader();
    let count = |query: &Query, unknown_matches: bool| -> Result<u64> {
        let query = assuming(query, mapping, unknown_matches);
        let filter = QueryCompiler::new(mapping, &reader, &deadline).filter(&query)?;
        Ok(find(filter, outlines, &deadline)?.len())
    };
    if let Some(restriction) = &request.restriction {
        let at_most = count(restriction, true)?;
        if at_most == 0 || count(restriction, false)? < at_most {
            return Ok(at_most == 0);
        }
    }
    let expands_gathered = |expansion: &&Expansion| match expansion {
        Expansion::Fuzzy { field, .. } | Expansion::PhrasePrefix { field, .. } => {
            is_gathered(mapping, *field)
        }
        Expansion::Blended { terms, .. } => terms.iter().any(|it| is_gathered(mapping, it.0)),
        // Its filter may read any field.
        Expansion::Neighbours { .. } => true,
    };
    let depends_on_others = request.suggest.is_some()
        || request.stages.is_some()
        || request.aggregations.iter().any(reads_all_rows)
        || request.expansions().iter().any(expands_gathered)
        || ScoredTerms::of(request).fields().any(|field| is_gathered(mapping, field));
    let filter = request.restriction.iter().chain([&request.query]).cloned().collect();
    Ok(!depends_on_others && count(&Query::Bool(Bool { filter, ..Bool::default() }), true)? == 0)
}

/// A filter that matches every document that `query` could, if `matches` is true. Otherwise it matches
/// only those that `query` must.
fn assuming(query: &Query, mapping: &Mapping, matches: bool) -> Query {
    let each = |queries: &[Query], matches| -> Vec<Query> {
        queries.iter().map(|query| assuming(query, mapping, matches)).collect()
    };
    let unknown = if matches { Query::All } else { Query::None };
    match query {
        Query::All | Query::None | Query::Ids(_) => query.clone(),
        Query::Terms { field, .. }
        | Query::Range { field, .. }
        | Query::Pattern { field, .. }
        | Query::Exists(field)
        | Query::Word { field, .. }
        | Query::Phrase { field, .. }
        | Query::Spans { field, .. }
        | Query::Geo { field, .. } => match is_gathered(mapping, *field) {
            true => unknown,
            false => query.clone(),
        },
        Query::Constant { filter, .. } => assuming(filter, mapping, matches),
        // Its `min_score` can only take matches away.
        Query::FunctionScore(it) if matches => assuming(&it.query, mapping, true),
        Query::DisMax { queries, .. } => Query::any_of(each(queries, matches)),
        Query::Bool(it) => Query::Bool(Bool {
            must: each(&it.must, matches),
            filter: each(&it.filter, matches),
            should: each(&it.should, matches),
            must_not: each(&it.must_not, !matches),
            minimum_should_match: it.minimum_should_match,
        }),
        Query::FunctionScore(_) | Query::Expansion(_) | Query::Nested(_) | Query::Vector(_) => {
            unknown
        }
    }
}

fn is_gathered(mapping: &Mapping, field: FieldId) -> bool {
    let origins = &mapping.field(field).origins;
    let columns =
        mapping.joins.iter().flat_map(|it| origins.iter().map(|at| &it.columns[at.column.index()]));
    origins.is_empty() || columns.into_iter().any(|column| column.gathers_rows())
}
