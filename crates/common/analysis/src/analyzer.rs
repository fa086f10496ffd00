//! An analyser: character filters, a tokenizer and token filters.

use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock};

use crate::Result;
use crate::char_filter::{CharFilter, Rewritten};
use crate::filter::fixed_shingle::FixedShingle;
use crate::filter::{Filter, InRules};
use crate::standard::words;
use crate::token::{StreamEnd, Token, Tokens};
use crate::tokenizer::Tokenizer;
use crate::unicode::units;

/// The most that an analyser may multiply a text's length by. N-grams of 1 to 50 make it 1,275.
const MAX_GROWTH: usize = 50_000;
/// The same for its character filters, whose output is held in memory.
const MAX_CHAR_GROWTH: usize = 1000;
/// The most that analysing the text of a request may produce, even if filters remove it again.
const MAX_REQUEST_BYTES: usize = 16 << 20;
/// Lucene's last position. Tokens after it are left out, so that positions never wrap around.
const MAX_POSITION: u64 = i32::MAX as u64 - 128;

/// Turns a text into tokens.
#[derive(Clone)]
pub struct Analyzer {
    pub(crate) char_filters: Vec<Arc<CharFilter>>,
    pub(crate) tokenizer: Arc<Tokenizer>,
    pub(crate) filters: Vec<Filter>,
    /// Those of the filters that a normalizer could have.
    pub(crate) normalizing_filters: Vec<Filter>,
    /// The same analyser with shingles of 2, 3 and 4 words, once they have been needed.
    pub(crate) with_shingles: [OnceLock<Box<Analyzer>>; 3],
    /// Whether it is the standard analyser, for which [`words`] gives the same terms more quickly.
    pub(crate) is_standard: bool,
    /// The positions between the values of an array, unless the field has its own setting.
    pub position_gap: u32,
}

/// How many tokens a field has in one row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TokenCounts {
    /// All of them. BM25 takes the field's mean length from these.
    pub all: u32,
    /// Those that are not stacked on another. This is the row's own length in BM25.
    pub length: u32,
}

