//! All the terms that the rows have in some fields.

use std::collections::{BTreeMap, BTreeSet};

use snapdex_query::{
    CountAnswer, CountQuestion, Expansion, Fuzzy, Request, Suggest, SuggestProgress, TermCounts,
};
use snapdex_schema::{Document, FieldId, Result};

use crate::nested;
use crate::table_statistics::idf;
use crate::words::terms_of;

#[derive(Clone)]
pub struct Vocabulary {
    rows: u64,
    fields: BTreeMap<FieldId, FieldVocabulary>,
}

#[derive(Clone, Default)]
pub struct FieldVocabulary {
    /// How many rows have any term.
    pub rows: u64,
    /// How many terms they have in all.
    pub length: u64,
    rows_with: BTreeMap<String, u64>,
    occurrences: BTreeMap<String, u64>,
}

impl Vocabulary {
    /// An empty vocabulary of the fields that the request needs one of.
    pub fn needed_by(request: &Request) -> Vocabulary {
        let fields = request.expansions().into_iter().flat_map(|expansion| match expansion {
            Expansion::Fuzzy { field, .. } | Expansion::PhrasePrefix { field, .. } => vec![*field],
            Expansion::Neighbours { .. } => Vec::new(),
            Expansion::Blended { terms, .. } => terms.iter().map(|term| term.0).collect(),
        });
        let fields = fields.chain(request.suggest.iter().flat_map(Suggest::fields));
        Vocabulary {
            rows: 0,
            fields: fields.map(|field| (field, FieldVocabulary::default())).collect(),
        }
    }

    pub fn needs_no_rows(&self) -> bool {
        self.fields.is_empty()
    }

    pub fn add(&mut self, row: &Document) {
        self.rows += 1;
        for (&field, vocabulary) in &mut self.fields {
            for row in &nested::holders(row, field) {
                let terms = terms_of(row, field);
                vocabulary.rows += u64::from(!terms.is_empty());
                vocabulary.length += terms.len() as u64;
                for term in &terms {
                    *vocabulary.occurrences.entry(term.clone()).or_default() += 1;
                }
                for term in BTreeSet::from_iter(terms) {
                    *vocabulary.rows_with.entry(term).or_default() += 1;
                }
            }
        }
    }

    pub fn merge(&mut self, other: Vocabulary) {
        self.rows += other.rows;
        for (vocabulary, other) in self.fields.values_mut().zip(other.fields.into_values()) {
            vocabulary.rows += other.rows;
            vocabulary.length += other.length;
            for (term, count) in other.occurrences {
                *vocabulary.occurrences.entry(term).or_default() += count;
            }
            for (term, rows) in other.rows_with {
                *vocabulary.rows_with.entry(term).or_default() += rows;
            }
        }
    }

    /// A response's `suggest`.
    pub fn suggest(&self, suggest: &Suggest) -> Result<String> {
        let mut counts = TermCounts::default();
        loop {
            match suggest.run(&counts)? {
                SuggestProgress::Done(json) => return Ok(json),
                SuggestProgress::Needs(questions) => {
                    questions.iter().for_each(|it| counts.add(it, self.answer(it)))
                }
            }
        }
    }

    fn answer(&self, question: &CountQuestion) -> CountAnswer {
        let count = match *question {
            CountQuestion::Rows => self.rows,
            CountQuestion::Length(field) => self.field(field).length,
            CountQuestion::RowsWith(field, ref term) => self.field(field).rows_with(term),
            CountQuestion::Occurrences(field, ref term) => {
                self.field(field).occurrences.get(term).copied().unwrap_or(0)
            }
            CountQuestion::Near { field, ref word, max_edits, prefix_length } => {
                let fuzzy = Fuzzy::new(word.clone(), max_edits, prefix_length, true);
                let mut terms = self.field(field).rows_with.clone();
                terms.retain(|term, _| fuzzy.edits_to(term).is_some());
                return CountAnswer { count: 0, terms };
            }
        };
        CountAnswer { count, terms: BTreeMap::new() }
    }

    pub fn field(&self, field: FieldId) -> &FieldVocabulary {
        &self.fields[&field]
    }
}

impl FieldVocabulary {
    /// In bytewise order.
    pub fn terms(&self) -> impl Iterator<Item = &str> {
        self.rows_with.keys().map(String::as_str)
    }

    /// The terms that are near a word, with their similarities, most similar first.
    pub fn near(&self, fuzzy: &Fuzzy) -> Vec<(&str, f32)> {
        let near = self.terms().filter_map(|term| Some((term, fuzzy.similarity_to(term)?)));
        let mut near: Vec<_> = near.collect();
        near.sort_by(|a, b| b.1.total_cmp(&a.1));
        near
    }

    pub fn rows_with(&self, term: &str) -> u64 {
        self.rows_with.get(term).copied().unwrap_or(0)
    }

    pub fn idf(&self, rows_with: u64) -> f32 {
        idf(self.rows, rows_with)
    }

    pub fn mean_length(&self) -> f32 {
        (self.length as f64 / self.rows as f64) as f32
    }
}
