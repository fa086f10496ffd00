//! The `matched_queries` of hits. They are found only for the hits that a leaf returns.

use snapdex_query::Query;
use snapdex_schema::Result;
use snapdex_segment::Doc;

use crate::matching::QueryCompiler;
use crate::messages::Hit;

/// Tells each of some hits, which are docs of one part, which of the named queries match it.
pub(super) fn write_matched_queries<'h, N: 'h>(
    named: &[(String, Query)],
    part: QueryCompiler,
    hits: impl Iterator<Item = (Doc, &'h mut Hit<N>)>,
) -> Result<()> {
    if named.is_empty() {
        return Ok(());
    }
    let mut hits = Vec::from_iter(hits);
    hits.sort_unstable_by_key(|&(doc, _)| doc);
    let docs = Vec::from_iter(hits.iter().map(|&(doc, _)| doc));
    for (number, (_, query)) in (0..).zip(named).filter(|_| !docs.is_empty()) {
        let mark = |place: usize| hits[place].1.matched_queries.push(number);
        part.for_docs(&docs).filter(query)?.each_place(&docs, mark, part.deadline)?;
    }
    Ok(())
}
