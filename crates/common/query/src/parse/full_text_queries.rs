//! The full-text queries (`match`, `match_phrase`, `multi_match`), and the leaf queries that they
//! become.

use std::borrow::Cow;

use serde_json::{Value, json};
use snapdex_schema::analysis::{Analyzer, Token};
use snapdex_schema::{FieldId, FieldType, Result};

use super::analysed_text::{self, TextQuery, TextQueryBuilder};
use super::field::{ParseContext, ResolvedField};
use crate::limits::MAX_BOOST;
use crate::options::{JsonOptions, choice, finite, flag, single, text};
use crate::{Bool, ConstantScore, Query, Range, Scalar};

const MATCH: &str = "query operator minimum_should_match zero_terms_query lenient analyzer boost";
const MATCH_PHRASE: &str = "query slop zero_terms_query analyzer boost";
const MULTI_MATCH: &str = "query fields type tie_breaker operator minimum_should_match slop \
    zero_terms_query lenient analyzer boost";

/// Java's clients always send these. All but the last tune fuzziness, of which there is none.
const COMMON_OPTIONS: &str =
    "prefix_length max_expansions fuzzy_transpositions auto_generate_synonyms_phrase_query";

/// The text and the options of a full-text query, for use on any one field.
struct MatchOptions<'a> {
    text: &'a Value,
    /// The analyser that the query names, in place of each field's own.
    analyzer: Option<&'a Analyzer>,
    synonyms_are_phrases: bool,
    words: MatchOperator,
    minimum_should_match: Option<&'a str>,
    /// Whether a text without words matches every row, rather than none.
    blank_matches_all: bool,
    /// Whether a text that a field cannot hold matches nothing, rather than being refused.
    lenient: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum MatchOperator {
    Any,
    All,
    Phrase,
}

/// `match` and `match_phrase`.
pub fn in_one_field(context: &ParseContext, kind: &str, body: &Value, boost: f32) -> Result<Query> {
    let (name, body) = single(kind, body)?;
    let body = field_options(body, "query");
    let phrase = kind == "match_phrase";
    let options = JsonOptions::among(
        kind,
        &body,
        &[if phrase { MATCH_PHRASE } else { MATCH }, COMMON_OPTIONS],
    )?;
    MatchOptions::new(context, options, phrase)?.in_field(
        context,
        &context.field(name)?,
        boosted(options, boost)?,
    )
}

/// `multi_match`.
pub fn in_many_fields(context: &ParseContext, body: &Value, boost: f32) -> Result<Query> {
    let options = JsonOptions::among("multi_match", body, &[MULTI_MATCH, COMMON_OPTIONS])?;
    let types =
        [("best_fields", (false, 0.0)), ("most_fields", (false, 1.0)), ("phrase", (true, 0.0))];
    let kind = options.read("type", |name, value| choice(name, value, &types))?;
    let (phrase, tie_breaker) = kind.unwrap_or(types[0].1);
    let tie_breaker = options.read("tie_breaker", finite)?.unwrap_or(tie_breaker);
    if !(0.0..=1.0).contains(&tie_breaker) {
        refuse!("[tie_breaker] must be from 0 to 1, not {tie_breaker}");
    }
    let search = MatchOptions::new(context, options, phrase)?;
    let boost = boosted(options, boost)?;

    let targets = targets(context, options.list("fields"))?;
    context.multi_match_bytes.spend(text("query", search.text)?.len() * targets.len())?;

    let mut queries = Vec::new();
    for target in targets {
        let field = context.field(&context.mapping.field(target.field).name)?;
        let search = MatchOptions { lenient: search.lenient || !target.named, ..search };
        queries.push(search.in_field(context, &field, times(boost, target.boost)?)?);
    }
    queries.retain(|query| *query != Query::None);
    if queries.len() < 2 {
        return Ok(queries.pop().unwrap_or(Query::None));
    }
    Ok(Query::DisMax { queries, tie_breaker: tie_breaker.abs() as f32 })
}

/// One of the fields of a `multi_match`.
struct BoostedField {
    field: FieldId,
    boost: f64,
    /// Whether it was named explicitly, and not only matched by a `*`.
    named: bool,
}

