//! `query_string`: the syntax of Lucene's classic query parser.
//!
//! `AND` and `OR` have no precedence. Each only marks the clauses beside it as required or optional.

use serde_json::{Value, json};
use snapdex_schema::Result;

use super::leaves::{LeafBuilder, OPTIONS, Scope, check_depth};
use super::lexer::{self, Token, unescape};
use crate::options::{JsonOptions, flag, text};
use crate::parse::clauses::{self, boosted, constant, times, with_minimum};
use crate::parse::field::ParseContext;
use crate::parse::full_text_queries::FieldList;
use crate::parse::fuzziness::Fuzziness;
use crate::parse::pattern_queries::check_rewrite;
use crate::parse::{key_filter, query};
use crate::{Bool, Query};

const OWN_OPTIONS: &str = "default_field type tie_breaker quote_analyzer phrase_slop fuzziness \
    allow_leading_wildcard time_zone rewrite max_determinized_states enable_position_increments \
    escape";

pub fn parse(context: &ParseContext, body: &Value, boost: f32) -> Result<Query> {
    let options = JsonOptions::among("query_string", body, &[OPTIONS, OWN_OPTIONS])?;
    options.only("enable_position_increments", "true")?;
    options.only("escape", "false")?;
    check_rewrite(options)?;
    let leaves = LeafBuilder::new(context, options)?;
    let (name, patterns) = match (options.read("default_field", text)?, options.list("fields")) {
        (name, []) => (Some(name.unwrap_or("*")), options.list("default_field")),
        (None, patterns) => (None, patterns),
        _ => refuse!("[query_string] takes [default_field] or [fields], not both"),
    };
    let fields = &FieldList::new(context, patterns)?;
    let tokens = match lexer::tokens(leaves.text) {
        Ok(tokens) => tokens,
        Err(rest) => return syntax_error(&format!("cannot be read from [{rest:.40}] on")),
    };
    let mut parser = Parser {
        leaves,
        rest: &tokens,
        fuzziness: Fuzziness::read(options)?.unwrap_or(Fuzziness::AUTO),
        allows_leading_wildcard: options.read("allow_leading_wildcard", flag)? != Some(false),
    };
    let query = parser.group(name, Scope { fields, boost: boosted(options, boost)? }, 0)?;
    if !parser.rest.is_empty() {
        return syntax_error("closes a bracket that is not open");
    }
    parser.leaves.finish(query)
}

fn syntax_error<T>(problem: &str) -> Result<T> {
    refuse!(
        "the text of [query_string] {problem}; escape operators with a backslash, or use \
         [simple_query_string]"
    )
}

struct Parser<'a> {
    leaves: LeafBuilder<'a>,
    rest: &'a [Token<'a>],
    fuzziness: Fuzziness,
    allows_leading_wildcard: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Occur {
    Must,
    Should,
    MustNot,
}

/// In each method, `name` is the field or pattern that `scope` stands for, if there is just one.
impl<'a> Parser<'a> {
    /// Reads clauses up to a closing bracket or the end. The query is `None` if they have no terms.
    fn group(&mut self, name: Option<&str>, scope: Scope, depth: usize) -> Result<Option<Query>> {
        check_depth(depth)?;
        let needs_all = self.leaves.search.needs_all_words;
        let default = if needs_all { Occur::Must } else { Occur::Should };
        let mut clauses: Vec<(Occur, Query)> = Vec::new();
        let first_token = self.rest.len();
        let mut starts_plainly = false;
        while !matches!(self.rest, [] | [Token::Close, ..]) {
            let is_first = self.rest.len() == first_token;
            if let Some(words) = self.run_of_words(name) {
                let query = self.word(name, scope, &words)?;
                starts_plainly |= is_first && query.is_some();
                match query {
                    Some(Query::Bool(it)) => {
                        clauses
                            .extend(it.must.into_iter().chain(it.should).map(|it| (default, it)));
                    }
                    query => clauses.extend(query.map(|query| (default, query))),
                }
                continue;
            }
            let conjunction = self.next_if(|it| !is_first && matches!(it, Token::And | Token::Or));
            let modifier = self.next_if(|it| matches!(it, Token::Plus | Token::Not));
            let of_conjunction = match conjunction {
                Some(Token::And) => Some(Occur::Must),
                Some(_) if needs_all => Some(Occur::Should),
                _ => None,
            };
            if let Some((before, _)) = clauses.last_mut().filter(|it| it.0 != Occur::MustNot) {
                *before = of_conjunction.unwrap_or(*before);
            }
            let occur = match modifier {
                Some(Token::Not) => Occur::MustNot,
                Some(_) => of_conjunction.unwrap_or(Occur::Must),
                None => of_conjunction.unwrap_or(default),
            };
            let query = self.clause(name, scope, depth)?;
            starts_plainly |= is_first && modifier.is_none() && query.is_some();
            clauses.extend(query.map(|query| (occur, query)));
        }
        if clauses.len() <= usize::from(starts_plainly) {
            return Ok(clauses.pop().map(|(_, query)| query));
        }
        join(clauses).map(Some)
    }

