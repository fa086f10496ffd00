//! `cjk_bigram`, which indexes Chinese, Japanese and Korean as overlapping pairs of characters.

use super::TokenFilter;
use crate::Result;
use crate::options::Options;
use crate::token::{StreamEnd, Token, Tokens};

/// Each script, with the type that the standard tokenizer gives it.
const SCRIPTS: [(&str, &str); 4] = [
    ("han", "<IDEOGRAPHIC>"),
    ("hiragana", "<HIRAGANA>"),
    ("katakana", "<KATAKANA>"),
    ("hangul", "<HANGUL>"),
];

pub struct CjkBigram {
    kinds: Vec<&'static str>,
    keeps_unigrams: bool,
}

/// The last character of a run so far.
struct RunEnd {
    unigram: Token,
    is_alone: bool,
}

impl CjkBigram {
    pub fn new(options: &Options) -> Result<CjkBigram> {
        let ignored = options.words("ignored_scripts")?;
        let scripts = SCRIPTS.iter().filter(|(script, _)| !ignored.contains(*script));
        Ok(CjkBigram {
            kinds: scripts.map(|&(_, kind)| kind).collect(),
            keeps_unigrams: options.flag("output_unigrams", false)?,
        })
    }

    fn extend(&self, run: &mut Option<RunEnd>, token: &Token, out: &mut Vec<Token>) {
        let has_offsets = token.fills_offsets();
        let mut start = token.offsets.start;
        for c in token.term.chars() {
            let own = start..start + c.len_utf16();
            start = own.end;
            let offsets = if has_offsets { own } else { token.offsets.clone() };
            let unigram = Token::new(c, offsets, "<SINGLE>");
            let before = run.take().map(|run| run.unigram);
            let is_alone = before.is_none();
            if let Some(before) = before {
                let offsets = before.offsets.start..unigram.offsets.end;
                let mut bigram = Token::new(format!("{}{c}", before.term), offsets, "<DOUBLE>");
                if self.keeps_unigrams {
                    out.push(before);
                    bigram.increment = 0;
                    bigram.length = 2;
                }
                out.push(bigram);
            }
            *run = Some(RunEnd { unigram, is_alone });
        }
    }
}

impl TokenFilter for CjkBigram {
    fn apply<'a>(&'a self, input: Tokens<'a>, _: &'a StreamEnd) -> Tokens<'a> {
        let mut run: Option<RunEnd> = None;
        let mut last_end = None;
        Box::new(input.map(Some).chain([None]).flat_map(move |token| {
            let mut out = Vec::new();
            let cjk = token.as_ref().filter(|token| self.kinds.contains(&token.kind));
            // A run goes on past other tokens that are stacked on it, such as shingles.
            let continues = cjk.is_some_and(|token| Some(token.offsets.start) == last_end);
            let ended = run.take_if(|run| !continues && (run.is_alone || self.keeps_unigrams));
            out.extend(ended.map(|run| run.unigram));
            if let Some(token) = cjk {
                run.take_if(|_| !continues);
                self.extend(&mut run, token, &mut out);
                run.iter_mut().for_each(|run| run.is_alone &= !continues);
                last_end = Some(token.offsets.end);
            } else {
                out.extend(token);
            }
            out
        }))
    }

    fn growth(&self) -> usize {
        3
    }

    fn stacks(&self) -> bool {
        self.keeps_unigrams
    }

    fn disables_graph(&self) -> bool {
        self.keeps_unigrams
    }
}
