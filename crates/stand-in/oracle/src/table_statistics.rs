//! What a request needs to know about the whole table before any row can be scored or counted. The
//! BM25 formula is here too, because it is the main user of these statistics.

use std::collections::{BTreeMap, BTreeSet};

use snapdex_query::{
    Aggregation, AggregationKind, Request, Scalar, Spans, SpansKind, TermEvidence, ValuesSource,
};
use snapdex_schema::{Bm25Parameters, Document, FieldId};

use crate::words::Words;
use crate::{nested, values};

#[derive(Clone, Default)]
pub struct TableStatistics {
    texts: BTreeMap<FieldId, TextFieldStatistics>,
    /// For each `terms` that lists empty buckets: every value there is, and `None` for no value.
    values: BTreeMap<FieldId, BTreeSet<Option<Scalar>>>,
}

/// The statistics of one `text` or `boolean` field.
#[derive(Clone, Default)]
struct TextFieldStatistics {
    parameters: Bm25Parameters,
    rows_with_words: u64,
    words: u64,
    /// For the words of the query only.
    rows_with: BTreeMap<String, u64>,
}

impl TableStatistics {
    /// Empty statistics, prepared for the terms and fields that the request needs.
    pub fn needed_by(request: &Request, scored_terms: Vec<(FieldId, String)>) -> TableStatistics {
        let mut statistics = TableStatistics::default();
        for (field, term) in scored_terms {
            let text = statistics.texts.entry(field).or_default();
            text.parameters = request.bm25_parameters(field);
            text.rows_with.insert(term, 0);
        }
        statistics.add_aggregations(&request.aggregations);
        statistics
    }

    pub fn evidence(&self, field: FieldId, term: &str, words: &Words) -> TermEvidence {
        let text = &self.texts[&field];
        TermEvidence {
            frequency: words.terms().filter(|it| *it == term).count() as u64,
            length: words.length() as u64,
            term_rows: text.rows_with[term],
            field_rows: text.rows_with_words,
            field_length: text.words,
        }
    }

    pub fn needs_no_rows(&self) -> bool {
        self.texts.is_empty() && self.values.is_empty()
    }

    fn add_aggregations(&mut self, aggregations: &[Aggregation]) {
        for aggregation in aggregations {
            if let AggregationKind::Terms(terms) = &aggregation.kind
                && terms.min_doc_count == 0
            {
                self.values.entry(terms.values.field).or_default();
            }
            self.add_aggregations(&aggregation.subs);
        }
    }

    pub fn add(&mut self, row: &Document) {
        for (&field, text) in &mut self.texts {
            for row in &nested::holders(row, field) {
                let words = Words::of(row, field);
                let words: Vec<_> = words.terms().collect();
                text.rows_with_words += u64::from(!words.is_empty());
                text.words += words.len() as u64;
                for (word, rows) in &mut text.rows_with {
                    *rows += u64::from(words.contains(&word));
                }
            }
        }
        for (&field, all) in &mut self.values {
            for row in &nested::holders(row, field) {
                let values = values::of_field(row, field);
                all.extend(values.is_empty().then_some(None));
                all.extend(values.into_iter().map(Some));
            }
        }
    }

    pub fn merge(&mut self, other: TableStatistics) {
        for (text, other) in self.texts.values_mut().zip(other.texts.into_values()) {
            text.rows_with_words += other.rows_with_words;
            text.words += other.words;
            for (rows, other) in text.rows_with.values_mut().zip(other.rows_with.into_values()) {
                *rows += other;
            }
        }
        for (all, other) in self.values.values_mut().zip(other.values.into_values()) {
            all.extend(other);
        }
    }

    /// Every value that some row has. `missing` may come twice.
    pub fn all_values<'a>(&'a self, values: &'a ValuesSource) -> impl Iterator<Item = &'a Scalar> {
        let all = self.values[&values.field].iter();
        all.filter_map(|value| value.as_ref().or(values.missing.as_ref()))
    }

    /// The terms whose idfs add up to the weight of some spans.
    pub fn weighed_terms(&self, field: FieldId, spans: &Spans) -> Vec<String> {
        let rows_with = |term: &&String| self.texts[&field].rows_with[*term];
        let terms = spans.scored.iter();
        match spans.kind {
            SpansKind::Synonyms => terms.max_by_key(rows_with).into_iter().cloned().collect(),
            SpansKind::Phrase => terms.filter(|term| rows_with(term) > 0).cloned().collect(),
        }
    }

    /// The score of a row of `length` words, in which `phrase` occurs `frequency` times.
    pub fn bm25(
        &self,
        field: FieldId,
        phrase: &[String],
        boost: f32,
        frequency: f32,
        length: usize,
    ) -> f32 {
        let text = &self.texts[&field];
        let idfs = phrase.iter().map(|word| idf(text.rows_with_words, text.rows_with[word]));
        let weight = boost * idfs.map(f64::from).sum::<f64>() as f32;
        let mean = (text.words as f64 / text.rows_with_words as f64) as f32;
        saturate(weight, text.parameters, frequency, (length, mean))
    }
}

/// The idf of a term that some of the rows have.
pub fn idf(rows: u64, rows_with: u64) -> f32 {
    libm::log(1.0 + (rows as f64 - rows_with as f64 + 0.5) / (rows_with as f64 + 0.5)) as f32
}

/// The part of a weight that a row gets for its frequency and its length.
pub fn saturate(
    weight: f32,
    parameters: Bm25Parameters,
    frequency: f32,
    (length, mean): (usize, f32),
) -> f32 {
    let Bm25Parameters { k1, b } = parameters;
    let inverse = 1.0 / (k1 * ((1.0 - b) + b * stored_length(length) as f32 / mean));
    weight - weight / (1.0 + frequency * inverse)
}

/// Lucene keeps a length in one byte, and so only four bits of what lies above 24.
fn stored_length(length: usize) -> usize {
    let rest = length.saturating_sub(24);
    let mut precision = 1;
    while rest / precision >= 16 {
        precision *= 2;
    }
    length - rest % precision
}

#[test]
fn lengths_are_rounded_as_lucene_does() {
    let lengths = [0, 23, 24, 39, 40, 41, 57, 100, 1000];
    assert_eq!(lengths.map(stored_length), [0, 23, 24, 39, 40, 40, 56, 96, 984]);
}
