//! Stemmers, and the filters that keep words from them.

mod german;
mod light;
mod porter;
mod snowball;
mod word;

use foldhash::HashMap;

use self::word::Word;
use crate::Result;
use crate::filter::{Filter, TokenFilter, each_token};
use crate::options::Options;
use crate::pattern::Pattern;
use crate::stop_words::WordSet;
use crate::token::{StreamEnd, Token, Tokens};

/// The filter of this type, such as `stemmer` or `porter_stem`.
pub fn filter(kind: &str, options: &Options) -> Result<Filter> {
    let language = match kind.strip_suffix("_stem") {
        Some(language) => language,
        None => {
            let name = options.text("name")?;
            let default = if kind == "snowball" { "english" } else { "porter" };
            options.text("language")?.or(name).unwrap_or(default)
        }
    };
    // Each name is also accepted in camel case.
    let name = language.to_ascii_lowercase().replace('_', "");
    let rules: fn(&mut Word) = match name.as_str() {
        _ if kind == "snowball" => return snowball::filter(&name, language),
        "porter2" => return snowball::filter("english", language),
        "possessiveenglish" => return Ok(each_token(1, drop_possessive)),
        "english" | "porter" => porter::stem,
        "minimalenglish" => light::minimal_english,
        "arabic" => light::arabic,
        "lightfrench" => light::french,
        "minimalfrench" => light::minimal_french,
        "lightgerman" => light::german,
        "lightitalian" => light::italian,
        "lightportuguese" => light::portuguese,
        "lightspanish" => light::spanish,
        _ => return snowball::filter(&name, language),
    };
    Ok(stemming(move |term| Word::change(term, rules)))
}

fn stemming(stem: impl Fn(&mut String) + Send + Sync + 'static) -> Filter {
    each_token(1, move |token| {
        if !token.is_keyword {
            stem(&mut token.term);
        }
    })
}

fn drop_possessive(token: &mut Token) {
    let stem =
        token.term.strip_suffix(['s', 'S']).and_then(|it| it.strip_suffix(['\'', '’', '＇']));
    token.term.truncate(stem.map_or(token.term.len(), str::len));
}

/// `stemmer_override`, whose rules are like `mice, mouses => mouse`.
pub fn overrides(options: &Options) -> Result<Filter> {
    let mut stems = HashMap::default();
    for rule in options.rules("rules")? {
        let sides = rule.split_once("=>").map(|(words, stem)| (words, stem.trim()));
        let Some((words, stem)) =
            sides.filter(|(_, stem)| !stem.is_empty() && !stem.contains("=>"))
        else {
            refuse!("the rule [{rule}] must have the form [a, b => c]")
        };
        for word in words.split(',') {
            stems.entry(word.trim().to_owned()).or_insert_with(|| stem.to_owned());
        }
    }
    let growths = stems.iter().map(|(word, stem)| stem.len().div_ceil(word.len().max(1)));
    Ok(each_token(growths.fold(1, usize::max), move |token| {
        if let Some(stem) = stems.get(&token.term).filter(|_| !token.is_keyword) {
            token.term.clone_from(stem);
            token.is_keyword = true;
        }
    }))
}

pub fn keyword_marker(options: &Options) -> Result<Filter> {
    if let Some(source) = options.text("keywords_pattern")? {
        let whole = Pattern::new(&format!(r"\A(?:{source})\z"), options)?;
        let fits = move |term: &str| whole.matches(term).next().is_some();
        return Ok(each_token(1, move |token| token.is_keyword |= fits(&token.term)));
    }
    let ignores_case = options.flag("ignore_case", false)?;
    let words = WordSet::new(options.rules("keywords")?.into_iter().map(Into::into), ignores_case);
    Ok(each_token(1, move |token| token.is_keyword |= words.contains(&token.term)))
}

/// Stacks a copy on each token, so that a word is indexed both as it is and as its stem.
pub struct KeywordRepeat;

impl TokenFilter for KeywordRepeat {
    fn apply<'a>(&'a self, input: Tokens<'a>, _: &'a StreamEnd) -> Tokens<'a> {
        Box::new(input.flat_map(|token| {
            let copy = Token { is_keyword: false, ..token.with(&token.term, 0) };
            [Token { is_keyword: true, ..token }, copy]
        }))
    }

    fn growth(&self) -> usize {
        2
    }

    fn stacks(&self) -> bool {
        true
    }
}
