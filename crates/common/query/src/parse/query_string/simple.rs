//! `simple_query_string`, whose syntax has no errors: an operator that makes no sense is skipped.

use serde_json::Value;
use snapdex_schema::Result;

use super::leaves::{LeafBuilder, OPTIONS, Scope, check_depth};
use crate::options::{JsonOptions, choice, text};
use crate::parse::clauses::{boosted, constant};
use crate::parse::field::ParseContext;
use crate::parse::full_text_queries::FieldList;
use crate::{Bool, Query};

/// Stands for the `~` after a phrase, which has a flag of its own.
const SLOP: char = '≈';
const ALL_OPERATORS: &str = "+|-*\"()\\ \t\n\r~≈";
/// Each flag, with the characters that it makes operators.
const FLAGS: [(&str, &str); 15] = [
    ("ALL", ALL_OPERATORS),
    ("-1", ALL_OPERATORS),
    ("NONE", ""),
    ("0", ""),
    ("AND", "+"),
    ("OR", "|"),
    ("NOT", "-"),
    ("PREFIX", "*"),
    ("PHRASE", "\""),
    ("PRECEDENCE", "()"),
    ("ESCAPE", "\\"),
    ("WHITESPACE", " \t\n\r"),
    ("FUZZY", "~"),
    ("NEAR", "≈"),
    ("SLOP", "≈"),
];

pub fn parse(context: &ParseContext, body: &Value, boost: f32) -> Result<Query> {
    let options = JsonOptions::among("simple_query_string", body, &[OPTIONS, "flags"])?;
    let leaves = LeafBuilder::new(context, options)?;
    let flags = options.read("flags", text)?.filter(|it| !it.is_empty()).unwrap_or("ALL");
    let flags = flags.split_terminator('|').map(|flag| choice("flags", &flag.into(), &FLAGS));
    let enabled = flags.collect::<Result<String>>()?;
    let operators = ALL_OPERATORS.matches(|it| enabled.contains(it)).collect();
    let fields = &FieldList::new(context, options.list("fields"))?;
    let scope = Scope { fields, boost: boosted(options, boost)? };
    let text = leaves.text;
    if text.trim() == "*" {
        return Ok(constant(Query::All, scope.boost));
    }
    let mut parser = Parser { leaves, scope, operators };
    let query = parser.group(text, 0)?.query;
    parser.leaves.finish(query)
}

struct Parser<'a> {
    leaves: LeafBuilder<'a>,
    scope: Scope<'a>,
    operators: String,
}

/// The clauses of one pair of brackets so far. Operators have no precedence: each joins the next
/// clause to all that came before.
#[derive(Default)]
struct Group {
    query: Option<Query>,
    depth: usize,
    /// Whether the outermost operator of the query is `+`, if this group has joined any clauses.
    is_conjunction: Option<bool>,
}

