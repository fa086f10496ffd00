//! Matches a phrase, and counts the positions at which it starts.
//!
//! Each occurrence of the rarest term is a possible start of the phrase. Every other term then
//! filters those starts in a pass of its own, so the commonest terms are looked up for the fewest
//! docs. A start that survives a pass uses up one occurrence of that pass's term, so all the passes
//! together take about one lookup per occurrence.
//!
//! That would not hold if a repeated term had one pass per repeat: a phrase of a thousand b's would
//! cost a thousand lookups for each b in a text. So in a phrase with more than a few repeats, only
//! the first use of each term gets a pass. The phrase is then counted in the remaining docs with
//! the Knuth-Morris-Pratt algorithm (1977).

use snapdex_schema::Result;
use snapdex_segment::{Doc, Postings};

use super::postings_cursor::{PostingsCursor, TermOccurrences};
use crate::deadline::Deadline;

/// About how many starts are thinned out together.
const STARTS_PER_PASS: usize = 2048;
/// A phrase with at most this many repeats has a pass for each of its places.
const MAX_REPEATS_WITH_PASSES: usize = 2;

/// A phrase in one part. The docs that it is asked about must ascend.
pub(crate) struct PhraseMatcher<'a> {
    /// The terms that get a pass, each with its place in the phrase, the rarest first.
    terms: Vec<(PostingsCursor<'a>, u32)>,
    /// The rarest term's occurrences that may yet be in the phrase.
    starts: TermOccurrences,
    /// Present if some places get no pass.
    repeats: Option<Box<KnuthMorrisPrattMatcher<'a>>>,
}

/// Counts a phrase in one reading of the positions of its terms.
struct KnuthMorrisPrattMatcher<'a> {
    /// Each distinct term with its first place in the phrase, which also serves as its name.
    terms: Vec<(PostingsCursor<'a>, u32)>,
    /// The phrase, as those names.
    pattern: Vec<u32>,
    /// For each prefix of the pattern, the length of its longest proper suffix that is also a
    /// prefix.
    fallbacks: Vec<usize>,
}

impl<'a> PhraseMatcher<'a> {
    /// `None` if there are no terms, or if one of them has no postings.
    pub fn new(
        phrase: &[String],
        postings: impl Fn(&str) -> Result<Option<Postings<'a>>>,
    ) -> Result<Option<Self>> {
        let mut terms = Vec::new();
        let mut pattern = Vec::with_capacity(phrase.len());
        for (place, term) in phrase.iter().enumerate() {
            let first_place = phrase[..place].iter().position(|it| it == term).unwrap_or(place);
            if first_place == place {
                let Some(postings) = postings(term)? else { return Ok(None) };
                terms.push((PostingsCursor::new(postings), place as u32));
            }
            pattern.push(first_place as u32);
        }
        if terms.is_empty() {
            return Ok(None);
        }
        let repeats = if pattern.len() - terms.len() > MAX_REPEATS_WITH_PASSES {
            Some(Box::new(KnuthMorrisPrattMatcher::new(&terms, pattern)))
        } else {
            for (place, _) in (0..).zip(pattern).filter(|(place, first)| place != first) {
                let Some(postings) = postings(&phrase[place as usize])? else { return Ok(None) };
                terms.push((PostingsCursor::new(postings), place));
            }
            None
        };
        terms.sort_by_key(|(cursor, _)| cursor.len());
        Ok(Some(PhraseMatcher { terms, starts: TermOccurrences::default(), repeats }))
    }

