//! Writing JSON text, and values in the forms that the specification gives them.
//!
//! Responses are written straight into a string. A tree of JSON values would cost more than many a
//! search, and could not hold a sum of sixty digits or a score's shortest form.

use std::fmt::{Debug, Display, Write};

use snapdex_schema::{FieldType, Value};
use snapdex_segment::number_to_double;

use crate::metric_state::MetricValue;

/// Writes JSON text, and inserts the commas.
#[derive(Default)]
pub(crate) struct JsonWriter(String);

impl JsonWriter {
    pub fn with_capacity(size_bytes: usize) -> Self {
        JsonWriter(String::with_capacity(size_bytes))
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }

    pub fn finish(self) -> String {
        self.0
    }

    #[inline]
    fn separate(&mut self) {
        if !matches!(self.0.as_bytes().last(), None | Some(b'{' | b'[' | b':')) {
            self.0.push(',');
        }
    }

    /// A value that prints as JSON already.
    pub fn raw(&mut self, value: impl Display) {
        self.separate();
        write!(self.0, "{value}").expect("a string takes any text");
    }

    /// Text that is JSON already.
    #[inline]
    pub fn text(&mut self, json: &str) {
        self.separate();
        self.0.push_str(json);
    }

    #[inline]
    pub fn integer(&mut self, number: impl itoa::Integer) {
        self.text(itoa::Buffer::new().format(number));
    }

    #[inline(always)]
    pub fn string(&mut self, text: &str) {
        if is_plain(text) { self.plain_string(text) } else { self.escaped_string(text) }
    }

    #[inline(always)]
    fn plain_string(&mut self, text: &str) {
        self.separate();
        self.0.push('"');
        self.0.push_str(text);
        self.0.push('"');
    }

    #[cold]
    fn escaped_string(&mut self, text: &str) {
        self.raw(serde_json::Value::from(text));
    }

    /// A number as [`number_text`] gives it, which is a string if it is not finite.
    pub fn number(&mut self, text: &str) {
        if text.ends_with(|last: char| last.is_ascii_digit()) {
            self.text(text);
        } else {
            self.string(text);
        }
    }

    /// Begins a member, whose value must follow.
    #[inline(always)]
    pub fn name(&mut self, name: &str) -> &mut Self {
        self.string(name);
        self.0.push(':');
        self
    }

    /// As [`name`](Self::name), for one that [`is_plain`].
    #[inline(always)]
    pub fn plain_name(&mut self, name: &str) -> &mut Self {
        self.plain_string(name);
        self.0.push(':');
        self
    }

    pub fn object<T>(&mut self, members: impl FnOnce(&mut Self) -> T) -> T {
        self.enclose('{', members, '}')
    }

    pub fn array<T>(&mut self, elements: impl FnOnce(&mut Self) -> T) -> T {
        self.enclose('[', elements, ']')
    }

    fn enclose<T>(&mut self, open: char, inside: impl FnOnce(&mut Self) -> T, close: char) -> T {
        self.separate();
        self.0.push(open);
        let result = inside(self);
        self.0.push(close);
        result
    }
}

/// Whether a text needs no escapes. For a literal, that is computed while compiling.
#[inline(always)]
pub(crate) fn is_plain(text: &str) -> bool {
    const ONES: u64 = u64::MAX / 255;
    // Some byte's high bit is set in this if, and only if, one of the word's is under the limit.
    let under = |word: u64, limit: u8| word.wrapping_sub(ONES * u64::from(limit)) & !word;
    let is_plain_word = |word: &[u8; 8]| {
        let word = u64::from_le_bytes(*word);
        let equal = |byte: u8| under(word ^ (ONES * u64::from(byte)), 1);
        (under(word, b' ') | equal(b'"') | equal(b'\\')) & (ONES << 7) == 0
    };
    let bytes = text.as_bytes();
    match bytes.last_chunk() {
        Some(last) => is_plain_word(last) && bytes.as_chunks().0.iter().all(is_plain_word),
        None => bytes.iter().all(|&byte| byte >= b' ' && byte != b'"' && byte != b'\\'),
    }
}

/// A column's number, as a key or a sort value.
pub(crate) fn number_text(number: i128, field: FieldType) -> String {
    match field.is_double() {
        true => double_text(number_to_double(number as i64)),
        false if number == Value::DECIMAL_NAN => "NaN".into(),
        false => exact_text(itoa::Buffer::new().format(number), field),
    }
}

pub(crate) fn metric_value_text(metric_value: &MetricValue, field: FieldType) -> String {
    match metric_value {
        MetricValue::Count(count) => count.to_string(),
        MetricValue::Exact(units) => match i64::try_from(units) {
            Ok(units) => exact_text(itoa::Buffer::new().format(units), field),
            Err(_) => exact_text(&units.to_string(), field),
        },
        MetricValue::Double(number) => number_text(*number, FieldType::Double),
    }
}

pub(crate) fn score_text(score: f32) -> String {
    if score.is_finite() { float_text(score) } else { double_text(score.into()) }
}

pub(crate) fn double_text(double: f64) -> String {
    match double {
        f64::INFINITY => "Infinity".into(),
        f64::NEG_INFINITY => "-Infinity".into(),
        _ => float_text(double),
    }
}

/// A decimal keeps all its digits, and a date only those that it needs.
fn exact_text(units: &str, field: FieldType) -> String {
    let scale = usize::from(field.printed_scale());
    let (sign, digits) = units.split_at(usize::from(units.starts_with('-')));
    let mut text = String::with_capacity(units.len() + scale + 2);
    text.push_str(sign);
    // There is always a digit before the point.
    text.extend(std::iter::repeat_n('0', (scale + 1).saturating_sub(digits.len())));
    text.push_str(digits);
    let point = text.len() - scale;
    if field == FieldType::Date {
        text.truncate(text.trim_end_matches('0').len().max(point));
    }
    if point < text.len() {
        text.insert(point, '.');
    }
    text
}

/// The shortest text that reads back as the same finite number.
fn float_text(number: impl Debug) -> String {
    // `format!` would grow its string two or three times.
    let mut text = String::with_capacity(32);
    write!(text, "{number:?}").expect("a string takes any text");
    text
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_string_is_as_the_library_writes_it(text in "[ !#\\[\\]aé\u{7f}\u{a2}]{0,20}[\0\u{1f}\"\\\\]?[a é]{0,12}") {
            let mut json = JsonWriter::default();
            json.string(&text);
            let expected = serde_json::to_string(&text).unwrap();
            prop_assert_eq!(is_plain(&text), expected.len() == text.len() + 2);
            prop_assert_eq!(json.finish(), expected);
        }
    }

    #[test]
    fn exact_numbers_have_their_own_digits() {
        let decimal = FieldType::ScaledFloat { scale: 2, scaling_factor: 100.0 };
        let texts = |numbers: [i128; 4], field| numbers.map(|number| number_text(number, field));
        assert_eq!(texts([1250, 0, -5, -100], decimal), ["12.50", "0.00", "-0.05", "-1.00"]);
        assert_eq!(texts([10_000, 0, -500, 1250], FieldType::Date), ["10", "0", "-0.5", "1.25"]);
    }
}