impl Parser<'_> {
    fn group(&mut self, mut text: &str, mut depth: usize) -> Result<Group> {
        let mut group = Group::default();
        let mut next_is_required = None;
        let mut is_negated = false;
        while let Some(first) = text.chars().next() {
            check_depth(depth)?;
            let rest = &text[first.len_utf8()..];
            let mut clause = Group::default();
            text = match Some(first).filter(|&it| self.is_operator(it)) {
                Some('-') => {
                    is_negated = !is_negated;
                    text = rest;
                    continue;
                }
                Some('+' | '|') if group.query.is_some() => {
                    next_is_required.get_or_insert(first == '+');
                    rest
                }
                Some('(' | '"') => match self.split_at_closing(first, rest) {
                    None => {
                        // Each bracket that is never closed has cost a pass over the text.
                        depth += usize::from(first == '(');
                        rest
                    }
                    Some(("", after)) => {
                        clause.query = self.leaves.unless_blank(None)?;
                        next_is_required = None;
                        after
                    }
                    Some((inside, after)) if first == '(' => {
                        clause = self.group(inside, depth + 1)?;
                        after
                    }
                    Some((inside, after)) => self.phrase(inside, after, &mut clause.query)?,
                },
                _ if self.ends_a_word(first) => rest,
                _ => self.word(text, &mut clause.query)?,
            };
            if let Some(mut query) = clause.query {
                if is_negated {
                    let should = vec![constant(Query::All, self.scope.boost)];
                    let all = Bool { should, minimum_should_match: 1, ..Bool::default() };
                    query = Query::Bool(Bool { must_not: vec![query], ..all });
                }
                let is_required =
                    next_is_required.take().unwrap_or(self.leaves.search.needs_all_words);
                group.add(query, clause.depth + usize::from(is_negated), is_required)?;
            }
            is_negated = false;
        }
        Ok(group)
    }

    /// Makes the query for a phrase and its slop, and returns the text after them.
    fn phrase<'t>(
        &mut self,
        inside: &str,
        after: &'t str,
        query: &mut Option<Query>,
    ) -> Result<&'t str> {
        let (slop, after) = match after.strip_prefix('~').filter(|_| self.operators.contains(SLOP))
        {
            None => (0, after),
            Some("") => (0, ""),
            Some(number) => {
                // Lucene skips the operator that ends the number.
                let (slop, after) = self.number(number);
                (slop, after.get(1..).unwrap_or_default())
            }
        };
        let words: String = self.characters(inside).map(|it| it.character).collect();
        self.leaves.search.tie_breaker = 0.0;
        *query = self.leaves.phrase(self.scope, &words, slop)?;
        Ok(after)
    }

    /// Makes the query for the word that a text starts with, and returns the text after it.
    fn word<'t>(&mut self, text: &'t str, query: &mut Option<Query>) -> Result<&'t str> {
        let mut word = String::new();
        let mut is_prefix = false;
        let mut after = "";
        for Character { at, character, is_operator } in self.characters(text) {
            if is_operator && (self.ends_a_word(character) || (character == '~' && at > 0)) {
                after = &text[at..];
                break;
            }
            is_prefix = is_operator && character == '*' && at > 0;
            word.push(character);
        }
        let edits = after.strip_prefix('~').map(|number| self.number(number));
        self.leaves.search.tie_breaker = 1.0;
        *query = match edits {
            _ if word.is_empty() => None,
            Some((edits @ 1.., _)) => self.leaves.fuzzy(self.scope, &word, edits.min(2) as u8)?,
            None if is_prefix => self.leaves.prefix(self.scope, &word[..word.len() - 1])?,
            _ => self.leaves.words(self.scope, &word)?,
        };
        Ok(edits.map_or(after, |(_, after)| after))
    }

    /// The number after a `~`, and the text after that.
    fn number<'t>(&self, text: &'t str) -> (u32, &'t str) {
        let (number, after) =
            text.split_at(text.find(|it| self.ends_a_word(it)).unwrap_or(text.len()));
        (
            if number.is_empty() { 2 } else { number.parse::<i32>().unwrap_or(0).max(0) as u32 },
            after,
        )
    }

    /// The text inside a bracket or a quote that has been opened, and that after it.
    fn split_at_closing<'t>(&self, opening: char, text: &'t str) -> Option<(&'t str, &'t str)> {
        let mut open = 1;
        let mut operators = self.characters(text).filter(|it| it.is_operator);
        let closing = operators.find(|it| {
            match (opening, it.character) {
                ('(', '(') => open += 1,
                ('(', ')') | ('"', '"') => open -= 1,
                _ => {}
            }
            open == 0
        })?;
        Some((&text[..closing.at], &text[closing.at + 1..]))
    }

    /// A text's characters, without the backslashes that escape others.
    fn characters(&self, text: &str) -> impl Iterator<Item = Character> {
        let mut characters = text.char_indices();
        std::iter::from_fn(move || {
            let (at, character) = characters.next()?;
            Some(match self.is_operator(character) {
                true if character == '\\' => {
                    Character { at, character: characters.next()?.1, is_operator: false }
                }
                is_operator => Character { at, character, is_operator },
            })
        })
    }

    fn is_operator(&self, character: char) -> bool {
        character != SLOP && self.operators.contains(character)
    }

    fn ends_a_word(&self, character: char) -> bool {
        self.is_operator(character) && !"-*~\\".contains(character)
    }
}

struct Character {
    at: usize,
    character: char,
    is_operator: bool,
}

impl Group {
    fn add(&mut self, clause: Query, depth: usize, is_required: bool) -> Result<()> {
        let mut clauses = match (self.query.take(), self.is_conjunction == Some(is_required)) {
            (None, _) => {
                *self = Group { query: Some(clause), depth, is_conjunction: None };
                return check_depth(depth);
            }
            (Some(Query::Bool(it)), true) => it.must.into_iter().chain(it.should).collect(),
            (Some(earlier), _) => {
                self.depth += 1;
                vec![earlier]
            }
        };
        clauses.push(clause);
        self.query = Some(match is_required {
            true => Query::Bool(Bool { must: clauses, ..Bool::default() }),
            false => Query::any_of(clauses),
        });
        self.is_conjunction = Some(is_required);
        self.depth = self.depth.max(depth + 1);
        check_depth(self.depth)
    }
}