    /// New cursors for the terms that are worth testing before any positions are read: the two
    /// rarest, and any that has a bitmap. This is the approximation of Lucene's `TwoPhaseIterator`.
    pub fn approximation(&self) -> impl Iterator<Item = PostingsCursor<'a>> {
        let cursors = self.terms.iter().map(|(cursor, _)| cursor).enumerate();
        let chosen = cursors.filter(|(rank, it)| *rank < 2 || it.postings.bitmap().is_some());
        chosen.map(|(_, cursor)| PostingsCursor::new(cursor.restart()))
    }

    /// Keeps the docs that have the phrase.
    pub fn retain(&mut self, docs: &mut Vec<Doc>, deadline: &Deadline) -> Result<()> {
        let mut kept = Vec::new();
        self.each_match(docs, deadline, |doc, _| kept.push(doc))?;
        docs.clone_from(&kept);
        Ok(())
    }

    /// At how many positions of each doc the phrase starts.
    pub fn frequencies(&mut self, docs: &[Doc], deadline: &Deadline) -> Result<Vec<u32>> {
        let mut frequencies = vec![0; docs.len()];
        let mut at = 0;
        self.each_match(docs, deadline, |doc, frequency| {
            while docs[at] < doc {
                at += 1;
            }
            frequencies[at] = frequency;
        })?;
        Ok(frequencies)
    }

    /// Visits each doc that has the phrase, in order, with how often the phrase starts in it.
    fn each_match(
        &mut self,
        mut docs: &[Doc],
        deadline: &Deadline,
        mut each: impl FnMut(Doc, u32),
    ) -> Result<()> {
        let Some(((rarest, own), others)) = self.terms.split_first_mut() else { return Ok(()) };
        rarest.postings.prefetch(docs);
        while !docs.is_empty() {
            docs = rarest.occurrences(docs, STARTS_PER_PASS, &mut self.starts)?;
            deadline.spend(self.starts.docs.len())?;
            for (cursor, place) in &mut *others {
                cursor.retain_beside(&mut self.starts, place.wrapping_sub(*own))?;
                deadline.spend(self.starts.docs.len())?;
            }
            for starts in self.starts.docs.chunk_by(Doc::eq) {
                let doc = starts[0];
                let frequency = match &mut self.repeats {
                    Some(repeats) => repeats.count(doc, deadline)?,
                    None => starts.len() as u32,
                };
                if frequency > 0 {
                    each(doc, frequency);
                }
            }
        }
        Ok(())
    }
}

impl<'a> KnuthMorrisPrattMatcher<'a> {
    fn new(terms: &[(PostingsCursor<'a>, u32)], pattern: Vec<u32>) -> Self {
        let terms =
            terms.iter().map(|(cursor, name)| (PostingsCursor::new(cursor.restart()), *name));
        let mut search =
            KnuthMorrisPrattMatcher { terms: terms.collect(), pattern, fallbacks: vec![0] };
        // The fallbacks are what searching the pattern itself, without its first term, would match.
        let mut matched = 0;
        for place in 1..search.pattern.len() {
            matched = search.step(matched, search.pattern[place]);
            search.fallbacks.push(matched);
        }
        search
    }

    /// How many terms of the pattern are matched after `term`, if `matched` were before it.
    fn step(&self, mut matched: usize, term: u32) -> usize {
        while matched > 0 && self.pattern.get(matched) != Some(&term) {
            matched = self.fallbacks[matched - 1];
        }
        matched + usize::from(self.pattern[matched] == term)
    }

    /// At how many positions of the doc the phrase starts.
    fn count(&mut self, doc: Doc, deadline: &Deadline) -> Result<u32> {
        let mut text = Vec::new();
        let mut found = TermOccurrences::default();
        for (cursor, name) in &mut self.terms {
            cursor.occurrences(&[doc], usize::MAX, &mut found)?;
            deadline.spend(Postings::BLOCK_DOCS + found.docs.len())?;
            text.extend(found.positions.iter().map(|&position| (position, *name)));
        }
        // The stable sort merges the terms' runs, which are in order already.
        text.sort();
        let mut count = 0;
        // No match reaches across a gap, because a term that is not in the phrase stands there.
        for stretch in text.chunk_by(|a, b| a.0 + 1 == b.0) {
            let mut matched = 0;
            for &(_, term) in stretch {
                deadline.spend(0)?;
                matched = self.step(matched, term);
                count += u32::from(matched == self.pattern.len());
            }
        }
        Ok(count)
    }
}
