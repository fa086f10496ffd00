//! `html_strip`, which removes tags and comments, and decodes character references.
//!
//! An inline tag vanishes, and any other becomes a line break, so that it separates words. What
//! does not parse as markup stays as it is.

use std::ops::Range;
use std::sync::LazyLock;

use foldhash::{HashMap, HashSet};
use regex::Regex;

use crate::Result;
use crate::options::{Options, data_lines};

const INLINE_TAGS: &str = "a abbr acronym b basefont bdo big cite code dfn em font i img input kbd \
    label q s samp select small span strike strong sub sup textarea tt u var";

/// A tag with quotes can be read to the end of the text, and then fail. After so many have failed,
/// only short tags are recognised, or the time would be quadratic.
const MAX_BROKEN_TAGS: usize = 64;
const SHORT_TAG_BYTES: usize = 1024;

const NAME: &str = r"[:_\p{ID_Start}][-.:_\p{ID_Continue}]*";

fn regex(source: &str) -> Regex {
    Regex::new(source).expect("the pattern is valid")
}

static START_TAG: LazyLock<Regex> = LazyLock::new(|| {
    // A quoted value may hold angle brackets.
    let attribute = format!(r#"\s{NAME}\s*=\s*(?:"[^"]*"|'[^']*')"#);
    regex(&format!(r"^<\s*({NAME})(?:{attribute}|[^<>])*>"))
});
static END_TAG: LazyLock<Regex> = LazyLock::new(|| regex(&format!(r"^</\s*({NAME})\s*>")));
/// Lucene drops a tag whose name ends the text.
static CUT_TAG: LazyLock<Regex> = LazyLock::new(|| regex(&format!(r"^</?\s*({NAME})$")));
static SCRIPT_END: LazyLock<Regex> = LazyLock::new(|| regex(r"(?i)</\s*script\s*>"));
static STYLE_END: LazyLock<Regex> = LazyLock::new(|| regex(r"(?i)</\s*style\s*>"));
static REFERENCE: LazyLock<Regex> = LazyLock::new(|| {
    regex(r"^&(?:#[xX]([[:xdigit:]]{1,5})|#([0-9]{1,7})|([[:alnum:]]{1,8}))(?:;|$)")
});

static ENTITIES: LazyLock<HashMap<&str, u32>> = LazyLock::new(|| {
    let lines = data_lines(include_str!("../../data/html_entities.txt"));
    let entries = lines.flat_map(|line| line.split(' ')).filter_map(|it| it.split_once('='));
    entries.map(|(name, code)| (name, code.parse().expect("a code is a number"))).collect()
});

pub struct HtmlStrip {
    /// The tags that stay, in lower case.
    escaped: HashSet<String>,
}

impl HtmlStrip {
    pub fn new(options: &Options) -> Result<HtmlStrip> {
        let escaped = options.words("escaped_tags")?;
        let escaped: HashSet<_> = escaped.iter().map(|tag| tag.to_lowercase()).collect();
        if escaped.contains("script") || escaped.contains("style") {
            refuse!("[escaped_tags] of [{}] does not support [script] or [style]", options.name);
        }
        Ok(HtmlStrip { escaped })
    }

    /// Visits the bytes of each piece of markup in order, with what replaces them.
    pub fn each_edit(&self, text: &str, mut edit: impl FnMut(Range<usize>, &str)) {
        let mut at = 0;
        // The next `>`, which is looked for only once however many `<` come before it.
        let mut close = text.find('>');
        let mut broken_tags = 0;
        while let Some(skipped) = text[at..].find(['<', '&']) {
            at += skipped;
            let rest = &text[at..];
            if close.is_some_and(|close| close < at) {
                close = rest.find('>').map(|bytes| at + bytes);
            }
            let mut buffer = [0; 4];
            let (bytes, with) = if rest.starts_with('&') {
                let decoded = reference(rest);
                decoded.map_or((1, None), |(bytes, c)| (bytes, Some(&*c.encode_utf8(&mut buffer))))
            } else if let Some(data) = rest.strip_prefix("<![CDATA[") {
                edit(at..text.len() - data.len(), "");
                let Some(len) = data.find("]]>") else { return };
                at = text.len() - data.len() + len;
                ("]]>".len(), Some(""))
            } else if let Some(comment) = rest.strip_prefix("<!--") {
                let after = comment.split_once("-->").map_or("", |(_, after)| after);
                (rest.len() - after.len(), Some(""))
            } else if let Some(close) = close {
                self.tag(rest, close - at, &mut broken_tags)
            } else if let Some(found) = CUT_TAG.captures(rest) {
                (rest.len(), (!self.escaped.contains(&found[1].to_lowercase())).then_some(""))
            } else {
                (1, None)
            };
            if let Some(with) = with {
                edit(at..at + bytes, with);
            }
            at += bytes;
        }
    }

    /// How many bytes to pass from a `<` on, and what replaces them, if anything does. The next `>`
    /// is at `end`.
    fn tag(
        &self,
        text: &str,
        end: usize,
        broken_tags: &mut usize,
    ) -> (usize, Option<&'static str>) {
        if text.starts_with("<!") || text.starts_with("<?") {
            let is_closed = text.starts_with("<!") || text[2..end].ends_with(['?', '/']);
            return if is_closed { (end + 1, Some("")) } else { (1, None) };
        }
        let most = if *broken_tags < MAX_BROKEN_TAGS { text.len() } else { SHORT_TAG_BYTES };
        let window = &text[..text.floor_char_boundary(most)];
        let is_end = text.starts_with("</");
        let Some(found) = if is_end { &END_TAG } else { &START_TAG }.captures(window) else {
            let own = text[1..].split('<').next().unwrap_or_default();
            *broken_tags += usize::from(own.contains('=') && own.contains(['"', '\'']));
            return (1, None);
        };
        let bytes = found.get_match().end();
        let name = found[1].to_lowercase();
        let content_end = match name.as_str() {
            _ if self.escaped.contains(&name) => return (bytes, None),
            "script" if !is_end => &SCRIPT_END,
            "style" if !is_end => &STYLE_END,
            _ if INLINE_TAGS.split(' ').any(|tag| tag == name) => return (bytes, Some("")),
            _ => return (bytes, Some("\n")),
        };
        content_end.find_at(text, bytes).map_or((text.len(), Some("")), |it| (it.end(), Some("\n")))
    }
}

/// The length of the character reference that a text starts with, and its character.
fn reference(text: &str) -> Option<(usize, char)> {
    let (bytes, code) = reference_code(text)?;
    // Some encoders write a character as the two halves of its UTF-16.
    if let Some((more, low @ 0xdc00..0xe000)) = reference_code(&text[bytes..])
        && (0xd800..0xdc00).contains(&code)
    {
        return Some((bytes + more, char::decode_utf16([code as u16, low as u16]).next()?.ok()?));
    }
    (code <= u32::from(char::MAX))
        .then(|| (bytes, char::from_u32(code).unwrap_or(char::REPLACEMENT_CHARACTER)))
}

fn reference_code(text: &str) -> Option<(usize, u32)> {
    let found = REFERENCE.captures(text)?;
    let code = match (found.get(1), found.get(2)) {
        (Some(hexadecimal), _) => u32::from_str_radix(hexadecimal.as_str(), 16).ok()?,
        (_, Some(decimal)) => decimal.as_str().parse().ok()?,
        _ => *ENTITIES.get(&found[3])?,
    };
    Some((found.get_match().end(), code))
}
