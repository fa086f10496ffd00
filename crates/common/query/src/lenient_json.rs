//! What OpenSearch takes in a body although it is not JSON: comments, and half of a surrogate pair,
//! which JavaScript sends when it has cut a text in the middle of an emoji.

use std::io::read_to_string;

use json_comments::CommentSettings;
use serde_json::{Map, Value};
use snapdex_schema::Result;

use crate::json;
use crate::limits::MAX_BODY_BYTES;

const ESCAPE_BYTES: usize = r"\u0000".len();

/// Like [`json::read_object`]. It is not for an index's definition, which is stored as it was written.
pub fn read_object(text: &str) -> Result<Map<String, Value>> {
    json::read_object(text).or_else(|error| {
        let repaired = (text.len() <= MAX_BODY_BYTES).then(|| repaired(text)).flatten();
        let repaired = repaired.ok_or(error)?;
        if repaired.trim().is_empty() {
            refuse!(
                "the body has only a comment; one that begins with // needs a line break to end it"
            );
        }
        json::read_object(&repaired)
    })
}

/// The text with spaces for its comments, and U+FFFD for each lone surrogate, if that changes it.
fn repaired(text: &str) -> Option<String> {
    // A carriage return ends a line too. Inside a string, neither character is valid.
    let lines = text.replace('\r', "\n");
    let stripped = CommentSettings::c_style().strip_comments(lines.as_bytes());
    let mut json = read_to_string(stripped).ok()?;
    let next_escape = |rest: &[u8]| rest.iter().position(|&byte| byte == b'\\');
    let mut at = 0;
    while let Some(offset) = json.as_bytes().get(at..).and_then(next_escape) {
        at += offset;
        let unit = |at: usize| {
            let digits = json.get(at..at + ESCAPE_BYTES)?.strip_prefix(r"\u")?;
            u16::from_str_radix(digits, 16).ok()
        };
        at += match (unit(at), unit(at + ESCAPE_BYTES)) {
            (Some(0xd800..0xdc00), Some(0xdc00..0xe000)) => 2 * ESCAPE_BYTES,
            (Some(0xd800..0xe000), _) => {
                json.replace_range(at..at + ESCAPE_BYTES, r"\ufffd");
                ESCAPE_BYTES
            }
            _ => 2,
        };
    }
    Some(json).filter(|json| *json != lines)
}

#[test]
fn only_comments_and_lone_surrogates_change() {
    assert_eq!(repaired(r#"["\ud83d\ude00", "\\ud83d", "/* é */ \n"]"#), None);
    assert_eq!(repaired(r#""\ud83d\ud83d\ude00\ude00""#).unwrap(), r#""\ufffd\ud83d\ude00\ufffd""#);
    assert_eq!(repaired("[/* a */ 1]").unwrap(), "[        1]");
}
