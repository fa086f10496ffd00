//! Character filters, which change a text before it is cut into tokens.

mod html_strip;

use aho_corasick::{AhoCorasick, MatchKind};

use self::html_strip::HtmlStrip;
use crate::Result;
use crate::options::{Options, sides};
use crate::pattern::{Pattern, Replacement};
use crate::unicode::units;

pub enum CharFilter {
    HtmlStrip(HtmlStrip),
    /// Texts to look for, and what replaces each.
    Mapping {
        from: AhoCorasick,
        to: Vec<String>,
        growth: usize,
    },
    PatternReplace(Pattern, Replacement),
}

/// A filtered text.
#[derive(Default)]
pub struct Rewritten {
    pub text: String,
    /// The UTF-16 units that have been read and written.
    read: usize,
    written: usize,
    /// From each of these ascending offsets on, the original's offset is greater by so much.
    shifts: Vec<(usize, isize)>,
}

impl CharFilter {
    pub fn new(kind: &str, options: &Options) -> Result<CharFilter> {
        Ok(match kind {
            "html_strip" => CharFilter::HtmlStrip(HtmlStrip::new(options)?),
            "mapping" => mapping(options)?,
            "pattern_replace" => {
                let pattern = Pattern::new(options.require("pattern")?, options)?;
                let replacement = Replacement::new(&pattern, options)?;
                CharFilter::PatternReplace(pattern, replacement)
            }
            _ => refuse!("the character filter [{kind}] is not defined, or not supported"),
        })
    }

    /// The most that it multiplies a text's length by.
    pub fn growth(&self) -> usize {
        match self {
            CharFilter::HtmlStrip(_) => 1,
            CharFilter::Mapping { growth, .. } => *growth,
            CharFilter::PatternReplace(_, replacement) => replacement.growth(),
        }
    }

    pub fn apply(&self, text: &str) -> Rewritten {
        let mut out = Rewritten::default();
        let mut done = 0;
        let mut replace = |bytes: std::ops::Range<usize>, with: &str| {
            out.keep(&text[done..bytes.start]);
            done = bytes.end;
            out.replace(&text[bytes], with);
        };
        match self {
            CharFilter::HtmlStrip(filter) => filter.each_edit(text, replace),
            CharFilter::Mapping { from, to, .. } => {
                from.find_iter(text).for_each(|it| replace(it.range(), &to[it.pattern()]));
            }
            CharFilter::PatternReplace(pattern, replacement) => {
                let mut with = String::new();
                for found in pattern.matches(text) {
                    with.clear();
                    replacement.append(text, &found, &mut with);
                    replace(found.bytes, &with);
                }
            }
        }
        out.keep(&text[done..]);
        out
    }
}

fn mapping(options: &Options) -> Result<CharFilter> {
    let Some(rules) = options.list("mappings")? else {
        options.finish()?;
        refuse!("[{}] needs [mappings]", options.name)
    };
    // A rule for `#` itself is no comment.
    let rules = rules.into_iter().filter(|rule| !rule.starts_with('#') || rule.contains("=>"));
    let rules = rules.map(sides).collect::<Result<Vec<_>>>()?;
    let growth = rules.iter().map(|(from, to)| to.len().div_ceil(from.len())).fold(1, usize::max);
    let (from, to): (Vec<_>, _) = rules.into_iter().unzip();
    match AhoCorasick::builder().match_kind(MatchKind::LeftmostLongest).build(from) {
        Ok(from) => Ok(CharFilter::Mapping { from, to, growth }),
        Err(error) => refuse!("the [mappings] of [{}] cannot be used: {error}", options.name),
    }
}

impl Rewritten {
    fn keep(&mut self, text: &str) {
        self.text.push_str(text);
        let units = units(text);
        self.read += units;
        self.written += units;
    }

    /// As in Lucene, the two texts start together, and what is extra in the new one counts as the
    /// old one's last character.
    fn replace(&mut self, old: &str, new: &str) {
        self.text.push_str(new);
        let first_extra = self.written + units(old);
        self.read += units(old);
        self.written += units(new);
        let shift = |read: usize, written: usize| read as isize - written as isize;
        if first_extra > self.written {
            self.shifts.push((self.written, shift(self.read, self.written)));
        }
        for extra in first_extra..self.written {
            self.shifts.push((extra, shift(self.read, extra + 1)));
        }
    }

    /// The offset in the original text of an offset in this one.
    pub fn original_offset(&self, offset: usize) -> usize {
        let passed = &self.shifts[..self.shifts.partition_point(|&(from, _)| from <= offset)];
        offset.saturating_add_signed(passed.last().map_or(0, |&(_, shift)| shift))
    }
}
