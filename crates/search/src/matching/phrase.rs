//! Counting the places where some words stand side by side.

use snapdex_segment::{Doc, Terms};

use super::postings::Cursor;

/// A phrase in one part. The docs that it is asked about must ascend.
pub(crate) struct Phrase<'a> {
    /// Each word with its place in the phrase, the rarest first.
    words: Vec<(Cursor<'a>, u32)>,
    starts: Vec<u32>,
    positions: Vec<u32>,
}

impl<'a> Phrase<'a> {
    /// `None` if the part lacks one of the words.
    pub fn open(terms: Terms<'a>, words: &[String]) -> Option<Self> {
        let cursors = words.iter().map(|word| Some(Cursor::new(terms, terms.find(word)?)));
        let words = cursors.zip(0..).map(|(cursor, place)| Some((cursor?, place)));
        let mut words = words.collect::<Option<Vec<_>>>().filter(|words| !words.is_empty())?;
        words.sort_by_key(|(cursor, _)| cursor.len());
        Some(Phrase { words, starts: Vec::new(), positions: Vec::new() })
    }

    pub fn rarest(&self) -> &Cursor<'a> {
        &self.words[0].0
    }

    /// At how many positions of `doc` the phrase starts.
    pub fn frequency(&mut self, doc: Doc) -> u32 {
        if !self.words.iter_mut().rev().all(|(cursor, _)| cursor.has(doc)) {
            return 0;
        }
        let (rarest, place) = &mut self.words[0];
        rarest.positions(doc, &mut self.positions);
        self.starts.clear();
        self.starts.extend(self.positions.iter().filter_map(|at| at.checked_sub(*place)));
        for (cursor, place) in &mut self.words[1..] {
            cursor.positions(doc, &mut self.positions);
            self.starts.retain(|start| self.positions.binary_search(&(start + *place)).is_ok());
        }
        self.starts.len() as u32
    }
}
