//! `match` and its relatives, in one field or in several.

use std::ptr;

use serde_json::{Value, json};
use snapdex_schema::{FieldId, Result};

use super::analysed_text::{MatchKind, Target, TextOptions, TextQueryBuilder};
use super::clauses::{boosted, dis_max, field_options, minimum_of, simplify, tie_breaker, times};
use super::field::ParseContext;
use super::fuzziness::{ExpansionOptions, Fuzziness};
use crate::Query;
use crate::options::{JsonOptions, choice, count, finite, flag, single, text};

/// Java's clients send most of these with any of the queries.
const COMMON_OPTIONS: &str = "query analyzer boost zero_terms_query prefix_length max_expansions \
    fuzzy_transpositions auto_generate_synonyms_phrase_query";
const WORD_OPTIONS: &str = "operator minimum_should_match fuzziness lenient";

/// The types of `multi_match`, each with its default `tie_breaker`.
const TYPES: [(&str, (MatchKind, f32)); 6] = [
    ("best_fields", (MatchKind::Words, 0.0)),
    ("most_fields", (MatchKind::Words, 1.0)),
    ("cross_fields", (MatchKind::CrossFields, 0.0)),
    ("phrase", (MatchKind::Phrase, 0.0)),
    ("phrase_prefix", (MatchKind::PhrasePrefix, 0.0)),
    ("bool_prefix", (MatchKind::BoolPrefix, 1.0)),
];

/// `match`, `match_phrase`, `match_phrase_prefix` and `match_bool_prefix`.
pub fn in_one_field(context: &ParseContext, name: &str, body: &Value, boost: f32) -> Result<Query> {
    let (kind, own_options) = match name {
        "match" => (MatchKind::Words, WORD_OPTIONS),
        "match_bool_prefix" => (MatchKind::BoolPrefix, WORD_OPTIONS),
        "match_phrase" => (MatchKind::Phrase, "slop"),
        _ => (MatchKind::PhrasePrefix, "slop"),
    };
    let (field, body) = single(name, body)?;
    let body = field_options(body, "query");
    let options = JsonOptions::among(name, &body, &[COMMON_OPTIONS, own_options])?;
    let search = TextOptions { kind, ..match_options(context, options)? };
    let target = Target {
        field: context.field(field)?,
        boost: boosted(options, boost)?,
        lenient: options.flag("lenient")?,
    };
    let builder = TextQueryBuilder { context, options: search, targets: &[target] };
    Ok(builder.build(options.require("query")?)?.unwrap_or(Query::None))
}

/// `multi_match`.
pub fn in_many_fields(context: &ParseContext, body: &Value, boost: f32) -> Result<Query> {
    let known = [COMMON_OPTIONS, WORD_OPTIONS, "fields type tie_breaker slop"];
    let options = JsonOptions::among("multi_match", body, &known)?;
    let search = match_options(context, options)?;
    if search.fuzziness.is_some()
        && !matches!(search.kind, MatchKind::Words | MatchKind::BoolPrefix)
    {
        refuse!("[fuzziness] is only for the types [best_fields, most_fields, bool_prefix]");
    }
    let fields = FieldList::new(context, options.list("fields"))?;
    let targets = fields.targets(context, boosted(options, boost)?, options.flag("lenient")?)?;
    let query = in_targets(context, search, targets, options.require("query")?)?;
    let mut query = query.unwrap_or(Query::None);
    simplify(&mut query);
    Ok(query)
}

fn match_options<'a>(
    context: &ParseContext<'a>,
    options: JsonOptions<'a>,
) -> Result<TextOptions<'a>> {
    text_options(context, options, ["operator", "prefix_length", "max_expansions"])
}