impl Analyzer {
    /// Visits the terms of a field's values with their positions, which never fall.
    #[inline]
    pub fn each_term<'a>(
        &self,
        texts: impl IntoIterator<Item = &'a str>,
        position_gap: u32,
        mut each: impl FnMut(&str, u32),
    ) -> TokenCounts {
        let mut counts = TokenCounts::default();
        // The position after the last token's.
        let mut next = 0;
        for text in texts {
            let mut add = |term: &str, increment: u32| {
                next = (next + u64::from(increment)).max(1);
                if next <= MAX_POSITION {
                    counts.length += u32::from(increment > 0 || counts.all == 0);
                    counts.all = counts.all.saturating_add(1);
                    each(term, next as u32 - 1);
                }
            };
            let trailing_gap = if self.is_standard {
                words(text, |word| add(word, 1));
                0
            } else {
                let end = self.run(text, &mut |token| {
                    add(&token.term, token.increment);
                    ControlFlow::Continue(())
                });
                end.gap.get()
            };
            next += u64::from(trailing_gap) + u64::from(position_gap);
        }
        counts
    }

    /// The tokens of some texts in a request, as one stream. It stops after `most` of them.
    pub fn tokens(&self, texts: &[&str], most: usize) -> Result<Vec<Token>> {
        let bytes: usize = texts.iter().map(|text| text.len()).sum();
        let most_bytes = MAX_REQUEST_BYTES / self.growth();
        if bytes > most_bytes {
            refuse!("the text has {bytes} bytes, and the limit for its analyser is {most_bytes}");
        }
        let mut tokens = Vec::new();
        let mut gap = 0_u32;
        let mut offset = 0;
        for text in texts {
            let end = self.run(text, &mut |mut token| {
                if tokens.len() == most {
                    return ControlFlow::Break(());
                }
                token.increment = token.increment.saturating_add(std::mem::take(&mut gap));
                token.offsets = offset + token.offsets.start..offset + token.offsets.end;
                tokens.push(token);
                ControlFlow::Continue(())
            });
            gap = gap.saturating_add(end.gap.get()).saturating_add(self.position_gap);
            offset += end.offset + 1;
        }
        Ok(tokens)
    }

    /// Visits a text's tokens until `each` breaks off. Returns the gap after the last one.
    pub fn each_token(&self, text: &str, each: &mut dyn FnMut(Token) -> ControlFlow<()>) -> u32 {
        self.run(text, each).gap.get()
    }

    /// How many tokens a text has. It stops counting once there are more than `most`.
    pub fn count_tokens(&self, text: &str, most: usize) -> usize {
        let mut count = 0;
        self.run(text, &mut |_| {
            count += 1;
            if count > most { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        count
    }

    /// What a normalizer makes of a keyword.
    pub fn normalize(&self, keyword: &str) -> String {
        let mut normal = String::new();
        self.run(keyword, &mut |token| {
            normal = token.term;
            ControlFlow::Break(())
        });
        normal
    }

    /// A prefix or another piece of a term, with its case and accents changed as those of a whole
    /// term would be. It is neither cut nor stemmed.
    pub fn normalize_piece(&self, piece: &str) -> String {
        let piece =
            self.char_filters.iter().fold(piece.to_owned(), |it, filter| filter.apply(&it).text);
        let end = StreamEnd::default();
        let whole: Tokens = Box::new(std::iter::once(Token::new(piece, 0..0, "word")));
        let mut tokens =
            self.normalizing_filters.iter().fold(whole, |it, filter| filter.apply(it, &end));
        tokens.next().map(|token| token.term).unwrap_or_default()
    }

    /// The analyser that joins each run of `size` of this one's tokens. That is from 1 to 4.
    pub fn with_shingles(&self, size: usize) -> &Analyzer {
        let Some(place) = size.checked_sub(2) else { return self };
        self.with_shingles[place].get_or_init(|| {
            let mut analyzer =
                Analyzer { is_standard: false, with_shingles: Default::default(), ..self.clone() };
            analyzer.filters.push(Arc::new(FixedShingle { size, input_stacks: self.stacks() }));
            analyzer.into()
        })
    }

    /// Whether it is the standard analyser, with no options.
    pub fn is_standard(&self) -> bool {
        self.is_standard
    }

    /// Whether it can put several tokens at one position.
    pub fn stacks(&self) -> bool {
        self.filters.iter().any(|filter| filter.stacks())
    }

    /// Whether a query must treat these tokens of its text as a [graph](crate::graph).
    pub fn is_graph(&self, tokens: &[Token]) -> bool {
        tokens.iter().any(|token| token.length > 1)
            && !self.filters.iter().any(|filter| filter.disables_graph())
    }

    /// Passes each token to `each`, until that breaks off.
    fn run(&self, text: &str, each: &mut dyn FnMut(Token) -> ControlFlow<()>) -> StreamEnd {
        let mut rewrites: Vec<Rewritten> = Vec::new();
        for filter in &self.char_filters {
            rewrites.push(filter.apply(rewrites.last().map_or(text, |last| &last.text)));
        }
        let text = rewrites.last().map_or(text, |last| &last.text);
        let original = |offset| rewrites.iter().rev().fold(offset, |at, it| it.original_offset(at));
        let end = StreamEnd { offset: original(units(text)), ..StreamEnd::default() };
        let mut tokens: Tokens = self.tokenizer.apply(text);
        if !rewrites.is_empty() {
            tokens = Box::new(tokens.map(|token| {
                let start = original(token.offsets.start);
                Token { offsets: start..original(token.offsets.end).max(start), ..token }
            }));
        }
        for filter in &self.filters {
            tokens = filter.apply(tokens, &end);
        }
        let _ = tokens.try_for_each(each);
        drop(tokens);
        end
    }

    fn char_growth(&self) -> usize {
        self.char_filters.iter().map(|filter| filter.growth()).fold(1, usize::saturating_mul)
    }

    /// About the most that it multiplies a text's length by.
    pub fn growth(&self) -> usize {
        let growths = self.filters.iter().map(|filter| filter.growth());
        growths.chain([self.tokenizer.growth()]).fold(self.char_growth(), usize::saturating_mul)
    }

    pub(crate) fn check_growth(&self, name: &str) -> Result<()> {
        for (growth, most) in [(self.char_growth(), MAX_CHAR_GROWTH), (self.growth(), MAX_GROWTH)] {
            if growth > most {
                refuse!(
                    "[{name}] could make a text {growth} times as long, and the limit is {most}; \
                     use shorter n-grams, shingles or replacements, or fewer of them"
                );
            }
        }
        Ok(())
    }

    /// The analyser for the rules of a synonym filter that comes next.
    pub(crate) fn for_rules(&self, name: &str) -> Result<Analyzer> {
        let mut filters = Vec::new();
        for filter in &self.filters {
            match filter.in_rules() {
                InRules::Same => filters.push(filter.clone()),
                InRules::Skipped => {}
                InRules::Replaced(other) => filters.push(other),
                InRules::Refused => refuse!(
                    "the synonym filter [{name}] must come before n-grams, shingles, word \
                     delimiters and other filters that stack tokens"
                ),
            }
        }
        Ok(Analyzer { filters, ..self.clone() })
    }
}
