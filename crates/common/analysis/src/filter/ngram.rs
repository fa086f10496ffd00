//! `ngram` and `edge_ngram`. The filters stack a term's n-grams at its position.

use std::ops::{Range, RangeInclusive};

use super::TokenFilter;
use crate::Result;
use crate::options::Options;
use crate::token::{StreamEnd, Tokens};

/// `min_gram` and `max_gram`.
pub fn gram_sizes(options: &Options) -> Result<RangeInclusive<usize>> {
    if options.text("side")?.is_some_and(|side| side != "front") {
        refuse!("[{}] supports [side] only as [front]; put [reverse] around it", options.name);
    }
    let least = options.count("min_gram", 1, 1)?;
    Ok(least..=options.count("max_gram", least, 2)?)
}

/// The most that n-grams multiply a text's length by.
pub fn gram_growth(sizes: &RangeInclusive<usize>, is_edge: bool) -> usize {
    let total = (sizes.start() + sizes.end()) * (sizes.end() - sizes.start() + 1) / 2;
    if is_edge { total.div_ceil(*sizes.end()) } else { total }
}

/// Steps through the n-grams of a text, by their start and then by their size.
#[derive(Default)]
struct GramCursor {
    bytes: Range<usize>,
    size: usize,
}

impl GramCursor {
    fn next(
        &mut self,
        text: &str,
        sizes: &RangeInclusive<usize>,
        is_edge: bool,
    ) -> Option<Range<usize>> {
        loop {
            match text[self.bytes.end..].chars().next().filter(|_| self.size < *sizes.end()) {
                Some(c) => {
                    self.bytes.end += c.len_utf8();
                    self.size += 1;
                    if self.size >= *sizes.start() {
                        return Some(self.bytes.clone());
                    }
                }
                None if is_edge || self.size < *sizes.start() => return None,
                None => {
                    let start = text.ceil_char_boundary(self.bytes.start + 1);
                    *self = GramCursor { bytes: start..start, size: 0 };
                }
            }
        }
    }
}

/// The bytes of each n-gram of a text.
pub fn grams(
    text: &str,
    sizes: &RangeInclusive<usize>,
    is_edge: bool,
) -> impl Iterator<Item = Range<usize>> {
    let mut cursor = GramCursor::default();
    std::iter::from_fn(move || cursor.next(text, sizes, is_edge))
}

pub struct Ngram {
    sizes: RangeInclusive<usize>,
    is_edge: bool,
    /// Whether a term that is not one of its own n-grams is kept too.
    keeps_original: bool,
}

impl Ngram {
    pub fn new(is_edge: bool, options: &Options) -> Result<Ngram> {
        let sizes = gram_sizes(options)?;
        Ok(Ngram { sizes, is_edge, keeps_original: options.flag("preserve_original", false)? })
    }
}

impl TokenFilter for Ngram {
    fn apply<'a>(&'a self, mut input: Tokens<'a>, end: &'a StreamEnd) -> Tokens<'a> {
        let mut current = None;
        let mut increment = 0_u32;
        let tokens = std::iter::from_fn(move || {
            loop {
                let Some((token, cursor)) = &mut current else {
                    let Some(token) = input.next() else {
                        end.gap.set(increment);
                        return None;
                    };
                    increment = increment.saturating_add(token.increment);
                    current = Some((token, GramCursor::default()));
                    continue;
                };
                if let Some(gram) = cursor.next(&token.term, &self.sizes, self.is_edge) {
                    return Some(token.with(&token.term[gram], std::mem::take(&mut increment)));
                }
                let (mut token, _) = current.take()?;
                if self.keeps_original && !self.sizes.contains(&token.term.chars().count()) {
                    token.increment = std::mem::take(&mut increment);
                    return Some(token);
                }
            }
        });
        Box::new(tokens.fuse())
    }

    fn growth(&self) -> usize {
        gram_growth(&self.sizes, self.is_edge) + usize::from(self.keeps_original)
    }

    fn stacks(&self) -> bool {
        true
    }
}