/// Each field once, with the product of the boosts of the patterns that it fits. As in OpenSearch,
/// a pattern that is repeated has only its last boost.
fn targets(context: &ParseContext, patterns: &[Value]) -> Result<Vec<BoostedField>> {
    let all = [json!("*")];
    let patterns = if patterns.is_empty() { &all } else { patterns };
    context.clauses.spend(patterns.len() - 1)?;
    let mut targets: Vec<BoostedField> = Vec::new();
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
            match targets.iter_mut().find(|target| target.field == field) {
                Some(target) => {
                    target.boost *= boost;
                    target.named |= named;
                }
                None => targets.push(BoostedField { field, boost, named }),
            }
        }
    }
    context.clauses.spend(targets.len().saturating_sub(patterns.len()))?;
    Ok(targets)
}

impl<'a> MatchOptions<'a> {
    fn new(
        context: &ParseContext<'a>,
        options: JsonOptions<'a>,
        phrase: bool,
    ) -> Result<MatchOptions<'a>> {
        options.only("slop", "0")?;
        let analyzer = options.read("analyzer", text)?;
        let operators = [("or", MatchOperator::Any), ("and", MatchOperator::All)];
        let operator = options.read("operator", |name, value| choice(name, value, &operators))?;
        let blanks = [("none", false), ("all", true)];
        let blank = options.read("zero_terms_query", |name, value| choice(name, value, &blanks))?;
        let search = MatchOptions {
            text: options.require("query")?,
            analyzer: analyzer.map(|name| context.mapping.analysis.analyzer(name)).transpose()?,
            synonyms_are_phrases: options
                .read("auto_generate_synonyms_phrase_query", flag)?
                .unwrap_or(true),
            words: if phrase {
                MatchOperator::Phrase
            } else {
                operator.unwrap_or(MatchOperator::Any)
            },
            minimum_should_match: options.read("minimum_should_match", text)?,
            blank_matches_all: blank.unwrap_or(false),
            lenient: options.flag("lenient")?,
        };
        // Both are checked here, so that an error never depends on the fields or the words.
        text("query", search.text)?;
        minimum_of(0, search.minimum_should_match)?;
        Ok(search)
    }

    fn in_field(&self, context: &ParseContext, field: &ResolvedField, boost: f32) -> Result<Query> {
        let is_phrase = self.words == MatchOperator::Phrase;
        let text = text("query", self.text)?;
        let query = match self.analyzer {
            _ if field.kind == FieldType::Text && !field.is_unindexed => {
                let own = || context.mapping.search_analyzer(field.id, is_phrase);
                let synonyms_are_phrases = self.synonyms_are_phrases;
                let builder =
                    TextQueryBuilder { context, field: field.id, boost, synonyms_are_phrases };
                builder.build(self.analyzer.unwrap_or_else(own), text, is_phrase)?
            }
            Some(analyzer) => self.in_values(context, analyzer, field, boost)?,
            None => TextQuery::Whole(self.leniently(term(field, self.text, boost))?),
        };
        let clauses = match query {
            TextQuery::Blank if self.blank_matches_all => return Ok(constant(Query::All, boost)),
            TextQuery::Blank => return Ok(Query::None),
            TextQuery::Whole(query) => return Ok(query),
            TextQuery::Clauses(must) if self.words == MatchOperator::All => {
                Bool { must, ..Bool::default() }
            }
            TextQuery::Clauses(should) => Bool { should, ..Bool::default() },
        };
        with_minimum(clauses, self.minimum_should_match)
    }

    /// Looks for each token of the text as a value of a field that has no terms.
    fn in_values(
        &self,
        context: &ParseContext,
        analyzer: &Analyzer,
        field: &ResolvedField,
        boost: f32,
    ) -> Result<TextQuery> {
        let tokens = analysed_text::tokens(context, analyzer, text("query", self.text)?)?;
        let has_stacks = tokens.iter().any(|token| token.increment == 0);
        if tokens.len() > 1 && (has_stacks || self.words == MatchOperator::Phrase) {
            let refusal = field.must_be(false, "a phrase, or an analyzer that stacks tokens");
            return self.leniently(refusal.map(|()| Query::None)).map(TextQuery::Whole);
        }
        let clause = |token: &Token| self.leniently(term(field, &json!(token.term), boost));
        Ok(match &tokens[..] {
            [] => TextQuery::Blank,
            [only] => TextQuery::Whole(clause(only)?),
            _ => TextQuery::Clauses(tokens.iter().map(clause).collect::<Result<_>>()?),
        })
    }

    fn leniently(&self, query: Result<Query>) -> Result<Query> {
        if self.lenient { query.or(Ok(Query::None)) } else { query }
    }
}