    /// Takes two or more words that no operator touches. They are analysed together, so that a
    /// synonym or a keyword can have several.
    fn run_of_words(&mut self, name: Option<&str>) -> Option<String> {
        use Token::{And, Boost, Colon, Or, Tilde, Wildcard, Word};
        let words = (0..).map_while(|at| match self.rest[at..] {
            [_, And | Or | Colon | Boost(_) | Tilde(_) | Wildcard("*"), ..] => None,
            [Word(word), ..] if name != Some("_id") => Some(unescape(word)),
            _ => None,
        });
        let words = Some(Vec::from_iter(words)).filter(|words| words.len() > 1)?;
        self.rest = &self.rest[words.len()..];
        Some(words.join(" "))
    }

    /// Reads a term or a pair of brackets, and any field before it.
    fn clause(&mut self, name: Option<&str>, scope: Scope, depth: usize) -> Result<Option<Query>> {
        let [Token::Word(name) | Token::Wildcard(name @ "*"), Token::Colon, ref rest @ ..] =
            *self.rest
        else {
            return self.operand(name, scope, depth);
        };
        self.rest = rest;
        let name = unescape(name);
        let context = self.leaves.context;
        let is_unknown = !name.contains('*') && context.is_unmapped(&name)?;
        let is_special =
            matches!(&*name, "_id" | "_exists_") || rest.first() == Some(&Token::Wildcard("*"));
        let fields = &match is_special || (is_unknown && self.leaves.lenient) {
            true => FieldList::default(),
            false => FieldList::new(context, &[json!(name)])?,
        };
        self.operand(Some(&name), Scope { fields, ..scope }, depth)
    }

    fn operand(&mut self, name: Option<&str>, scope: Scope, depth: usize) -> Result<Option<Query>> {
        let mut open = 0;
        let end = self.rest.iter().position(|token| {
            open += i32::from(*token == Token::Open) - i32::from(*token == Token::Close);
            open <= 0
        });
        let Some(end) = end else { return syntax_error("ends too soon") };
        let (operand, suffixes) = self.rest.split_at(end + 1);
        let takes_tilde = !matches!(operand[0], Token::Open | Token::Range(_));
        let (boost, tilde, after) = match *suffixes {
            [Token::Boost(boost), Token::Tilde(tilde), ref after @ ..]
            | [Token::Tilde(tilde), Token::Boost(boost), ref after @ ..]
                if takes_tilde =>
            {
                (boost, Some(tilde), after)
            }
            [Token::Tilde(tilde), ref after @ ..] if takes_tilde => (1.0, Some(tilde), after),
            [Token::Boost(boost), ref after @ ..] => (boost, None, after),
            _ => (1.0, None, suffixes),
        };
        let scope = Scope { boost: times(scope.boost, boost)?, ..scope };
        let query = match operand {
            [Token::Open, inside @ .., Token::Close] if !inside.is_empty() => {
                self.rest = inside;
                self.group(name, scope, depth + 1)
            }
            _ => self.term(name, scope, operand[0], tilde),
        };
        self.rest = after;
        query
    }

