//! Cuts a field's values into fragments around the matches, picks the best, and prints them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use snapdex_query::{FragmentBounds, HighlightOptions};

use crate::matches::Match;
use crate::text::Text;

/// A fragment is scored by BM25, as if the text were a table of fragments with this mean length.
const MEAN_LENGTH: f32 = 87.0;
const K1: f32 = 1.2;
const B: f32 = 0.75;

struct Fragment<'a> {
    text: &'a Text<'a>,
    units: Range<usize>,
    /// Its start among all the field's values.
    offset: usize,
    matches: &'a [Match],
    score: f32,
}

/// The fragments to show, with their matches marked.
pub fn best(texts: &[Cow<str>], matches: &[Match], options: &HighlightOptions) -> Vec<String> {
    if matches.is_empty() {
        return Vec::from_iter(opening(texts, options));
    }
    let texts: Vec<_> = texts.iter().map(|text| Text::new(text)).collect();
    let mut fragments = Vec::new();
    let (mut rest, mut offset) = (matches, 0);
    for (value, text) in texts.iter().enumerate() {
        let mut cutter = Cutter { text, sentences: 0..0, end: 0 };
        while let Some(first) = rest.first().filter(|it| it.value == value) {
            let units = cutter.around(first.start, options.bounds);
            let matches;
            (matches, rest) =
                rest.split_at(rest.partition_point(|it| (it.value, it.start) < (value, units.end)));
            assert!(!matches.is_empty(), "a fragment holds the match that it was cut around");
            let offset = offset + units.start;
            fragments.push(Fragment { text, units, offset, matches, score: 0.0 });
        }
        offset += text.len() + 1;
    }
    if fragments.len() > options.max_fragments || options.is_by_score {
        let in_text = frequencies(matches, |_| 1);
        fragments.iter_mut().for_each(|it| it.score = it.bm25(&in_text, offset - 1));
        // Of two with one score, the later is kept but the earlier is shown first.
        fragments.sort_by(|a, b| b.score.total_cmp(&a.score).then(b.offset.cmp(&a.offset)));
        fragments.truncate(options.max_fragments);
        fragments.sort_by_key(|it| it.offset);
        if options.is_by_score {
            fragments.sort_by(|a, b| b.score.total_cmp(&a.score));
        }
    }
    fragments.iter().filter_map(|fragment| fragment.print(options)).collect()
}

/// The start of the first value, which `no_match_size` asks for.
fn opening(texts: &[Cow<str>], options: &HighlightOptions) -> Option<String> {
    let size = Some(options.no_match_size).filter(|&size| size > 0)?;
    let text = &Text::new(texts.iter().find(|text| !text.is_empty())?);
    let end = if size < text.len() { text.words().after(size) } else { text.len() };
    Fragment { text, units: 0..end, offset: 0, matches: &[], score: 0.0 }.print(options)
}

fn frequencies(matches: &[Match], weight: fn(&Match) -> usize) -> BTreeMap<usize, f32> {
    let mut frequencies = BTreeMap::new();
    matches.iter().for_each(|it| *frequencies.entry(it.term).or_default() += weight(it) as f32);
    frequencies
}

/// Cuts one text, from its start to its end.
struct Cutter<'a> {
    text: &'a Text<'a>,
    /// The sentences that the last fragment was cut from.
    sentences: Range<usize>,
    /// Where that fragment ended.
    end: usize,
}

impl Cutter<'_> {
    fn around(&mut self, offset: usize, bounds: FragmentBounds) -> Range<usize> {
        let (text, past) = (self.text, offset + 1);
        match bounds {
            FragmentBounds::Value => 0..text.len(),
            FragmentBounds::Word => text.words().before(past)..text.words().after(offset),
            FragmentBounds::Sentences(0) => {
                text.sentences().before(past)..text.sentences().after(offset)
            }
            FragmentBounds::Sentences(size) => self.sentences_around(past, size),
        }
    }

    /// As many whole sentences as fit in `size`, or else about that much of one, in whole words.
    fn sentences_around(&mut self, past: usize, size: usize) -> Range<usize> {
        let mut start = self.end;
        if past >= self.sentences.end {
            let sentences = self.text.sentences();
            start = sentences.before(past);
            self.sentences =
                start..sentences.after(past - 1).max(sentences.before(start + size + 1));
        }
        self.end = self.sentences.end;
        if self.end - start > size {
            if past > start + size {
                start = start.max(self.text.words().before(past - size));
            }
            let filled = past.max(start + size);
            if filled < self.end {
                self.end = self.end.min(self.text.words().after(filled));
            }
        }
        start..self.end
    }
}

impl Fragment<'_> {
    fn bm25(&self, in_text: &BTreeMap<usize, f32>, text_length: usize) -> f32 {
        let rows = f64::from(1.0 + text_length as f32 / MEAN_LENGTH);
        let norm = K1 * ((1.0 - B) + B * (self.units.len() as f32 / MEAN_LENGTH));
        let of_term = |(term, frequency): (usize, f32)| {
            let idf = libm::log(1.0 + (rows + 0.5) / (f64::from(in_text[&term]) + 0.5)) as f32;
            f64::from(frequency / (frequency + norm) * ((K1 + 1.0) * idf))
        };
        let sum: f64 = frequencies(self.matches, |it| it.weight).into_iter().map(of_term).sum();
        let earliness = 1.0 + 1.0 / libm::log(f64::from(MEAN_LENGTH + self.offset as f32)) as f32;
        (sum * f64::from(earliness)) as f32
    }

    /// It is `None` if the fragment is blank.
    fn print(&self, options: &HighlightOptions) -> Option<String> {
        let mut printed = String::with_capacity(self.units.len() + 16 * self.matches.len());
        let copy = |printed: &mut String, units| match options.escapes_html {
            true => push_escaped(printed, self.text.slice(units)),
            false => printed.push_str(self.text.slice(units)),
        };
        let mut done = self.units.start;
        let mut matches = self.matches.iter().peekable();
        while let Some(first) = matches.next() {
            let mut end = first.end;
            while let Some(overlapping) = matches.next_if(|next| next.start < end) {
                end = overlapping.end;
            }
            copy(&mut printed, done..first.start);
            done = end.min(self.units.end);
            printed.push_str(&options.pre_tag);
            copy(&mut printed, first.start..done);
            printed.push_str(&options.post_tag);
        }
        copy(&mut printed, done..self.units.end);
        let trimmed = printed.trim_matches(|it| options.trims && it <= ' ');
        (!trimmed.trim().is_empty()).then(|| trimmed.to_owned())
    }
}

/// Escapes just what OpenSearch does, and spells it the same.
fn push_escaped(printed: &mut String, text: &str) {
    for character in text.chars() {
        match character {
            '"' => printed.push_str("&quot;"),
            '&' => printed.push_str("&amp;"),
            '<' => printed.push_str("&lt;"),
            '>' => printed.push_str("&gt;"),
            '\'' => printed.push_str("&#x27;"),
            '/' => printed.push_str("&#x2F;"),
            other => printed.push(other),
        }
    }
}
