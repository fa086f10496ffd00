//! A body's `suggest`.

use std::ops::RangeInclusive;

use serde_json::{Value, json};
use snapdex_schema::{FieldId, FieldType, Result};

use super::analysed_text::tokens;
use super::field::ParseContext;
use crate::limits::{MAX_RESULT_WINDOW, MAX_TERM_PATTERN_CHARS};
use crate::options::{JsonOptions, choice, count, finite, object, repeated, single, text};
use crate::suggest::{
    PhraseSuggester, Smoothing, SpellChecker, Suggest, SuggestMode, Suggester, Suggestion,
};

const COMMON_OPTIONS: &str = "field analyzer size shard_size";
const SPELL_CHECKER_OPTIONS: &str = "suggest_mode accuracy sort string_distance max_edits \
    max_inspections max_term_freq prefix_length min_word_length min_doc_freq";
const PHRASE_OPTIONS: &str = "gram_size real_word_error_likelihood confidence max_errors separator \
    force_unigrams token_limit highlight smoothing direct_generator";
const DEFAULT_SIZE: usize = 5;

pub fn parse(context: &ParseContext, suggest: &Value) -> Result<Suggest> {
    let members = object("suggest", suggest)?;
    let shared_text = members.get("text").filter(|it| !it.is_object());
    let mut named =
        Vec::from_iter(members.iter().filter(|it| it.0 != "text" || shared_text.is_none()));
    named.sort_by_key(|(name, _)| *name);
    let each = named.into_iter().map(|(name, body)| suggestion(context, name, body, shared_text));
    each.collect::<Result<_>>().map(Suggest)
}

fn suggestion(
    context: &ParseContext,
    name: &str,
    body: &Value,
    shared_text: Option<&Value>,
) -> Result<Suggestion> {
    context.clauses.spend(1)?;
    let outer = JsonOptions::new("suggest", body, "text term phrase")?;
    let given =
        text("text", outer.get("text").or(shared_text).map_or_else(|| outer.require("text"), Ok)?)?;
    context.multi_match_bytes.spend(given.len())?;
    let (kind, body, own_options) = match (outer.get("term"), outer.get("phrase")) {
        (Some(body), None) => ("term", body, SPELL_CHECKER_OPTIONS),
        (None, Some(body)) => ("phrase", body, PHRASE_OPTIONS),
        _ => refuse!("the suggestion [{name}] needs either [term] or [phrase]"),
    };
    let options = JsonOptions::among(kind, body, &[COMMON_OPTIONS, own_options])?;
    let field = field_of(context, options)?;
    let mapping = context.mapping;
    let analyzer = match (options.read("analyzer", text)?, mapping.normalizer(field)) {
        (None, _) if mapping.field(field).kind == FieldType::Text => {
            mapping.search_analyzer(field, false)
        }
        (None, Some(normalizer)) => normalizer,
        (name, _) => mapping.analysis.analyzer(name.unwrap_or("keyword"))?,
    };
    let tokens = tokens(context, analyzer, given)?;
    if tokens.iter().any(|token| token.term.chars().count() > MAX_TERM_PATTERN_CHARS) {
        refuse!("a word in [suggest] passes the limit of {MAX_TERM_PATTERN_CHARS} characters");
    }
    let size = positive(options, "size")?.unwrap_or(DEFAULT_SIZE);
    let shard_size = positive(options, "shard_size")?.unwrap_or(size.max(DEFAULT_SIZE));
    let suggester = if kind == "term" {
        Suggester::Term(spell_checker(field, shard_size, options)?)
    } else {
        let shingles = tokens.iter().filter(|token| token.kind == "shingle");
        let longest = shingles.map(|token| token.length as usize).max().unwrap_or(1);
        let phrase = phrase_suggester(context, options, shard_size, longest)?;
        context.clauses.spend(tokens.len().max(1) * (phrase.generators.len() - 1))?;
        Suggester::Phrase(phrase)
    };
    let name = repeated("suggest", name)?;
    let name = if context.typed_keys { format!("{kind}#{name}") } else { name.to_owned() };
    Ok(Suggestion { name, text: given.to_owned(), tokens, size, suggester })
}

