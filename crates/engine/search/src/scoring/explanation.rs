//! The numbers in a hit's `_explanation`. Each clause is scored again for the one doc.

use snapdex_query::{Query, ScoreEvidence, ScoreFunction, TermEvidence, explain};
use snapdex_schema::{FieldId, Result};
use snapdex_segment::Doc;

use super::function_score::BoundFunction;
use super::scorer::Scorer;
use super::statistics::QueryWeights;
use crate::matching::QueryCompiler;

struct ScoredDoc<'a> {
    weights: &'a QueryWeights<'a>,
    part: QueryCompiler<'a>,
    doc: Doc,
}

/// The explanation of a match, as JSON.
pub(crate) fn explain_doc(
    query: &Query,
    weights: &QueryWeights,
    part: QueryCompiler,
    doc: Doc,
) -> Result<String> {
    let part = part.for_docs(std::slice::from_ref(&doc));
    let explanation = explain(query, part.mapping, &ScoredDoc { weights, part, doc })?;
    let json = explanation.expect("a hit matches its query").to_json();
    part.deadline.spend_bytes(json.len()).map(|()| json)
}

impl ScoreEvidence for ScoredDoc<'_> {
    fn score(&self, query: &Query) -> Result<Option<f32>> {
        let mut docs = vec![self.doc];
        let mut scores = Vec::new();
        self.part.filter(query)?.retain(&mut docs, self.part.deadline)?;
        if !docs.is_empty() {
            Scorer::new(query, self.weights, self.part)?.score(
                &docs,
                &mut scores,
                self.part.deadline,
            )?;
        }
        Ok(scores.pop())
    }

    fn term(&self, field: FieldId, term: &str) -> Result<TermEvidence> {
        let statistics = self.weights.statistics_of(field, &[term.to_owned()]).next();
        let statistics = statistics.expect("every scored term was counted");
        let mut frequencies = vec![0];
        if let Some(mut cursor) = self.part.term_cursor(field, term)? {
            cursor.frequencies(&[self.doc], &mut frequencies);
        }
        Ok(TermEvidence {
            frequency: frequencies[0].into(),
            length: self.part.reader.lengths(field).get(self.doc)?.into(),
            term_rows: statistics.term_docs,
            field_rows: statistics.field_docs,
            field_length: statistics.field_length,
        })
    }

    fn function(&self, function: &ScoreFunction) -> Result<Option<f64>> {
        let mut found = None;
        BoundFunction::new(function, self.part)?
            .each_value(&[self.doc], |_, value| found = Some(value))?;
        Ok(found)
    }
}
