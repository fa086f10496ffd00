//! A hit's `_explanation`: the tree of the clauses that gave it its score.
//!
//! The shape and the words are decided here. The numbers come from whoever has scored the row.

use serde::Serialize;
use snapdex_schema::{FieldId, Mapping, Result};

use crate::{FunctionKind, Query, ScoreFunction};

/// One number, and those that it was made from.
#[derive(Debug, Serialize)]
pub struct Explanation {
    value: serde_json::Value,
    description: String,
    details: Vec<Explanation>,
}

/// What is known of one row, and of the snapshot that it is in.
pub trait ScoreEvidence {
    /// The row's score by a clause, if it matches that.
    fn score(&self, query: &Query) -> Result<Option<f32>>;

    /// What BM25 takes for a term that the query scores.
    fn term(&self, field: FieldId, term: &str) -> Result<TermEvidence>;

    /// A function's value times its weight, if it applies to the row.
    fn function(&self, function: &ScoreFunction) -> Result<Option<f64>>;
}

/// The inputs of BM25.
pub struct TermEvidence {
    /// How often the row has the term.
    pub frequency: u64,
    /// How many terms the row has in the field.
    pub length: u64,
    /// How many visible rows have the term.
    pub term_rows: u64,
    /// How many have any term in the field.
    pub field_rows: u64,
    /// How many terms those have there.
    pub field_length: u64,
}

impl Explanation {
    fn new(
        value: impl Into<serde_json::Value>,
        description: impl Into<String>,
        details: Vec<Self>,
    ) -> Self {
        Explanation { value: value.into(), description: description.into(), details }
    }

    /// As a response prints it.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it has only numbers, strings and lists")
    }
}

/// Explains a row's score, unless the query does not match it.
pub fn explain(
    query: &Query,
    mapping: &Mapping,
    row: &impl ScoreEvidence,
) -> Result<Option<Explanation>> {
    let Some(score) = row.score(query)? else { return Ok(None) };
    let name = |field: &FieldId| &mapping.field(*field).name;
    let of_clauses = |clauses: &mut dyn Iterator<Item = &Query>| -> Result<Vec<_>> {
        clauses.filter_map(|clause| explain(clause, mapping, row).transpose()).collect()
    };
    let of_terms = |field: &FieldId, terms: &[String]| -> Result<_> {
        let details = terms.iter().map(|term| Ok(of_term(term, row.term(*field, term)?)));
        Ok((
            format!("weight({}:{}), BM25 of:", name(field), terms.join(" ")),
            details.collect::<Result<_>>()?,
        ))
    };
    let (description, mut details) = match query {
        Query::Word { field, word, .. } => of_terms(field, std::slice::from_ref(word))?,
        Query::Phrase { field, words, .. } => of_terms(field, words)?,
        Query::Spans { field, spans, .. } => of_terms(field, &spans.scored)?,
        Query::Bool(it) => ("sum of:".into(), of_clauses(&mut it.must.iter().chain(&it.should))?),
        Query::DisMax { queries, tie_breaker } => {
            (format!("max plus {tie_breaker:?} times others of:"), of_clauses(&mut queries.iter())?)
        }
        Query::FunctionScore(it) => {
            let mut details = of_clauses(&mut [&it.query].into_iter())?;
            for (place, function) in it.functions.iter().enumerate() {
                let what = match &function.kind {
                    FunctionKind::Weight => "1".into(),
                    FunctionKind::FieldValue(it) => {
                        format!("field_value_factor({})", name(&it.field))
                    }
                    FunctionKind::Decay(it) => format!("decay({})", name(&it.field)),
                    FunctionKind::Random(_) => "random_score".into(),
                    FunctionKind::ByKey(_) => "the score from hybrid or rescore".into(),
                };
                let description =
                    format!("function {place}: {what} times {:?}", function.weight as f32);
                details.extend(
                    row.function(function)?.map(|it| Explanation::new(it, description, Vec::new())),
                );
            }
            let modes =
                format!("score_mode {:?} and boost_mode {:?}", it.score_mode, it.boost_mode);
            (format!("function score, with {}, of:", modes.to_lowercase()), details)
        }
        Query::Vector(it) => {
            (format!("knn({}), in the space {}", name(&it.field), it.space.name()), Vec::new())
        }
        Query::Nested(it) => {
            let mode = format!("{:?}", it.score_mode).to_lowercase();
            (
                format!("children at [{}], with score_mode {mode}", mapping.path(it.path).name),
                Vec::new(),
            )
        }
        _ => {
            let names: Vec<_> = fields_of(query).iter().map(|field| name(field).as_str()).collect();
            (format!("ConstantScore({})", names.join(", ")), Vec::new())
        }
    };
    if matches!(query, Query::Bool(_) | Query::DisMax { .. }) && details.len() == 1 {
        return Ok(details.pop());
    }
    Ok(Some(Explanation::new(score, description, details)))
}

fn of_term(term: &str, evidence: TermEvidence) -> Explanation {
    let figure =
        |value: serde_json::Value, description| Explanation::new(value, description, Vec::new());
    let mean_length = evidence.field_length as f64 / evidence.field_rows as f64;
    let details = vec![
        figure(evidence.term_rows.into(), "n, visible rows with the term"),
        figure(evidence.field_rows.into(), "N, visible rows with the field"),
        figure(evidence.length.into(), "dl, length of the field"),
        figure((mean_length as f32).into(), "avgdl, its mean length"),
    ];
    Explanation::new(evidence.frequency, format!("freq, occurrences of [{term}], with:"), details)
}

/// The fields that a filter tests.
fn fields_of(query: &Query) -> std::collections::BTreeSet<FieldId> {
    match *query {
        Query::Terms { field, .. }
        | Query::Range { field, .. }
        | Query::Exists(field)
        | Query::Pattern { field, .. }
        | Query::Geo { field, .. }
        | Query::Word { field, .. }
        | Query::Phrase { field, .. }
        | Query::Spans { field, .. } => [field].into(),
        _ => query.children().flat_map(fields_of).collect(),
    }
}