fn spell_checker(field: FieldId, size: usize, options: JsonOptions) -> Result<SpellChecker> {
    use SuggestMode::{Always, Missing, Popular};
    let modes = [("missing", Missing), ("popular", Popular), ("always", Always)];
    one_of(options, "string_distance", &[("internal", ())])?;
    Ok(SpellChecker {
        field,
        size,
        mode: one_of(options, "suggest_mode", &modes)?,
        sorts_by_frequency: one_of(options, "sort", &[("score", false), ("frequency", true)])?,
        max_edits: one_of(options, "max_edits", &[("2", 2), ("1", 1)])?,
        max_inspections: positive(options, "max_inspections")?.unwrap_or(5),
        prefix_length: options.read("prefix_length", count)?.unwrap_or(1),
        min_word_length: options.read("min_word_length", count)?.unwrap_or(4),
        min_similarity: number(options, "accuracy", 0.0..=1.0, 0.5)? as f32,
        max_term_freq: number(options, "max_term_freq", 0.0..=1e18, 0.01)? as f32,
        min_doc_freq: number(options, "min_doc_freq", 0.0..=1e18, 0.0)? as f32,
    })
}

fn phrase_suggester(
    context: &ParseContext,
    options: JsonOptions,
    size: usize,
    longest_shingle: usize,
) -> Result<PhraseSuggester> {
    options.only("force_unigrams", "true")?;
    let generator = |body| {
        let options =
            JsonOptions::among("direct_generator", body, &["field size", SPELL_CHECKER_OPTIONS])?;
        let size = positive(options, "size")?.unwrap_or(DEFAULT_SIZE);
        spell_checker(field_of(context, options)?, size, options)
    };
    let of_own_field = [json!({"field": options.require("field")?})];
    let generators = Some(options.list("direct_generator")).filter(|it| !it.is_empty());
    Ok(PhraseSuggester {
        field: field_of(context, options)?,
        generators: generators
            .unwrap_or(&of_own_field)
            .iter()
            .map(generator)
            .collect::<Result<_>>()?,
        size,
        gram_size: positive(options, "gram_size")?.unwrap_or(longest_shingle).min(3),
        separator: repeated("separator", options.read("separator", text)?.unwrap_or(" "))?.into(),
        smoothing: smoothing(options.get("smoothing").unwrap_or(&json!({"stupid_backoff": {}})))?,
        real_word_likelihood: number(options, "real_word_error_likelihood", 1e-9..=1.0, 0.95)?
            as f32,
        confidence: number(options, "confidence", 0.0..=1e18, 1.0)? as f32,
        max_errors: number(options, "max_errors", 1e-9..=1e18, 0.5)? as f32,
        token_limit: positive(options, "token_limit")?.unwrap_or(10),
        tags: options.read("highlight", tags)?,
    })
}

fn smoothing(body: &Value) -> Result<Smoothing> {
    let (model, body) = single("smoothing", body)?;
    let option =
        |name, default| number(JsonOptions::new(model, body, name)?, name, 1e-9..=1e9, default);
    Ok(match model {
        "stupid_backoff" => Smoothing::StupidBackoff { discount: option("discount", 0.4)? },
        "laplace" => Smoothing::Laplace { alpha: option("alpha", 0.5)? },
        _ => refuse!("[smoothing] does not support [{model}]"),
    })
}

fn tags(name: &str, body: &Value) -> Result<[String; 2]> {
    let options = JsonOptions::new(name, body, "pre_tag post_tag")?;
    let tag = |name| repeated(name, text(name, options.require(name)?)?).map(String::from);
    Ok([tag("pre_tag")?, tag("post_tag")?])
}

fn field_of(context: &ParseContext, options: JsonOptions) -> Result<FieldId> {
    let field = context.field_of_any_scope(text("field", options.require("field")?)?)?;
    field.must_have_terms("suggest").map(|()| field.id)
}

/// The first choice is the default.
fn one_of<T: Copy>(options: JsonOptions, name: &str, choices: &[(&str, T)]) -> Result<T> {
    Ok(options.read(name, |name, value| choice(name, value, choices))?.unwrap_or(choices[0].1))
}

fn positive(options: JsonOptions, name: &str) -> Result<Option<usize>> {
    number(options, name, 1.0..=MAX_RESULT_WINDOW as f64, 1.0)?;
    options.read(name, count)
}

fn number(
    options: JsonOptions,
    name: &str,
    range: RangeInclusive<f64>,
    default: f64,
) -> Result<f64> {
    let number = options.read(name, finite)?.unwrap_or(default);
    if !range.contains(&number) {
        refuse!("[{name}] must be from {:?} to {:?}, not {number}", range.start(), range.end());
    }
    Ok(number)
}
