//! Turns an expansion and the terms that were found for it into a plain query.
//!
//! Lucene gives a term another's idf by faking its document frequency. Here the term's boost is
//! scaled instead, so that it is scored, bounded and cached like any other.

use snapdex_query::{ConstantScore, Expansion, Query, Request, Scalar, Spans};
use snapdex_schema::FieldId;

use crate::messages::{FoundTerm, FoundTerms};
use crate::scoring::Bm25;

/// `found` has the results of the expansion's [lookups](super::TermLookup::of).
pub(super) fn to_plain_query(
    expansion: &Expansion,
    found: &[&FoundTerms],
    request: &Request,
) -> Query {
    match *expansion {
        Expansion::Fuzzy { field, is_keyword, boost, .. } => {
            let found = found[0];
            let most_docs = found.most_docs();
            let clause = |term: &FoundTerm| {
                let boost = boost * term.similarity.max(0.0);
                if !is_keyword {
                    return word_as_common_as(most_docs, (field, found), term, boost);
                }
                let bm25 = Bm25::new(boost, [found.statistics(most_docs)].into_iter());
                let score = bm25.with(request.bm25_parameters(field)).score(1, 1);
                let filter =
                    Query::Terms { field, values: [Scalar::Text(term.text.clone())].into() };
                Query::Constant { filter: filter.into(), score: ConstantScore::Given(score) }
            };
            combine(found.terms.iter().map(clause).collect(), Query::any_of)
        }
        Expansion::PhrasePrefix { field, ref spans, boost, .. } => {
            complete_phrase(field, spans.clone(), found, boost)
        }
        Expansion::Neighbours { .. } => unreachable!("it has no terms"),
        Expansion::Blended { ref terms, tie_breaker } => {
            combine(blend(terms, found), |queries| Query::DisMax { queries, tie_breaker })
        }
    }
}

fn combine(mut queries: Vec<Query>, several: impl FnOnce(Vec<Query>) -> Query) -> Query {
    if queries.len() > 1 { several(queries) } else { queries.pop().unwrap_or(Query::None) }
}

/// A term that is scored as if `docs` docs had it.
fn word_as_common_as(
    docs: u64,
    (field, found): (FieldId, &FoundTerms),
    term: &FoundTerm,
    boost: f32,
) -> Query {
    let idf = |docs| Bm25::new(1.0, [found.statistics(docs)].into_iter()).weight();
    Query::Word { field, word: term.text.clone(), boost: boost * (idf(docs) / idf(term.docs)) }
}

fn complete_phrase(field: FieldId, mut spans: Spans, found: &[&FoundTerms], boost: f32) -> Query {
    let mut paths = Vec::new();
    for (path, found) in spans.steps.pop().into_iter().flatten().zip(found) {
        let ((offset, _), start) = path.split_last().expect("a path has a term");
        paths.extend(found.terms.iter().map(|it| [start, &[(*offset, it.text.clone())]].concat()));
    }
    paths.sort_unstable();
    paths.dedup();
    let last_words = paths.iter().flat_map(|path| path.last()).map(|(_, word)| word.clone());
    if paths.is_empty() || (spans.steps.is_empty() && paths.iter().all(|path| path.len() == 1)) {
        let words = last_words.map(|word| Query::Word { field, word, boost });
        return combine(words.collect(), Query::any_of);
    }
    spans.scored.extend(last_words);
    spans.steps.push(paths);
    Query::Spans { field, spans: spans.into(), boost }
}

/// Each term counts as if it were as common as the commonest, and one doc commoner for each higher
/// count, so that the field where it is most at home wins a tie.
fn blend(terms: &[(FieldId, String, f32)], found: &[&FoundTerms]) -> Vec<Query> {
    let mut counts = Vec::from_iter(found.iter().map(|found| found.most_docs()));
    counts.sort_unstable_by(|a, b| b.cmp(a));
    counts.dedup();
    let with_term = found.iter().filter(|found| !found.terms.is_empty());
    let shortest_field = with_term.map(|found| found.field_length).min().unwrap_or(0);
    let clause = |(&(field, _, boost), &found): (&(_, _, _), &&FoundTerms)| {
        let term = found.terms.first()?;
        let rank = counts.partition_point(|&count| count > term.docs) as u64;
        let docs = counts[0].saturating_add(rank).min(shortest_field).min(found.field_docs);
        Some(word_as_common_as(docs, (field, found), term, boost))
    };
    terms.iter().zip(found).filter_map(clause).collect()
}