/// Reads the options of any full-text query. The query strings have other `names` for three.
pub fn text_options<'a>(
    context: &ParseContext<'a>,
    options: JsonOptions<'a>,
    names: [&str; 3],
) -> Result<TextOptions<'a>> {
    let [operator, prefix_length, max_expansions] = names;
    let either = |name, [off, on]: [&str; 2]| {
        options.read(name, |name, value| choice(name, value, &[(off, false), (on, true)]))
    };
    let of_type = options.read("type", |name, value| choice(name, value, &TYPES))?;
    let (kind, default_tie_breaker) = of_type.unwrap_or(TYPES[0].1);
    let analyzer = options.read("analyzer", text)?;
    let minimum_should_match = options.read("minimum_should_match", text)?;
    // Both are checked here, so that an error never depends on the fields or the words.
    text("query", options.require("query")?)?;
    minimum_of(0, minimum_should_match)?;
    Ok(TextOptions {
        kind,
        analyzer: analyzer.map(|name| context.mapping.analysis.analyzer(name)).transpose()?,
        synonyms_are_phrases: options
            .read("auto_generate_synonyms_phrase_query", flag)?
            .unwrap_or(true),
        needs_all_words: either(operator, ["or", "and"])?.unwrap_or(false),
        minimum_should_match,
        blank_matches_all: either("zero_terms_query", ["none", "all"])?.unwrap_or(false),
        slop: options.read("slop", count)?.unwrap_or(0) as u32,
        fuzziness: Fuzziness::read(options)?,
        expansion: ExpansionOptions::read(
            options,
            [prefix_length, max_expansions, "fuzzy_transpositions"],
        )?,
        tie_breaker: tie_breaker(options, default_tie_breaker)?,
    })
}

/// The query for a text in some fields, unless it has no terms in any of them.
pub fn in_targets<'a>(
    context: &'a ParseContext<'a>,
    options: TextOptions<'a>,
    targets: Vec<Target<'a>>,
    value: &Value,
) -> Result<Option<Query>> {
    if targets.is_empty() {
        return Ok(Some(Query::None));
    }
    context.multi_match_bytes.spend(text("query", value)?.len() * targets.len())?;
    let analyzer = |target: &Target| options.analyzer_of(context, target).map(ptr::from_ref);
    let mut groups: Vec<Vec<Target>> = Vec::new();
    for target in targets {
        let is_its_group = |group: &&mut Vec<Target>| {
            options.kind == MatchKind::CrossFields && analyzer(&group[0]) == analyzer(&target)
        };
        match groups.iter_mut().find(is_its_group) {
            Some(group) => group.push(target),
            None => groups.push(vec![target]),
        }
    }
    let mut queries = Vec::new();
    for targets in &groups {
        queries.extend(TextQueryBuilder { context, options, targets }.build(value)?);
    }
    Ok((!queries.is_empty()).then(|| dis_max(queries, options.tie_breaker)))
}

/// The fields that a list such as `["title^3", "notes.*"]` stands for.
#[derive(Default)]
pub struct FieldList(Vec<BoostedField>);

struct BoostedField {
    field: FieldId,
    boost: f64,
    /// Whether it was named explicitly, and not only matched by a `*`.
    named: bool,
}

impl FieldList {
    /// Each field once, with the product of the boosts of the patterns that it fits. As in
    /// OpenSearch, a pattern that is repeated has only its last boost. No patterns mean all fields.
    pub fn new(context: &ParseContext, patterns: &[Value]) -> Result<FieldList> {
        let all = [json!("*")];
        let patterns = if patterns.is_empty() { &all } else { patterns };
        context.field_patterns.spend(patterns.len())?;
        let mut fields: Vec<BoostedField> = Vec::new();
        let mut boosts: Vec<(&str, f64)> = Vec::new();
        for pattern in patterns {
            let pattern = text("fields", pattern)?;
            let (pattern, boost) = match pattern.split_once('^') {
                Some((pattern, boost)) => (pattern, finite("fields", &boost.into())?),
                None => (pattern, 1.0),
            };
            boosts.retain(|(earlier, _)| *earlier != pattern);
            boosts.push((pattern, boost));
        }
        for (pattern, boost) in boosts {
            let named = !pattern.contains('*');
            for field in context.fitting(pattern)? {
                match fields.iter_mut().find(|other| other.field == field) {
                    Some(other) => {
                        other.boost *= boost;
                        other.named |= named;
                    }
                    None => fields.push(BoostedField { field, boost, named }),
                }
            }
        }
        Ok(FieldList(fields))
    }

    /// The fields of one clause, below boosts whose product is `boost`. Each but the first counts as
    /// another clause.
    pub fn targets<'a>(
        &self,
        context: &ParseContext<'a>,
        boost: f32,
        lenient: bool,
    ) -> Result<Vec<Target<'a>>> {
        context.clauses.spend(self.0.len().saturating_sub(1))?;
        let target = |it: &BoostedField| {
            Ok(Target {
                field: context.field(&context.mapping.field(it.field).name)?,
                boost: times(boost, it.boost)?,
                lenient: lenient || !it.named,
            })
        };
        self.0.iter().map(target).collect()
    }
}
