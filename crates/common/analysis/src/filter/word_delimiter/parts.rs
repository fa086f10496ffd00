//! Finds the parts of a term: `Wi-Fi2000's` has `Wi`, `Fi` and `2000`.

use std::ops::Range;
use std::sync::LazyLock;

use foldhash::HashMap;

use crate::Result;
use crate::options::{Options, sides};
use crate::unicode::{CharSet, UnitCounter};

/// A character's class is a set of these bits. A delimiter has none.
const LOWER: u8 = 1;
const UPPER: u8 = 2;
pub const DIGIT: u8 = 4;
pub const ALPHA: u8 = LOWER | UPPER;

pub struct Splitter {
    classes: HashMap<char, u8>,
    splits_on_case: bool,
    splits_on_digits: bool,
    drops_possessive: bool,
}

pub struct Part {
    pub bytes: Range<usize>,
    /// The same in UTF-16.
    pub units: Range<usize>,
    /// [`ALPHA`], [`DIGIT`] or both.
    pub class: u8,
}

impl Splitter {
    pub fn new(options: &Options) -> Result<Splitter> {
        let class = |rule| {
            let (c, name) = sides(rule)?;
            let class = match name.as_str() {
                "LOWER" => Some(LOWER),
                "UPPER" => Some(UPPER),
                "ALPHA" => Some(ALPHA),
                "DIGIT" => Some(DIGIT),
                "ALPHANUM" => Some(ALPHA | DIGIT),
                "SUBWORD_DELIM" => Some(0),
                _ => None,
            };
            let Some(entry) = c.parse().ok().zip(class) else {
                refuse!("the rule [{rule}] must have the form [% => DIGIT]")
            };
            Ok(entry)
        };
        let rules = options.list("type_table")?.into_iter().flatten();
        Ok(Splitter {
            classes: rules.map(class).collect::<Result<_>>()?,
            splits_on_case: options.flag("split_on_case_change", true)?,
            splits_on_digits: options.flag("split_on_numerics", true)?,
            drops_possessive: options.flag("stem_english_possessive", true)?,
        })
    }

    pub fn parts(&self, term: &str) -> Vec<Part> {
        let mut parts = Vec::new();
        let mut counter = UnitCounter::new(term);
        let mut chars = term.char_indices().map(|(at, c)| (at, self.class(c))).peekable();
        while let Some((start, first)) = chars.find(|&(_, class)| class != 0) {
            let mut last = first;
            while let Some((_, class)) = chars.next_if(|&(_, next)| self.joins(last, next)) {
                last = class;
            }
            let end = chars.peek().map_or(term.len(), |&(at, _)| at);
            let class = if first & DIGIT == 0 { ALPHA } else { first };
            parts.push(Part {
                bytes: start..end,
                units: counter.at(start)..counter.at(end),
                class,
            });
            if last & ALPHA != 0 && self.starts_with_possessive(&term[end..]) {
                chars.nth(1);
            }
        }
        parts
    }

    fn starts_with_possessive(&self, text: &str) -> bool {
        let rest = text.strip_prefix("'s").or_else(|| text.strip_prefix("'S"));
        self.drops_possessive
            && rest.is_some_and(|rest| rest.chars().next().is_none_or(|c| self.class(c) == 0))
    }

    fn joins(&self, last: u8, next: u8) -> bool {
        let are_letters = last & ALPHA != 0 && next & ALPHA != 0;
        match next {
            0 => false,
            _ if last & next != 0 => true,
            _ if are_letters => last == UPPER || !self.splits_on_case,
            _ => !self.splits_on_digits,
        }
    }

    fn class(&self, c: char) -> u8 {
        static CLASSES: LazyLock<[(CharSet, u8); 4]> = LazyLock::new(|| {
            [(r"\p{Lu}", UPPER), (r"\p{Ll}", LOWER), (r"[\p{L}\p{M}]", ALPHA), (r"\p{N}", DIGIT)]
                .map(|(members, class)| (CharSet::new(members), class))
        });
        match (self.classes.get(&c), c) {
            (Some(&class), _) => class,
            (_, 'a'..='z') => LOWER,
            // Lucene has its own table for Latin-1, unless the filter has one.
            (_, 'ª' | 'º') if self.classes.is_empty() => LOWER,
            (_, '²' | '³' | '¹' | '¼'..='¾') if self.classes.is_empty() => 0,
            (_, '\u{10000}'..) => ALPHA | DIGIT,
            _ => CLASSES.iter().find(|(members, _)| members.contains(c)).map_or(0, |it| it.1),
        }
    }
}
