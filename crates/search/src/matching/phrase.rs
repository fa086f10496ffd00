//! Counting the places where some words stand side by side.

use snapdex_segment::Doc;

use super::postings::Cursor;

/// A phrase in one part. The docs that it is asked about must ascend.
pub(crate) struct Phrase<'a> {
    /// Each word with its place in the phrase, the rarest first.
    words: Vec<(Cursor<'a>, u32)>,
    starts: Vec<u32>,
    positions: Vec<u32>,
}

impl<'a> Phrase<'a> {
    /// `None` if there are no words.
    pub fn new(words: Vec<Cursor<'a>>) -> Option<Self> {
        words.first()?;
        let mut words: Vec<_> = words.into_iter().zip(0..).collect();
        words.sort_by_key(|(cursor, _)| cursor.len());
        Some(Phrase { words, starts: Vec::new(), positions: Vec::new() })
    }

    pub fn rarest(&self) -> &Cursor<'a> {
        &self.words[0].0
    }

    /// Keeps the docs that have the phrase.
    pub fn retain(&mut self, docs: &mut Vec<Doc>) {
        docs.retain(|&doc| self.frequency(doc) > 0);
    }

    /// Each word's postings from their start, the rarest first.
    pub fn words(&self) -> impl Iterator<Item = Cursor<'a>> {
        self.words.iter().map(|(cursor, _)| Cursor::new(cursor.restart()))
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
