//! The terms that one row has in a field, and how often they form a phrase.

use std::collections::BTreeSet;

use snapdex_query::{SpanPath, Spans};
use snapdex_schema::{Document, FieldId, FieldType, Number};

use crate::sloppy_phrase;

/// The terms of a `text` field with their repeats, or the distinct values of a `keyword`.
pub fn terms_of(row: &Document, field: FieldId) -> Vec<String> {
    if row.mapping.field(field).kind == FieldType::Text {
        return Words::of(row, field).terms().cloned().collect();
    }
    Vec::from_iter(BTreeSet::from_iter(row.values(field).texts().map(String::from)))
}

/// The terms of a `text` field, each with its position. A boolean is scored as one term.
pub struct Words(Vec<(u64, String)>);

impl Words {
    pub fn of(row: &Document, field: FieldId) -> Words {
        let values = row.values(field);
        // A boolean is one word, however often a row repeats it.
        let flags = [false, true]
            .into_iter()
            .filter(|&it| values.numbers().contains(&Number::Exact(it.into())));
        let flags = flags.map(|flag| (0, flag.to_string()));
        let mut words: Vec<_> = flags.collect();
        if let Some(analyzer) = row.mapping.analyzer(field) {
            analyzer.each_term(
                values.texts(),
                row.mapping.position_gap(field),
                |term, position| {
                    words.push((position.into(), term.to_owned()));
                },
            );
        }
        Words(words)
    }

    pub fn terms(&self) -> impl Iterator<Item = &String> {
        self.0.iter().map(|(_, term)| term)
    }

    /// The row's length in BM25, where terms that share a position count once.
    pub fn length(&self) -> usize {
        self.0.chunk_by(|a, b| a.0 == b.0).count()
    }

    /// How often these terms stand side by side.
    pub fn phrase_frequency(&self, phrase: &[String]) -> usize {
        self.spans_of(&(0..).zip(phrase.iter().cloned()).collect()).len()
    }

    pub fn frequency(&self, spans: &Spans) -> f32 {
        if spans.slop > 0 {
            return sloppy_phrase::frequency(spans, &self.0);
        }
        let of_step = |paths: &Vec<SpanPath>| {
            let mut spans: Vec<_> = paths.iter().flat_map(|path| self.spans_of(path)).collect();
            spans.sort();
            spans.into_iter().peekable()
        };
        let mut steps = spans.steps.iter().map(of_step);
        let first = steps.next().into_iter().flatten();
        let mut later: Vec<_> = steps.collect();
        let mut frequency = 0;
        for (_, mut end) in first {
            let mut touches = true;
            for step in &mut later {
                while step.next_if(|&(start, _)| start < end).is_some() {}
                let Some(&next) = step.peek() else { return frequency as f32 };
                touches &= next.0 == end;
                end = next.1;
            }
            frequency += usize::from(touches);
        }
        frequency as f32
    }

    /// The start and the end of each place where the row has a path.
    fn spans_of(&self, path: &SpanPath) -> Vec<(u64, u64)> {
        let has = |position: u64, term: &String| {
            let from = self.0.partition_point(|word| word.0 < position);
            self.0[from..].iter().take_while(|word| word.0 == position).any(|word| word.1 == *term)
        };
        let (gap, first) = &path[0];
        let firsts = self.0.iter().filter(|(_, term)| term == first);
        let mut starts: Vec<_> =
            firsts.filter_map(|word| word.0.checked_sub((*gap).into())).collect();
        if *gap > 0 {
            starts.dedup();
        }
        starts.retain(|start| {
            path.iter().all(|(offset, term)| has(start + u64::from(*offset), term))
        });
        let length = u64::from(path[path.len() - 1].0) + 1;
        starts.into_iter().map(|start| (start, start + length)).collect()
    }
}
