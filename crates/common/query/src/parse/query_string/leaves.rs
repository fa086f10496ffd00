//! The queries for the words, phrases, patterns and ranges in a query string.

use serde_json::Value;
use snapdex_schema::Result;
use snapdex_schema::analysis::Analyzer;

use crate::limits::{MAX_QUERY_STRING_BYTES, MAX_QUERY_STRING_DEPTH};
use crate::options::{JsonOptions, count, text};
use crate::parse::analysed_text::{self, MatchKind, Target, TextOptions, TextQueryBuilder};
use crate::parse::clauses::{self, RangeBounds, constant, dis_max, simplify, with_minimum};
use crate::parse::field::ParseContext;
use crate::parse::full_text_queries::{FieldList, in_targets, text_options};
use crate::parse::fuzziness::Fuzziness;
use crate::parse::keyword_order;
use crate::parse::pattern_queries;
use crate::pattern::{WildcardPart, wildcard_parts};
use crate::{Query, TermPattern};

/// The options of both kinds of query string.
pub const OPTIONS: &str = "query fields boost default_operator minimum_should_match analyzer lenient \
    analyze_wildcard quote_field_suffix auto_generate_synonyms_phrase_query fuzzy_prefix_length \
    fuzzy_max_expansions fuzzy_transpositions";

/// Makes the leaves of one query string.
pub struct LeafBuilder<'a> {
    pub context: &'a ParseContext<'a>,
    pub text: &'a str,
    pub search: TextOptions<'a>,
    pub lenient: bool,
    options: JsonOptions<'a>,
    quote_analyzer: Option<&'a Analyzer>,
    analyzes_prefixes: bool,
}

/// Where a part of a query string is searched for, and the product of the boosts above it.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub fields: &'a FieldList,
    pub boost: f32,
}

pub fn check_depth(depth: usize) -> Result<()> {
    if depth > MAX_QUERY_STRING_DEPTH {
        refuse!("a query string is nested deeper than the limit of {MAX_QUERY_STRING_DEPTH}");
    }
    Ok(())
}

impl<'a> LeafBuilder<'a> {
    pub fn new(context: &'a ParseContext<'a>, options: JsonOptions<'a>) -> Result<Self> {
        let names = ["default_operator", "fuzzy_prefix_length", "fuzzy_max_expansions"];
        let search = text_options(context, options, names)?;
        let quote_analyzer = options.read("quote_analyzer", text)?;
        let quote_analyzer = quote_analyzer.map(|name| context.mapping.analysis.analyzer(name));
        let text = text("query", options.require("query")?)?;
        if text.len() > MAX_QUERY_STRING_BYTES {
            refuse!("a query string passes the limit of {MAX_QUERY_STRING_BYTES} bytes");
        }
        Ok(LeafBuilder {
            context,
            text,
            search: TextOptions {
                minimum_should_match: None,
                fuzziness: None,
                slop: options.read("phrase_slop", count)?.unwrap_or(0) as u32,
                ..search
            },
            lenient: options.flag("lenient")?,
            options,
            quote_analyzer: quote_analyzer.transpose()?.or(search.analyzer),
            analyzes_prefixes: options.flag("analyze_wildcard")?,
        })
    }

    /// Applies `minimum_should_match` to the outermost clauses.
    pub fn finish(&self, query: Option<Query>) -> Result<Query> {
        let minimum = self.options.read("minimum_should_match", text)?;
        let mut query = match query {
            Some(Query::Bool(clauses)) => with_minimum(clauses, minimum)?,
            query => query.unwrap_or(Query::None),
        };
        simplify(&mut query);
        Ok(query)
    }

    /// The query for some words, unless they have no terms.
    pub fn words(&self, scope: Scope, words: &str) -> Result<Option<Query>> {
        self.unless_blank(in_targets(
            self.context,
            self.search,
            self.targets(scope)?,
            &words.into(),
        )?)
    }

    pub fn phrase(&self, scope: Scope, words: &str, slop: u32) -> Result<Option<Query>> {
        let mut targets = self.targets(scope)?;
        if let Some(suffix) = self.options.read("quote_field_suffix", text)? {
            for Target { field, .. } in &mut targets {
                if let Ok(for_quotes) = self.context.field(&format!("{}{suffix}", field.name)) {
                    *field = for_quotes;
                }
            }
        }
        let analyzer = self.quote_analyzer;
        let search = TextOptions { kind: MatchKind::Phrase, slop, analyzer, ..self.search };
        self.unless_blank(in_targets(self.context, search, targets, &words.into())?)
    }

    pub fn fuzzy(&self, scope: Scope, word: &str, max_edits: u8) -> Result<Option<Query>> {
        self.in_each_with_terms(scope, "fuzzy", |target| {
            let word = self.normalize(target, word)?;
            let fuzziness = Fuzziness::Edits(max_edits);
            self.search.expansion.fuzzy(self.context, &target.field, &word, fuzziness, target.boost)
        })
    }

