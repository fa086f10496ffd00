//! `_analyze`, which shows the tokens of a text.

use std::borrow::Cow;

use serde_json::{Value, json};
use snapdex_schema::analysis::{Analysis, Analyzer};
use snapdex_schema::{FieldType, Mapping, Result};

use crate::lenient_json::read_object;
use crate::limits::{MAX_ANALYZE_TEXT_BYTES, MAX_ANALYZED_TOKENS, MAX_PATTERN_INPUT_BYTES};
use crate::options::{JsonOptions, list, text};

const PARTS: [&str; 3] = ["tokenizer", "filter", "char_filter"];
const MEMBERS: &str = "text analyzer normalizer field tokenizer filter char_filter explain";

/// The response to a body. With a mapping, it can name that index's fields and analysers.
pub fn analyze(body: &str, mapping: Option<&Mapping>) -> Result<Value> {
    let body = read_object(body)?;
    let options = JsonOptions::of("_analyze", &body, MEMBERS)?;
    options.only("explain", "false")?;
    let texts = list(options.require("text")?).iter().map(|value| text("text", value));
    let texts = texts.collect::<Result<Vec<_>>>()?;
    let bytes: usize = texts.iter().map(|text| text.len()).sum();
    if bytes > MAX_ANALYZE_TEXT_BYTES {
        refuse!(
            "the text has {bytes} bytes, and the limit for [_analyze] is {MAX_ANALYZE_TEXT_BYTES}"
        );
    }
    let analysis = mapping.map(|mapping| mapping.analysis.clone()).unwrap_or_default();

    let analyzer = analyzer(options, &analysis, mapping)?;
    let mut parts = PARTS.iter().flat_map(|name| options.list(name));
    let most = MAX_PATTERN_INPUT_BYTES / analyzer.growth();
    if parts.any(|part| part.get("pattern").or(part.get("patterns")).is_some()) && bytes > most {
        refuse!("with a pattern of its own, this [_analyze] takes at most {most} bytes of text");
    }
    let tokens = analyzer.tokens(&texts, MAX_ANALYZED_TOKENS + 1)?;
    if tokens.len() > MAX_ANALYZED_TOKENS {
        refuse!("the text has too many tokens: the limit is {MAX_ANALYZED_TOKENS}");
    }
    let mut position = -1;
    let printed = tokens.into_iter().map(|token| {
        position += i64::from(token.increment);
        let mut json = json!({
            "token": token.term,
            "start_offset": token.offsets.start,
            "end_offset": token.offsets.end,
            "type": token.kind,
            "position": position,
        });
        if token.length > 1 {
            json["positionLength"] = token.length.into();
        }
        json
    });
    Ok(json!({"tokens": printed.collect::<Vec<_>>()}))
}

fn analyzer<'a>(
    options: JsonOptions,
    analysis: &'a Analysis,
    mapping: Option<&'a Mapping>,
) -> Result<Cow<'a, Analyzer>> {
    let parts = PARTS.map(|name| options.get(name));
    let has_parts = parts.iter().flatten().any(|part| **part != json!([]));
    let names = (options.read("analyzer", text)?, options.read("normalizer", text)?);
    Ok(Cow::Borrowed(match (names, options.read("field", text)?, has_parts) {
        ((Some(name), None), _, false) => analysis.analyzer(name)?,
        ((None, Some(name)), _, false) => analysis.normalizer(name)?,
        ((None, None), None, false) => analysis.analyzer("default")?,
        ((None, None), Some(name), false) => {
            let Some((mapping, id)) = mapping.and_then(|it| Some((it, it.find(name)?))) else {
                refuse!("the field [{name}] is not mapped, or the path names no index")
            };
            match (mapping.field(id).kind, mapping.analyzer(id).or(mapping.normalizer(id))) {
                (_, Some(analyzer)) => {
                    let mut analyzer = analyzer.clone();
                    analyzer.position_gap = mapping.position_gap(id);
                    return Ok(Cow::Owned(analyzer));
                }
                (FieldType::Keyword, None) => analysis.analyzer("keyword")?,
                _ => refuse!("the field [{name}] is not analysed"),
            }
        }
        ((None, None), None, true) => {
            let [tokenizer, filter, char_filter] = parts;
            let tokenizer = tokenizer.cloned().unwrap_or(json!({"type": "keyword"}));
            let definition =
                json!({"tokenizer": tokenizer, "filter": filter, "char_filter": char_filter});
            return Ok(Cow::Owned(analysis.custom(&definition)?));
        }
        _ => refuse!("[_analyze] takes an analyzer, a normalizer, a field, or else its own parts"),
    }))
}