    fn term(
        &self,
        name: Option<&str>,
        scope: Scope,
        token: Token,
        tilde: Option<&str>,
    ) -> Result<Option<Query>> {
        let leaves = &self.leaves;
        match (token, tilde, name) {
            // It is judged before its escapes are removed, since a key may begin with such a sign.
            (Token::Word(word), _, Some("_id")) if word.starts_with(['<', '>']) => {
                syntax_error("cannot compare [_id], but can compare the field of the key's column")
            }
            (Token::Word(word) | Token::Sign(word), None, _)
            | (Token::Quoted(word), _, Some("_id" | "_exists_")) => {
                self.word(name, scope, &unescape(word))
            }
            (Token::Wildcard("*"), _, Some(name)) => {
                leaves.context.clauses.spend(1)?;
                let filter =
                    if name == "*" { Query::All } else { clauses::exists(leaves.context, name)? };
                Ok(Some(constant(filter, scope.boost)))
            }
            (_, _, Some(name @ ("_id" | "_exists_"))) => {
                syntax_error(&format!("needs a plain value after [{name}]"))
            }
            (Token::Word(word) | Token::Sign(word), Some(tilde), _) => {
                let fuzziness =
                    if tilde.is_empty() { self.fuzziness } else { Fuzziness::parse(tilde)? };
                let word = unescape(word);
                leaves.fuzzy(scope, &word, fuzziness.max_edits(&word))
            }
            (Token::Quoted(words), ..) => {
                let slop = tilde.and_then(|it| it.parse::<f32>().ok()).map(|it| it as u32);
                leaves.phrase(scope, &unescape(words), slop.unwrap_or(leaves.search.slop))
            }
            (Token::Prefix(start), ..) => leaves.prefix(scope, &unescape(start)),
            (Token::Wildcard(pattern), ..) => {
                if pattern != "*"
                    && pattern.starts_with(['*', '?'])
                    && !self.allows_leading_wildcard
                {
                    refuse!(
                        "[{pattern}] starts with a wildcard, and [allow_leading_wildcard] is false"
                    );
                }
                leaves.wildcard(scope, pattern)
            }
            (Token::Regexp(pattern), ..) => leaves.regexp(scope, pattern),
            (Token::Range(ends), ..) => {
                let texts = ends.map(|(text, _)| unescape(text));
                leaves.range(scope, [0, 1].map(|end| Some((texts[end].as_str(), ends[end].1))))
            }
            _ => syntax_error("has an operator where a word must be"),
        }
    }

    fn word(&self, name: Option<&str>, scope: Scope, word: &str) -> Result<Option<Query>> {
        let context = self.leaves.context;
        let filter = match (name, word.split_at_checked(1)) {
            (Some("_exists_"), _) => {
                key_filter::deliberate(context, clauses::exists(context, word)?)
            }
            (Some("_id"), _) => query::ids(context, &[word.into()])?,
            (Some(_), Some((sign @ ("<" | ">"), bound))) if !bound.is_empty() => {
                let included = bound.strip_prefix('=').filter(|it| !it.is_empty());
                let end = Some((included.unwrap_or(bound), included.is_some()));
                return self
                    .leaves
                    .range(scope, if sign == ">" { [end, None] } else { [None, end] });
            }
            _ => return self.leaves.words(scope, word),
        };
        context.clauses.spend(1)?;
        Ok(Some(constant(filter, scope.boost)))
    }

    fn next_if(&mut self, is_wanted: impl Fn(Token) -> bool) -> Option<Token<'a>> {
        let (&first, rest) = self.rest.split_first().filter(|(first, _)| is_wanted(**first))?;
        self.rest = rest;
        Some(first)
    }
}

fn join(clauses: Vec<(Occur, Query)>) -> Result<Query> {
    let mut all = Bool::default();
    for (occur, query) in clauses {
        match occur {
            Occur::Must => all.must.push(query),
            Occur::Should => all.should.push(query),
            Occur::MustNot => all.must_not.push(query),
        }
    }
    if all.must.is_empty() && all.should.is_empty() {
        all.filter.push(Query::All);
    }
    with_minimum(all, None)
}
