//! `highlight`.

use std::sync::Arc;

use serde_json::Value;
use snapdex_schema::{FieldType, Result};

use super::field::{ONE_OBJECT_EACH, ParseContext};
use super::hit_members::is_readable;
use super::query;
use crate::options::{
    JsonOptions, check_pattern, choice, count, fits, flag, list, object, repeated, text,
};
use crate::{FragmentBounds, HighlightOptions, HighlightedField, Query};

/// The last five change nothing in OpenSearch's unified highlighter either.
const OPTIONS: &str = "type pre_tags post_tags tags_schema encoder fragment_size \
    number_of_fragments order no_match_size require_field_match highlight_query boundary_scanner \
    boundary_scanner_locale max_analyzer_offset \
    force_source fragmenter phrase_limit boundary_chars boundary_max_scan";

/// The fields to highlight. One that is named twice has its later options.
pub fn parse(context: &ParseContext, value: &Value) -> Result<Vec<HighlightedField>> {
    let shared = JsonOptions::among("highlight", value, &[OPTIONS, "fields"])?;
    let read_query = |_: &str, value| query::parse(context, value, 1.0).map(Arc::new);
    let shared_query = shared.read("highlight_query", read_query)?;
    let mut fields: Vec<HighlightedField> = Vec::new();
    for named in shared.list("fields") {
        let patterns = object("fields", named)?;
        for (place, (pattern, own)) in patterns.iter().enumerate() {
            check_pattern(pattern)?;
            context.clauses.spend(1)?;
            let own = JsonOptions::new("highlight", own, OPTIONS)?;
            let query = own.read("highlight_query", read_query)?.or(shared_query.clone());
            let options = options(own, shared, query)?;
            // Front ends name every attribute that they show, so other types and names are skipped.
            for (id, field) in context.mapping.searchable() {
                let is_in_hit = context.scope.get().is_none_or(|path| field.scope == Some(path));
                if is_in_hit && field.kind.is_string() && fits(pattern, &field.name) {
                    let differs = |(other, its): (&String, &Value)| {
                        fits(other, &field.name) && *its != patterns[pattern]
                    };
                    if context.rules.is_jsonb && patterns.iter().take(place).any(differs) {
                        let names = format!("the [fields] that fit [{}]", field.name);
                        context.rules.expect_written_order(&names, ONE_OBJECT_EACH)?;
                    }
                    let mut options = options.clone();
                    if field.kind == FieldType::Keyword {
                        options.bounds = FragmentBounds::Value;
                    }
                    fields.retain(|earlier| earlier.id != id);
                    fields.push(HighlightedField { id, options });
                }
            }
        }
    }
    if !fields.is_empty() && !context.mapping.source {
        refuse!("[highlight] needs [_source], which is disabled in this index's mapping");
    }
    fields.retain(|field| is_readable(context.mapping, field.id));
    Ok(fields)
}

fn options(
    own: JsonOptions,
    shared: JsonOptions,
    query: Option<Arc<Query>>,
) -> Result<HighlightOptions> {
    let get = |name| own.get(name).or(shared.get(name));
    let size = |name, default| get(name).map_or(Ok(default), |value| count(name, value));
    let is_second = |name, [first, second]: [&str; 2]| {
        get(name).map_or(Ok(false), |value| choice(name, value, &[(first, false), (second, true)]))
    };
    let tag = |name, default| match get(name).and_then(|tags| list(tags).first()) {
        Some(tag) => repeated(name, text(name, tag)?).map(Arc::from),
        None => Ok(Arc::from(default)),
    };
    if get("pre_tags").is_some() && get("post_tags").is_none() {
        refuse!("[pre_tags] needs [post_tags]");
    }
    let fragments = size("number_of_fragments", 5)?;
    let is_plain = is_second("type", ["unified", "plain"])?;
    if is_plain && fragments > 0 {
        refuse!("the [plain] highlighter needs [number_of_fragments] to be 0; leave [type] out");
    }
    let is_styled = is_second("tags_schema", ["default", "styled"])?;
    let fragment_size = size("fragment_size", 100)?;
    Ok(HighlightOptions {
        query,
        requires_field_match: get("require_field_match")
            .map_or(Ok(true), |value| flag("require_field_match", value))?,
        pre_tag: tag("pre_tags", if is_styled { r#"<em class="hlt1">"# } else { "<em>" })?,
        post_tag: tag("post_tags", "</em>")?,
        escapes_html: is_second("encoder", ["default", "html"])?,
        trims: !is_plain,
        bounds: match is_second("boundary_scanner", ["sentence", "word"])? {
            _ if fragments == 0 => FragmentBounds::Value,
            true => FragmentBounds::Word,
            false => FragmentBounds::Sentences(fragment_size),
        },
        max_fragments: if fragments == 0 { usize::MAX } else { fragments },
        is_by_score: is_second("order", ["none", "score"])?,
        no_match_size: size("no_match_size", 0)?,
        max_offset: size("max_analyzer_offset", usize::MAX)?,
    })
}
