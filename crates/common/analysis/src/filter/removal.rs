//! Filters that remove tokens.

use std::sync::Arc;

use foldhash::HashSet;

use super::{Filter, TokenFilter};
use crate::Result;
use crate::options::Options;
use crate::stop_words::{self, WordSet};
use crate::token::{StreamEnd, Tokens};
use crate::unicode::units;

/// Keeps the terms that pass a test. The others leave gaps.
struct Retain<F>(F);

impl<F: Fn(&str) -> bool + Send + Sync> TokenFilter for Retain<F> {
    fn apply<'a>(&'a self, mut input: Tokens<'a>, end: &'a StreamEnd) -> Tokens<'a> {
        Box::new(std::iter::from_fn(move || {
            let mut gap = 0_u32;
            for mut token in input.by_ref() {
                gap = gap.saturating_add(token.increment);
                if self.0(&token.term) {
                    token.increment = gap;
                    return Some(token);
                }
            }
            end.gap.update(|trailing| trailing.saturating_add(gap));
            None
        }))
    }
}

pub fn stop(options: &Options) -> Result<Filter> {
    options.only("remove_trailing", true)?;
    let words = stop_words::read(options, "_english_")?;
    let words = WordSet::new(words, options.flag("ignore_case", false)?);
    Ok(Arc::new(Retain(move |term: &str| !words.contains(term))))
}

pub fn keep(options: &Options) -> Result<Filter> {
    let ignores_case = options.flag("keep_words_case", false)?;
    let words =
        WordSet::new(options.rules("keep_words")?.into_iter().map(Into::into), ignores_case);
    Ok(Arc::new(Retain(move |term: &str| words.contains(term))))
}

pub fn length(options: &Options) -> Result<Filter> {
    let least = options.count("min", 0, 0)?;
    let lengths = least..=options.count("max", least, i32::MAX as usize)?;
    Ok(Arc::new(Retain(move |term: &str| lengths.contains(&units(term)))))
}

struct Limit(usize);

impl TokenFilter for Limit {
    fn apply<'a>(&'a self, input: Tokens<'a>, _: &'a StreamEnd) -> Tokens<'a> {
        Box::new(input.take(self.0))
    }
}

pub fn limit(options: &Options) -> Result<Filter> {
    options.only("consume_all_tokens", false)?;
    Ok(Arc::new(Limit(options.count("max_token_count", 1, 1)?)))
}

/// Removes repeated terms. They leave no gaps.
struct Unique {
    is_per_position: bool,
}

impl TokenFilter for Unique {
    fn apply<'a>(&'a self, input: Tokens<'a>, _: &'a StreamEnd) -> Tokens<'a> {
        let mut seen = HashSet::default();
        Box::new(input.filter(move |token| {
            if self.is_per_position && token.increment > 0 {
                // Clearing costs the capacity, which one large stack could have left high.
                seen.clear();
                seen.shrink_to(64);
            }
            seen.insert(token.term.clone())
        }))
    }
}

pub fn unique(is_per_position: bool) -> Filter {
    Arc::new(Unique { is_per_position })
}
