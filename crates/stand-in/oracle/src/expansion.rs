//! Rewrites the queries that depend on which terms the rows have, as `query/README.md` says.

use std::collections::BTreeSet;

use snapdex_query::{ConstantScore, Expansion, Query, Request, Scalar, Spans};
use snapdex_schema::FieldId;

use crate::table_statistics::saturate;
use crate::vocabulary::Vocabulary;

pub fn rewrite(expansion: &Expansion, vocabulary: &Vocabulary, request: &Request) -> Query {
    match *expansion {
        Expansion::Fuzzy { field, is_keyword, ref fuzzy, max_terms, boost } => {
            let terms = vocabulary.field(field);
            let mut near = terms.near(fuzzy);
            near.truncate(max_terms);
            let most_rows = near.iter().map(|(term, _)| terms.rows_with(term)).max().unwrap_or(0);
            let clause = |(term, similarity): (&str, f32)| {
                let boost = boost * similarity.max(0.0);
                if !is_keyword {
                    return word(vocabulary, (field, term), boost, most_rows);
                }
                let weight = boost * terms.idf(most_rows);
                let parameters = request.bm25_parameters(field);
                let score = saturate(weight, parameters, 1.0, (1, terms.mean_length()));
                let filter = Query::Terms { field, values: [Scalar::Text(term.into())].into() };
                Query::Constant { filter: filter.into(), score: ConstantScore::Given(score) }
            };
            Query::any_of(near.into_iter().map(clause).collect())
        }
        Expansion::PhrasePrefix { field, ref spans, max_terms, boost } => {
            let Spans { kind, mut steps, slop, mut scored } = spans.clone();
            let mut paths = BTreeSet::new();
            for mut path in steps.pop().into_iter().flatten() {
                let (offset, prefix) = path.pop().expect("a path has a term");
                let terms = vocabulary.field(field).terms().filter(|it| it.starts_with(&prefix));
                for term in terms.take(max_terms) {
                    paths.insert([&path[..], &[(offset, term.to_owned())]].concat());
                }
            }
            let last_words = paths.iter().map(|path| path[path.len() - 1].1.clone());
            if paths.is_empty() || (steps.is_empty() && paths.iter().all(|path| path.len() == 1)) {
                let words = last_words.map(|word| Query::Word { field, word, boost });
                return Query::any_of(words.collect());
            }
            scored.extend(last_words);
            steps.push(paths.into_iter().collect());
            Query::Spans { field, spans: Spans { kind, steps, slop, scored }.into(), boost }
        }
        Expansion::Neighbours { .. } => unreachable!("it has no terms"),
        Expansion::Blended { ref terms, tie_breaker } => {
            let rows_with = |it: &(FieldId, String, f32)| vocabulary.field(it.0).rows_with(&it.1);
            let present: Vec<_> = terms.iter().filter(|term| rows_with(term) > 0).collect();
            let counts: BTreeSet<_> = present.iter().copied().map(rows_with).collect();
            let clause = |term: &&(FieldId, String, f32)| {
                let higher = counts.iter().filter(|&&count| count > rows_with(term)).count();
                let blended = counts.last().expect("this term has rows") + higher as u64;
                let lengths = present.iter().map(|other| vocabulary.field(other.0).length);
                let rows = lengths.chain([vocabulary.field(term.0).rows]).fold(blended, u64::min);
                word(vocabulary, (term.0, &term.1), term.2, rows)
            };
            Query::DisMax { queries: present.iter().map(clause).collect(), tie_breaker }
        }
    }
}

/// A word that is scored as if this many rows had it.
fn word(vocabulary: &Vocabulary, (field, word): (FieldId, &str), boost: f32, rows: u64) -> Query {
    let terms = vocabulary.field(field);
    let boost = boost * (terms.idf(rows) / terms.idf(terms.rows_with(word)));
    Query::Word { field, word: word.to_owned(), boost }
}
