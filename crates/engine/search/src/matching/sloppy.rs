//! The frequency of a phrase whose words may be a few moves out of place, as Lucene counts it.
//!
//! Each word of the phrase stands on one of its occurrences in a doc, which implies where the phrase
//! would start. The spread of those starts is the match's *length*. The word with the earliest start
//! moves on while that shortens the match. The match then counts `1 / (1 + length)`, if its length is
//! within the slop. Two words that have a term in common never stand on the same occurrence.

use snapdex_query::Spans;
use snapdex_schema::Result;

use crate::deadline::Deadline;

/// Counts one phrase in one doc after another.
pub(super) struct SloppyPhrase {
    slop: i64,
    words: Vec<PhraseWord>,
    has_repeats: bool,
}

struct PhraseWord {
    /// Its position in the phrase.
    offset: i64,
    /// It is the same for words that have terms in common, directly or through others.
    group: usize,
    /// Its occurrences in the doc, in ascending order.
    positions: Vec<u32>,
    /// The one that it stands on.
    place: usize,
}

impl SloppyPhrase {
    pub fn new(spans: &Spans) -> Self {
        let mut words: Vec<PhraseWord> = Vec::new();
        let mut word_with = foldhash::HashMap::default();
        let mut has_repeats = false;
        for (number, step) in spans.steps.iter().enumerate() {
            let offset = words.last().map_or(0, |last| last.offset + 1) + i64::from(step[0][0].0);
            words.push(PhraseWord { offset, group: number, positions: Vec::new(), place: 0 });
            for earlier in step.iter().filter_map(|path| word_with.insert(&path[0].1, number)) {
                let group = words[earlier].group;
                has_repeats |= group != number;
                words.iter_mut().filter(|it| it.group == group).for_each(|it| it.group = number);
            }
        }
        SloppyPhrase { slop: spans.slop.into(), words, has_repeats }
    }

    /// The frequency in a doc, given the ascending positions of each word.
    pub fn frequency(
        &mut self,
        each: impl Iterator<Item = impl Iterator<Item = u32>>,
        deadline: &Deadline,
    ) -> Result<f32> {
        for (word, positions) in self.words.iter_mut().zip(each) {
            word.positions.clear();
            word.positions.extend(positions);
            word.place = 0;
            if word.positions.is_empty() {
                return Ok(0.0);
            }
        }
        let mut frequency = 0.0;
        for word in 0..self.words.len() {
            deadline.spend(word * word)?;
            // The words before it are apart already.
            while self.has_repeats && (0..word).any(|other| self.collide(word, other)) {
                if !self.advance(word) {
                    return Ok(0.0);
                }
            }
        }
        let mut has_more = true;
        while has_more {
            let first = (0..self.words.len()).min_by_key(|&word| self.start(word));
            let first = first.expect("a phrase has words");
            let others = (0..self.words.len()).filter(|&word| word != first);
            let second_start = others.map(|word| self.start(word)).min().unwrap_or(i64::MIN);
            let mut length = i64::MAX;
            loop {
                deadline.spend(self.words.len().pow(1 + u32::from(self.has_repeats)))?;
                let starts = (0..self.words.len()).map(|word| self.start(word));
                length = length.min(starts.fold(i64::MIN, i64::max) - self.start(first));
                has_more = self.advance(first) && self.separate(first);
                if !has_more || self.start(first) > second_start {
                    break;
                }
            }
            if length <= self.slop {
                frequency += 1.0 / (1.0 + length as f32);
            }
        }
        Ok(frequency)
    }

    /// While a word shares its occurrence, moves on the one that is later in the phrase. Returns
    /// false if that runs out of occurrences.
    fn separate(&mut self, mut word: usize) -> bool {
        while self.has_repeats
            && let Some(other) = (0..self.words.len()).find(|&other| self.collide(word, other))
        {
            word = word.max(other);
            if !self.advance(word) {
                return false;
            }
        }
        true
    }

    fn collide(&self, a: usize, b: usize) -> bool {
        a != b && self.words[a].group == self.words[b].group && self.position(a) == self.position(b)
    }

    fn advance(&mut self, word: usize) -> bool {
        self.words[word].place += 1;
        self.words[word].place < self.words[word].positions.len()
    }

    fn position(&self, word: usize) -> u32 {
        self.words[word].positions[self.words[word].place]
    }

    /// Where the phrase would start, going by one word.
    fn start(&self, word: usize) -> i64 {
        i64::from(self.position(word)) - self.words[word].offset
    }
}
