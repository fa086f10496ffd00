//! One value of a field, measured in UTF-16 units, and where its sentences and words end.
//!
//! The boundaries are those of Java's `BreakIterator`, not Unicode's, so that fragments are cut where
//! OpenSearch cuts them. A line break ends no sentence, and a hyphen ends no word.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::LazyLock;

use regex::Regex;

/// The end of a sentence. A group holds the start of the next one, which a full stop needs.
static SENTENCE_END: LazyLock<Regex> = LazyLock::new(|| {
    let ignored = r"\p{Mn}\p{Me}\p{Cf}";
    let space = r"\t\r\f\n\u2028\p{Zs}";
    let closing = format!(r#".\uff0e\p{{Pe}}\p{{Pf}}"'{ignored}"#);
    let stop = r"!?\u3002\uff01\uff1f";
    let opening = format!(r#"["'[^\p{{L}}\p{{N}},\u2029{space}{closing}{stop}]]"#);
    let spaces = format!("[{space}{ignored}]*");
    let endings = [
        format!(r"[{stop}][{stop}{closing}]*{spaces}\u2029?"),
        format!(r"[.\uff0e][{closing}]*[{space}]([\p{{L}}--\p{{Ll}}])"),
        format!(r#"[.\uff0e][{closing}]*(?:[{space}]{{2,}}|["'])(\p{{L}})"#),
        format!(r"[.\uff0e][{closing}]*{spaces}((?:{opening}[{ignored}]*)+\p{{L}})"),
        format!(r"[\u0964\u0965]{spaces}|\u2029"),
    ];
    Regex::new(&endings.join("|")).expect("it is valid")
});

/// A word, a number, a run of spaces or of one Japanese script, or any other character.
static WORD: LazyLock<Regex> = LazyLock::new(|| {
    let kanji = r"\u3005\u4e00-\u9fa5\uf900-\ufa2d";
    let katakana = r"\u30a1-\u30fe\u3099-\u309c";
    let hiragana = r"\u3041-\u3094\u3099-\u309e\u30fb\u30fc";
    let marks = r"[\p{Mn}\p{Me}\p{Cf}]*";
    let letters = format!(r"(?:[\p{{L}}\p{{Mc}}--[{kanji}{katakana}{hiragana}]]{marks})+");
    let word = format!(r#"{letters}(?:[\p{{Pd}}\p{{Pc}}\u2027"'.]{letters})*"#);
    let digits = format!(r"(?:\p{{N}}{marks})+");
    let number = format!(r#"{digits}(?:["',\u066b.]{digits})*"#);
    let rest = format!(r"(?:{number}{word})*(?:{number}[%&¢\u066a‰‱]?)?");
    let kinds = [
        format!(r"(?:[\p{{Sc}}#.--¢]?{number})?{word}{rest}"),
        format!(r"[\p{{Sc}}#.--¢]?{number}[%&¢\u066a‰‱]?"),
        format!(r"(?:[\p{{Zs}}\t]{marks})+\r?[\n\f\u2028\u2029]?|\r[\n\f\u2028\u2029]"),
        format!(r"[{katakana}]+|[{hiragana}]+|[{kanji}]+|(?s:.){marks}"),
    ];
    Regex::new(&format!("^(?:{})", kinds.join("|"))).expect("it is valid")
});

/// A text whose offsets are in UTF-16 units.
pub struct Text<'a> {
    text: &'a str,
    /// The byte at which each unit's character starts, and then the end. It is empty for ASCII.
    bytes: Vec<u32>,
    sentences: OnceCell<Boundaries>,
    words: OnceCell<Boundaries>,
}

/// Ascending offsets, from a text's start to its end.
pub struct Boundaries(Vec<usize>);

impl<'a> Text<'a> {
    pub fn new(text: &'a str) -> Self {
        let mut bytes = Vec::new();
        if !text.is_ascii() {
            let units = |(at, it): (usize, char)| std::iter::repeat_n(at as u32, it.len_utf16());
            bytes.extend(text.char_indices().flat_map(units).chain([text.len() as u32]));
        }
        Text { text, bytes, sentences: OnceCell::new(), words: OnceCell::new() }
    }

    pub fn len(&self) -> usize {
        self.bytes.len().checked_sub(1).unwrap_or(self.text.len())
    }

    pub fn slice(&self, units: Range<usize>) -> &'a str {
        let byte = |unit: usize| self.bytes.get(unit).map_or(unit, |&byte| byte as usize);
        &self.text[byte(units.start)..byte(units.end)]
    }

    pub fn sentences(&self) -> &Boundaries {
        self.sentences.get_or_init(|| {
            self.boundaries(|rest| {
                let found = SENTENCE_END.captures(rest)?;
                let next = found.iter().skip(1).flatten().next();
                Some(next.map_or(found.get(0)?.end(), |next| next.start()))
            })
        })
    }

    pub fn words(&self) -> &Boundaries {
        self.words.get_or_init(|| self.boundaries(|rest| Some(WORD.find(rest)?.end())))
    }

    fn boundaries(&self, first_end: impl Fn(&str) -> Option<usize>) -> Boundaries {
        let next = |&start: &usize| {
            let rest = Some(&self.text[start..]).filter(|rest| !rest.is_empty())?;
            Some(start + first_end(rest).unwrap_or(rest.len()))
        };
        let unit = |byte: usize| match self.bytes.is_empty() {
            true => byte,
            false => self.bytes.partition_point(|&start| (start as usize) < byte),
        };
        Boundaries(std::iter::successors(Some(0), next).map(unit).collect())
    }
}

impl Boundaries {
    /// The last one before `offset`, or else the start.
    pub fn before(&self, offset: usize) -> usize {
        self.0[self.0.partition_point(|&it| it < offset).saturating_sub(1)]
    }

    /// The first one after `offset`, or else the end.
    pub fn after(&self, offset: usize) -> usize {
        self.0[self.0.partition_point(|&it| it <= offset).min(self.0.len() - 1)]
    }
}
