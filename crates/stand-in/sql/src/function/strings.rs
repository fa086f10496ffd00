//! Functions of text. As under PostgreSQL's C locale, only ASCII letters have a case.

use super::{Function, function};
use crate::error::{Result, SqlState};
use crate::scheduling::count_work;
use crate::value::Type::{Bool, Int4, Text};
use crate::value::Value;

/// The longest text, or largest array, that a function builds.
const MAX_VALUE_BYTES: usize = 64 << 20;
const LIKE_STEPS_PER_COUNT: usize = 16 << 10;

const VERSION: &str = concat!("PostgreSQL 15.0 (Snapdex stand-in ", env!("CARGO_PKG_VERSION"), ")");

pub(super) static FUNCTIONS: &[Function] = &[
    function("||", &[Text, Text], Text, |x, _| {
        check_size(x[0].text().len() + x[1].text().len())?;
        Ok([x[0].text(), x[1].text()].concat().into())
    }),
    function("~~", &[Text, Text], Bool, |x, _| like(x[0].text(), x[1].text(), "\\")),
    function("~~", &[Text, Text, Text], Bool, |x, _| like(x[0].text(), x[1].text(), x[2].text())),
    function("lower", &[Text], Text, |x, _| Ok(x[0].text().to_ascii_lowercase().into())),
    function("upper", &[Text], Text, |x, _| Ok(x[0].text().to_ascii_uppercase().into())),
    function("length", &[Text], Int4, |x, _| Ok(length(x[0].text()).into())),
    function("octet_length", &[Text], Int4, |x, _| Ok((x[0].text().len() as i64).into())),
    function("starts_with", &[Text, Text], Bool, |x, _| {
        Ok(x[0].text().starts_with(x[1].text()).into())
    }),
    function("strpos", &[Text, Text], Int4, |x, _| {
        let before = x[0].text().split_once(x[1].text());
        Ok(before.map_or(0, |(before, _)| length(before) + 1).into())
    }),
    function("substr", &[Text, Int4], Text, |x, _| Ok(chars(&x[0], x[1].int(), i64::MAX))),
    function("substr", &[Text, Int4, Int4], Text, |x, _| match x[2].int() {
        ..0 => Err(SqlState::SUBSTRING_ERROR.because("negative substring length not allowed")),
        count => Ok(chars(&x[0], x[1].int(), x[1].int() + count)),
    }),
    function("left", &[Text, Int4], Text, |x, _| {
        let from_end = if x[1].int() < 0 { length(x[0].text()) } else { 0 };
        Ok(chars(&x[0], 1, from_end + x[1].int() + 1))
    }),
    function("right", &[Text, Int4], Text, |x, _| {
        let from_end = if x[1].int() < 0 { 0 } else { length(x[0].text()) };
        Ok(chars(&x[0], from_end - x[1].int() + 1, i64::MAX))
    }),
    function("btrim", &[Text], Text, |x, _| Ok(x[0].text().trim_matches(' ').into())),
    function("ltrim", &[Text], Text, |x, _| Ok(x[0].text().trim_start_matches(' ').into())),
    function("rtrim", &[Text], Text, |x, _| Ok(x[0].text().trim_end_matches(' ').into())),
    function("repeat", &[Text, Int4], Text, |x, _| {
        let times = x[1].int().max(0) as usize;
        check_size(x[0].text().len().saturating_mul(times))?;
        Ok(x[0].text().repeat(times).into())
    }),
    function("replace", &[Text, Text, Text], Text, |x, _| {
        let text = x[0].text();
        let from = x[1].text();
        let to = x[2].text();
        if from.is_empty() {
            return Ok(x[0].clone());
        }
        check_size(text.len() + text.matches(from).count() * to.len())?;
        Ok(text.replace(from, to).into())
    }),
    function("version", &[], Text, |_, _| Ok(VERSION.into())),
    function("current_schema", &[], Text, |_, _| Ok("public".into())),
    function("pg_is_in_recovery", &[], Bool, |_, _| Ok(false.into())),
];

/// Checks the size of a value that is about to be built, and counts it as work.
pub(super) fn check_size(bytes: usize) -> Result<()> {
    if bytes > MAX_VALUE_BYTES {
        return Err(SqlState::PROGRAM_LIMIT_EXCEEDED
            .because(format!("a value may take at most {MAX_VALUE_BYTES} bytes")));
    }
    count_work(bytes)
}

fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// The characters from `start` up to but not including `end`, counting from 1.
fn chars(text: &Value, start: i64, end: i64) -> Value {
    let before = |ordinal: i64| (ordinal.max(1) - 1) as usize;
    text.text().chars().take(before(end)).skip(before(start)).collect::<String>().into()
}

/// Matches a LIKE pattern by greedy wildcard matching. It backtracks only to the latest `%`. That
/// is enough, because the latest `%` can skip any text that a longer match of an earlier one could.
fn like(text: &str, pattern: &str, escape: &str) -> Result<Value> {
    let invalid = |message| SqlState::INVALID_ESCAPE_SEQUENCE.because(message);
    if length(escape) > 1 {
        return Err(invalid("invalid escape string: it must be empty or one character"));
    }
    let escape = escape.chars().next();
    let mut text = text.chars();
    let mut pattern = pattern.chars();
    let mut retry = None;
    // The number of steps can be the product of the two lengths.
    let mut steps: usize = 0;
    loop {
        steps += 1;
        if steps.is_multiple_of(LIKE_STEPS_PER_COUNT) {
            count_work(LIKE_STEPS_PER_COUNT)?;
        }
        let matches = match pattern.next() {
            None if text.as_str().is_empty() => return Ok(true.into()),
            None => false,
            next if next == escape => text.next().map_or(Ok(false), |found| {
                let unfinished = || invalid("LIKE pattern must not end with escape character");
                pattern.next().map(|wanted| wanted == found).ok_or_else(unfinished)
            })?,
            Some('%') => {
                retry = Some((text.clone(), pattern.clone()));
                true
            }
            Some('_') => text.next().is_some(),
            next => text.next() == next,
        };
        if !matches {
            let longer = retry.as_mut().and_then(|retry| retry.0.next().map(|_| retry.clone()));
            let Some(longer) = longer else { return Ok(false.into()) };
            (text, pattern) = longer;
        }
    }
}
