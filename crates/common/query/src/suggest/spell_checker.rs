//! Finds the likely corrections of one word, by the rules of Lucene's `DirectSpellChecker`.

use snapdex_schema::FieldId;

use super::counts::{CountQuestion, CountReader};
use crate::Fuzzy;

/// The options of a `term` suggester, or of a `direct_generator`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SpellChecker {
    pub field: FieldId,
    pub mode: SuggestMode,
    pub size: usize,
    /// The corrections are chosen among this many times `size` of the most similar terms.
    pub max_inspections: usize,
    pub sorts_by_frequency: bool,
    pub min_similarity: f32,
    pub max_edits: u8,
    pub prefix_length: usize,
    pub min_word_length: usize,
    /// A word that more rows have is left alone. Below 1, this is a fraction of all rows.
    pub max_term_freq: f32,
    /// A correction must have more rows. Below 1, it must have this fraction of all rows.
    pub min_doc_freq: f32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum SuggestMode {
    /// Only a word that no row has is corrected.
    Missing,
    /// A correction must have more rows than the word.
    Popular,
    Always,
}

pub(super) struct Correction<'a> {
    pub term: &'a str,
    /// Its similarity to the word.
    pub score: f32,
    pub rows: u64,
}

impl SpellChecker {
    /// The best first.
    pub(super) fn corrections<'a>(
        &self,
        word: &str,
        counts: &CountReader<'a>,
    ) -> Vec<Correction<'a>> {
        let Some(too_few_rows) = self.rows_to_beat(word, counts) else { return Vec::new() };
        let mut found = self.most_similar(word, 1, too_few_rows, counts);
        if self.max_edits > 1 && found.len() < self.size * self.max_inspections {
            found.extend(self.most_similar(word, 2, too_few_rows, counts));
        }
        found.sort_by(|a, b| {
            let by_score = b.score.total_cmp(&a.score);
            let by_rows = b.rows.cmp(&a.rows);
            let order = if self.sorts_by_frequency {
                by_rows.then(by_score)
            } else {
                by_score.then(by_rows)
            };
            order.then(a.term.cmp(b.term))
        });
        found.dedup_by_key(|correction| correction.term);
        found.truncate(self.size);
        found
    }

    /// A correction must have more rows than this. It is `None` if the word is to be left alone.
    /// Most are, so the dictionary is searched only once that is known.
    fn rows_to_beat(&self, word: &str, counts: &CountReader) -> Option<u64> {
        if word.chars().count() < self.min_word_length {
            return None;
        }
        let all_rows = counts.count(CountQuestion::Rows) as f32;
        let rows = counts.answer(CountQuestion::RowsWith(self.field, word.into()))?.count;
        let max_rows = match self.mode {
            SuggestMode::Missing => 0.0,
            _ if self.max_term_freq >= 1.0 => self.max_term_freq,
            _ => (self.max_term_freq * all_rows).ceil(),
        };
        let by_option = match self.min_doc_freq {
            1.0.. => self.min_doc_freq as u64,
            fraction => ((fraction * all_rows) as u64).saturating_sub(1),
        };
        let by_mode = if self.mode == SuggestMode::Popular { rows } else { 0 };
        (rows <= max_rows as u64).then_some(by_option.max(by_mode))
    }

    fn most_similar<'a>(
        &self,
        word: &str,
        edits: u8,
        too_few_rows: u64,
        counts: &CountReader<'a>,
    ) -> Vec<Correction<'a>> {
        // A term with two edits must keep at least the first character.
        let prefix_length = self.prefix_length.max(usize::from(edits) - 1);
        let fuzzy = Fuzzy::new(word.into(), edits, prefix_length, true);
        // Where it can, one question serves for both numbers of edits.
        let max_edits = if prefix_length > 0 { self.max_edits } else { edits };
        let near =
            CountQuestion::Near { field: self.field, word: word.into(), max_edits, prefix_length };
        let terms = counts.answer(near).into_iter().flat_map(|answer| &answer.terms);
        let mut found = Vec::from_iter(terms.filter_map(|(term, &rows)| {
            let score = fuzzy.similarity_to(term).filter(|&it| it >= self.min_similarity)?;
            (term != word && rows > too_few_rows).then_some(Correction { term, score, rows })
        }));
        found.sort_by(|a, b| b.score.total_cmp(&a.score));
        found.truncate(self.size * self.max_inspections);
        found
    }
}
