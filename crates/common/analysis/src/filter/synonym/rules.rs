//! Synonym rules in Solr's format: `tv, television` and `i pod, i-pod => ipod`.

use foldhash::HashMap;

use crate::Result;
use crate::options::Options;
use crate::token::Token;

/// The words on all sides of all rules, counting an expanded group once for each of its members.
const MAX_EXPANDED_WORDS: usize = 2_000_000;

/// The words of one side of a rule.
const MAX_PHRASE_WORDS: usize = 64;

pub type Phrase = Vec<String>;

/// A trie of the phrases that rules look for.
#[derive(Default)]
pub struct Rules {
    next: HashMap<String, Rules>,
    /// What the phrase that ends here becomes.
    pub synonyms: Vec<Phrase>,
    pub keeps_original: bool,
}

impl Rules {
    /// `analyze` is the analyser up to this filter. Returns the rules and their growth.
    pub fn new(options: &Options, analyze: impl Fn(&str) -> Vec<Token>) -> Result<(Rules, usize)> {
        let expands = options.flag("expand", true)?;
        let is_lenient = options.flag("lenient", false)?;
        options.flag("updateable", false)?;
        options.get("ignore_case");
        if options.text("format")?.is_some_and(|format| format != "solr") {
            refuse!("[{}] supports [format] only as [solr]", options.name);
        }
        let mut rules = Rules::default();
        let mut words = 0;
        for rule in options.rules("synonyms")?.into_iter().flat_map(str::lines) {
            let phrases = |side| {
                let texts = split(side, ",");
                let phrases = texts.iter().map(|text| phrase(analyze(unescape(text).trim())));
                match phrases.collect::<Vec<_>>() {
                    phrases if is_lenient || phrases.iter().all(Option::is_some) => Ok(phrases),
                    _ => refuse!(
                        "the filters before [{}] remove or stack a word of the synonym rule \
                         [{rule}], or it has over {MAX_PHRASE_WORDS} in a row; [lenient] skips those",
                        options.name
                    ),
                }
            };
            let (from, to, is_group) = match split(rule, "=>")[..] {
                [from, to] => (phrases(from)?, phrases(to)?, false),
                [_, _, ..] => refuse!("the synonym rule [{rule}] has more than one [=>]"),
                _ => {
                    let all = phrases(rule)?;
                    let to =
                        if expands { all.clone() } else { all.iter().take(1).cloned().collect() };
                    (all, to, expands)
                }
            };
            words += from.len() * to.iter().flatten().map(Vec::len).sum::<usize>();
            if words > MAX_EXPANDED_WORDS {
                refuse!(
                    "the synonyms of [{}] expand to over {MAX_EXPANDED_WORDS} words",
                    options.name
                );
            }
            for (place, from) in from.iter().enumerate() {
                let others =
                    to.iter().enumerate().filter(|&(other, _)| !is_group || other != place);
                rules.add(from.as_ref(), others.filter_map(|(_, to)| to.as_ref()), is_group);
            }
        }
        let growth = rules.finish(0);
        Ok((rules, growth))
    }

    fn add<'a>(
        &mut self,
        from: Option<&Phrase>,
        to: impl Iterator<Item = &'a Phrase>,
        keeps: bool,
    ) {
        let Some(from) = from else { return };
        let end = from.iter().fold(self, |node, word| node.next.entry(word.clone()).or_default());
        for synonym in to {
            end.synonyms.push(synonym.clone());
            end.keeps_original |= keeps;
        }
    }

    /// Drops repeated synonyms. Returns the most that a rule multiplies its words by.
    fn finish(&mut self, depth: usize) -> usize {
        let mut seen = foldhash::HashSet::default();
        self.synonyms.retain(|synonym| seen.insert(synonym.clone()));
        let own = 1 + self.synonyms.iter().map(Vec::len).sum::<usize>().div_ceil(depth.max(1));
        self.next.values_mut().map(|next| next.finish(depth + 1)).fold(own, usize::max)
    }

    /// The rules whose next word is this.
    pub fn after(&self, word: &str) -> Option<&Rules> {
        self.next.get(word)
    }

    pub fn has_longer(&self) -> bool {
        !self.next.is_empty()
    }
}

/// `None` unless the tokens are a plain row of words.
fn phrase(tokens: Vec<Token>) -> Option<Phrase> {
    let is_plain = tokens.iter().all(|token| token.increment == 1 && !token.term.is_empty());
    (is_plain && (1..=MAX_PHRASE_WORDS).contains(&tokens.len()))
        .then(|| tokens.into_iter().map(|token| token.term).collect())
}

/// The pieces, other than empty ones, between the separators that no backslash escapes.
fn split<'a>(text: &'a str, separator: &str) -> Vec<&'a str> {
    let mut pieces = Vec::new();
    let mut start = 0;
    for (at, _) in text.match_indices(separator) {
        if text[start..at].bytes().rev().take_while(|&byte| byte == b'\\').count() % 2 == 0 {
            pieces.push(&text[start..at]);
            start = at + separator.len();
        }
    }
    pieces.push(&text[start..]);
    pieces.retain(|piece| !piece.is_empty());
    pieces
}

fn unescape(text: &str) -> String {
    let mut chars = text.chars();
    std::iter::from_fn(|| {
        chars.next().map(|c| if c == '\\' { chars.next().unwrap_or(c) } else { c })
    })
    .collect()
}