    pub fn prefix(&self, scope: Scope, start: &str) -> Result<Option<Query>> {
        self.in_each(scope, |target| match self.search.analyzer_of(self.context, target) {
            Some(analyzer) if self.analyzes_prefixes => {
                self.analysed_prefix(target, analyzer, start)
            }
            _ => target.prefix(&self.normalize(target, start)?).map(Some),
        })
    }

    fn analysed_prefix(
        &self,
        target: &Target,
        analyzer: &Analyzer,
        text: &str,
    ) -> Result<Option<Query>> {
        let mut places =
            analysed_text::places(&analysed_text::tokens(self.context, analyzer, text)?);
        let Some((starts, _)) = places.pop() else { return Ok(None) };
        if let ([], [only]) = (&places[..], &starts[..]) {
            return target.prefix(only).map(Some);
        }
        let last =
            starts.iter().map(|it| target.prefix(it)).collect::<Result<_>>().map(Query::any_of);
        let targets = std::slice::from_ref(target);
        let builder = TextQueryBuilder { context: self.context, options: self.search, targets };
        let others = places.into_iter().map(|(terms, _)| builder.word(terms, false));
        self.search.join(others.chain([last]).collect::<Result<_>>()?).map(Some)
    }

    pub fn wildcard(&self, scope: Scope, pattern: &str) -> Result<Option<Query>> {
        if pattern == "*" {
            let exists = |it: &Target| Ok(Some(constant(Query::Exists(it.field.id), it.boost)));
            return self.in_each(scope, exists);
        }
        self.in_each_with_terms(scope, "wildcard", |target| {
            let mut parts = wildcard_parts(pattern);
            for part in &mut parts {
                if let WildcardPart::Text(text) = part {
                    *text = self.normalize(target, text)?;
                }
            }
            let filter = pattern_queries::wildcard(self.context, &target.field, parts, false)?;
            Ok(constant(filter, target.boost))
        })
    }

    pub fn regexp(&self, scope: Scope, pattern: &str) -> Result<Option<Query>> {
        self.in_each_with_terms(scope, "regexp", |target @ Target { field, boost, .. }| {
            let pattern = || TermPattern::regexp(&field.term(&self.normalize(target, pattern)?)?);
            Ok(constant(pattern_queries::matching(self.context, field, pattern)?, *boost))
        })
    }

    /// Each end is a text and whether that is included, unless it is open.
    pub fn range(&self, scope: Scope, ends: [Option<(&str, bool)>; 2]) -> Result<Option<Query>> {
        self.in_each(scope, |target| {
            let bound = |end: usize, is_included| {
                let text = ends[end].filter(|it| it.1 == is_included && it.0 != "*");
                text.map(|it| self.normalize(target, it.0).map(Value::from)).transpose()
            };
            let bounds = [bound(0, true)?, bound(0, false)?, bound(1, true)?, bound(1, false)?];
            let [gte, gt, lte, lt] = bounds.each_ref().map(Option::as_ref);
            let bounds = RangeBounds { gte, gt, lte, lt };
            keyword_order::check_range(self.context, target.field.id, &bounds)?;
            target.leniently(clauses::range(&target.field, bounds, target.boost)).map(Some)
        })
    }

    /// A piece of a term, in the case and the accents that the field's terms have.
    fn normalize(&self, target: &Target, piece: &str) -> Result<String> {
        let Some(analyzer) = self.search.analyzer_of(self.context, target) else {
            return Ok(piece.to_owned());
        };
        self.context.analysed_bytes.spend(piece.len().saturating_mul(analyzer.growth()))?;
        Ok(analyzer.normalize_piece(piece))
    }

    fn targets(&self, scope: Scope) -> Result<Vec<Target<'a>>> {
        self.context.clauses.spend(1)?;
        let mut targets = scope.fields.targets(self.context, scope.boost, self.lenient)?;
        for Target { field, .. } in targets.iter_mut().filter(|it| it.field.date_format().is_some())
        {
            *field = self.context.formatted(field.name, self.options)?;
        }
        Ok(targets)
    }

    fn in_each_with_terms(
        &self,
        scope: Scope,
        owner: &str,
        query: impl Fn(&Target) -> Result<Query>,
    ) -> Result<Option<Query>> {
        self.in_each(scope, |target| target.with_terms(owner, || query(target)).map(Some))
    }

    fn in_each(
        &self,
        scope: Scope,
        query: impl Fn(&Target) -> Result<Option<Query>>,
    ) -> Result<Option<Query>> {
        let targets = self.targets(scope)?;
        let queries = targets.iter().filter_map(|target| query(target).transpose());
        let queries = queries.collect::<Result<Vec<_>>>()?;
        let is_blank = queries.is_empty() && !targets.is_empty();
        self.unless_blank((!is_blank).then(|| dis_max(queries, self.search.tie_breaker)))
    }

    /// A search leaves out a part that has no terms. A key's filter would then hide fewer rows.
    pub fn unless_blank(&self, part: Option<Query>) -> Result<Option<Query>> {
        if part.is_none() && self.context.is_of_key {
            refuse!(
                "a part of a query string in the key's filter has no terms, so it would hide no row; \
                 give it a value, or leave it out"
            );
        }
        Ok(part)
    }
}