/// The `term` query.
pub fn term(field: &ResolvedField, value: &Value, boost: f32) -> Result<Query> {
    if field.kind == FieldType::Text {
        return Ok(Query::Word {
            field: field.id,
            word: field.term(text(field.name, value)?)?,
            boost,
        });
    }
    if field.scores_booleans() {
        return Ok(boolean_term(field.id, flag(field.name, value)?, boost));
    }
    Ok(constant(equal(field, value)?, boost))
}

/// The rows that have one of the two values of a boolean, whichever kind of query asks for them.
pub fn boolean_term(field: FieldId, value: bool, boost: f32) -> Query {
    let filter = Box::new(Query::Terms { field, values: vec![Scalar::Int(value.into())] });
    Query::Constant { filter, score: ConstantScore::Boolean { field, value, boost } }
}

/// The rows that have this value. A date may stand for a period of time.
pub fn equal(field: &ResolvedField, value: &Value) -> Result<Query> {
    if field.kind == FieldType::Date {
        let range = Range { from: Some(field.at_least(value)?), to: field.above(value)? };
        if let (Some(Scalar::Int(from)), Some(Scalar::Int(to))) = (&range.from, &range.to)
            && from + 1 < *to
        {
            return Ok(Query::Range { field: field.id, range });
        }
    }
    let held = field.exactly(value)?;
    Ok(held.map_or(Query::None, |value| Query::Terms { field: field.id, values: vec![value] }))
}

/// The rows that `filter` matches, all with one score.
pub fn constant(filter: Query, score: f32) -> Query {
    match filter {
        Query::None => Query::None,
        filter => Query::Constant { filter: Box::new(filter), score: ConstantScore::Given(score) },
    }
}

/// Completes boolean clauses with their `minimum_should_match`.
pub fn with_minimum(mut clauses: Bool, minimum: Option<&str>) -> Result<Query> {
    let nothing_required = clauses.must.is_empty() && clauses.filter.is_empty();
    clauses.minimum_should_match =
        minimum_of(clauses.should.len(), minimum)?.max(nothing_required.into());
    let possible = clauses.minimum_should_match <= clauses.should.len();
    Ok(if possible { Query::Bool(clauses) } else { Query::None })
}

/// How many of `optional` clauses a rule such as `2`, `-25%` or `2<-1 6<50%` asks for.
fn minimum_of(optional: usize, rule: Option<&str>) -> Result<usize> {
    let Some(rule) = rule else { return Ok(0) };
    let optional = optional as i64;
    let plain = |rule: &str| {
        let number = rule.strip_suffix('%').unwrap_or(rule).parse::<i32>().ok().map(i64::from)?;
        let size = if rule.ends_with('%') { optional * number / 100 } else { number };
        Some(if number < 0 { optional + size } else { size })
    };
    let minimum = if rule.contains('<') {
        let rule = rule.split('<').map(str::trim).collect::<Vec<_>>().join("<");
        rule.split_whitespace().try_fold(optional, |minimum, condition| {
            let (above, then) = condition.split_once('<')?;
            let above = above.parse::<i64>().ok()?;
            let then = plain(then)?;
            Some(if optional > above { then } else { minimum })
        })
    } else {
        plain(rule.trim())
    };
    let Some(minimum) = minimum else {
        refuse!("[minimum_should_match] cannot be [{rule}]; use a form like 2, -1, 75% or 3<90%");
    };
    Ok(minimum.max(0) as usize)
}

/// The boost from above, times the one in these options.
pub fn boosted(options: JsonOptions, above: f32) -> Result<f32> {
    times(above, options.read("boost", finite)?.unwrap_or(1.0))
}

fn times(above: f32, boost: f64) -> Result<f32> {
    let product = above * boost as f32;
    if boost < 0.0 || !(0.0..=MAX_BOOST).contains(&product) {
        refuse!("a [boost] must not be negative, and the limit on their product is {MAX_BOOST:e}");
    }
    Ok(product.abs())
}

/// The options under a field's name, where a bare value is short for `{main: value}`.
pub fn field_options<'a>(body: &'a Value, main: &str) -> Cow<'a, Value> {
    if body.is_object() { Cow::Borrowed(body) } else { Cow::Owned(json!({main: body})) }
}
