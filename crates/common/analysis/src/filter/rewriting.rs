//! Filters that cut or replace a part of each term.

use super::{Filter, each_term, each_token};
use crate::Result;
use crate::options::Options;
use crate::pattern::{Pattern, Replacement};
use crate::stop_words::WordSet;
use crate::unicode::is_space;

const APOSTROPHES: [char; 2] = ['\'', '’'];
const FRENCH_ARTICLES: &str = "l m t qu n s j d c jusqu quoiqu lorsqu puisqu";

/// Drops an apostrophe, and all that follows it.
pub fn apostrophe(term: &mut String) {
    term.truncate(term.find(APOSTROPHES).unwrap_or(term.len()));
}

pub fn trim(term: &mut String) {
    *term = term.trim_matches(is_space).to_owned();
}

pub fn truncate(options: &Options) -> Result<Filter> {
    let length = options.count("length", 1, if options.is_only_named() { 10 } else { 0 })?;
    Ok(each_token(1, move |token| {
        if token.term.len() > length && !token.is_keyword {
            token.term =
                String::from_utf16_lossy(&Vec::from_iter(token.term.encode_utf16().take(length)));
        }
    }))
}

/// Drops an article that an apostrophe joins to its word.
pub fn elision(options: &Options) -> Result<Filter> {
    let ignores_case = options.flag("articles_case", options.is_only_named())?;
    let articles = match options.is_only_named() {
        true => FRENCH_ARTICLES.split(' ').collect(),
        false => options.rules("articles")?,
    };
    let articles = WordSet::new(articles.into_iter().map(Into::into), ignores_case);
    Ok(each_term(move |term| {
        if let Some((_, word)) = term.split_once(APOSTROPHES).filter(|it| articles.contains(it.0)) {
            *term = word.to_owned();
        }
    }))
}

pub fn pattern_replace(options: &Options) -> Result<Filter> {
    let pattern = Pattern::new(options.require("pattern")?, options)?;
    let replacement = Replacement::new(&pattern, options)?;
    let most = if options.flag("all", true)? { usize::MAX } else { 1 };
    Ok(each_token(replacement.growth(), move |token| {
        let mut out = String::new();
        let mut done = 0;
        for found in pattern.matches(&token.term).take(most) {
            out.push_str(&token.term[done..found.bytes.start]);
            replacement.append(&token.term, &found, &mut out);
            done = found.bytes.end;
        }
        token.term.replace_range(..done, &out);
    }))
}
