//! Counting the places where some words stand side by side.
//!
//! Each occurrence of the rarest word is a place where the phrase might start. Every other word then
//! thins those out in a pass of its own, so the commonest words are asked about the fewest docs.

use snapdex_segment::{Doc, Postings};

use super::postings::{Cursor, Occurrence};

/// About how many starts are thinned out together.
const STARTS_A_PASS: usize = 2048;
/// A word is rare if under one doc in so many has it.
const RARE_RATIO: u32 = 16;

/// A phrase in one part. The docs that it is asked about must ascend.
pub(crate) struct Phrase<'a> {
    /// Each word with its place in the phrase, the rarest first.
    words: Vec<(Cursor<'a>, u32)>,
    /// The next rarest word again, if so few docs have it that it pays to ask before reading positions.
    sieve: Option<Box<Cursor<'a>>>,
    /// The rarest word's occurrences that may yet be in the phrase.
    starts: Vec<Occurrence>,
}

impl<'a> Phrase<'a> {
    /// `None` if there are no words.
    pub fn new(words: Vec<Cursor<'a>>) -> Option<Self> {
        words.first()?;
        let mut words: Vec<_> = words.into_iter().zip(0..).collect();
        words.sort_by_key(|(cursor, _)| cursor.len());
        let is_rare = |it: &Postings| it.last().is_none_or(|last| it.len() < last.0 / RARE_RATIO);
        let sieve = words.get(1).map(|(cursor, _)| cursor.restart()).filter(is_rare);
        let sieve = sieve.map(|postings| Box::new(Cursor::new(postings)));
        Some(Phrase { words, sieve, starts: Vec::new() })
    }

    pub fn rarest(&self) -> &Cursor<'a> {
        &self.words[0].0
    }

    /// Keeps the docs that have the phrase.
    pub fn retain(&mut self, docs: &mut Vec<Doc>) {
        self.sieve.iter_mut().for_each(|sieve| sieve.retain(docs));
        let mut kept = Vec::new();
        self.each_start(docs, |doc| kept.push(doc));
        kept.dedup();
        docs.clone_from(&kept);
    }

    /// At how many positions of each doc the phrase starts.
    pub fn frequencies(&mut self, docs: &[Doc]) -> Vec<u32> {
        let (mut frequencies, mut at) = (vec![0; docs.len()], 0);
        self.each_start(docs, |doc| {
            while docs[at] < doc {
                at += 1;
            }
            frequencies[at] += 1;
        });
        frequencies
    }

    /// Visits each doc, in order, as often as the phrase starts in it.
    fn each_start(&mut self, mut docs: &[Doc], mut each: impl FnMut(Doc)) {
        let Some(((rarest, own), others)) = self.words.split_first_mut() else { return };
        while !docs.is_empty() {
            docs = rarest.occurrences(docs, STARTS_A_PASS, &mut self.starts);
            for (cursor, place) in &mut *others {
                cursor.retain_beside(&mut self.starts, place.wrapping_sub(*own));
            }
            self.starts.iter().for_each(|start| each(start.doc));
        }
    }
}
