//! Sets of words, and the languages' stop words.

use foldhash::HashSet;

use crate::Result;
use crate::options::{Options, data_lines};
use crate::unicode::make_lower;

macro_rules! lists {
    ($($name:literal)*) => {
        &[$(($name, include_str!(concat!("../data/stop_words/", $name, ".txt")))),*]
    };
}

const LISTS: &[(&str, &str)] = lists!(
    "arabic" "armenian" "basque" "catalan" "cjk" "danish" "dutch" "english" "estonian" "finnish"
    "french" "german" "hungarian" "irish" "italian" "lithuanian" "norwegian" "portuguese"
    "romanian" "russian" "spanish" "swedish" "turkish"
);

/// The `stopwords` among the options, or else `default`. A word such as `_french_` names a list.
pub fn read(options: &Options, default: &str) -> Result<HashSet<String>> {
    let mut words = HashSet::default();
    let mut given = options.list("stopwords")?.unwrap_or(vec![default]);
    given.sort_unstable();
    given.dedup();
    for word in given {
        match word.strip_prefix('_').and_then(|name| name.strip_suffix('_')) {
            Some("none") => {}
            Some(language) if language.len() > 2 => {
                let Some((_, list)) = LISTS.iter().find(|(name, _)| *name == language) else {
                    refuse!("[{}] does not support the stop words [{word}]", options.name)
                };
                words.extend(data_lines(list).flat_map(|line| line.split(' ')).map(str::to_owned));
            }
            _ => words.extend([word.to_owned()]),
        }
    }
    Ok(words)
}

pub struct WordSet {
    words: HashSet<String>,
    ignores_case: bool,
}

impl WordSet {
    pub fn new(words: impl IntoIterator<Item = String>, ignores_case: bool) -> WordSet {
        let normal = |mut word: String| {
            if ignores_case {
                make_lower(&mut word);
            }
            word
        };
        WordSet { words: words.into_iter().map(normal).collect(), ignores_case }
    }

    pub fn contains(&self, word: &str) -> bool {
        if !self.ignores_case {
            return self.words.contains(word);
        }
        let mut word = word.to_owned();
        make_lower(&mut word);
        self.words.contains(&word)
    }
}
