//! A field's values in one part, as sorting and counting see them: with `missing` in place of
//! NULL, and with −0 as 0.

use std::ops::RangeInclusive;

use snapdex_query::{Range, Scalar, Values};
use snapdex_schema::{FieldType, Mapping};
use snapdex_segment::{Doc, Keywords, Numbers, Ordinal, Reader, Terms};

use crate::label::number_of;

/// What a column holds for −0.
const NEGATIVE_ZERO: i128 = -1;

/// The values of a field that is not `text`.
#[expect(
    clippy::large_enum_variant,
    reason = "it lives on the stack, and opening one must be cheap"
)]
pub(crate) enum Column<'a> {
    Numbers(NumberColumn<'a>),
    Keywords(KeywordColumn<'a>),
}

pub(crate) struct NumberColumn<'a> {
    numbers: Numbers<'a>,
    missing: Option<i128>,
    is_double: bool,
}

pub(crate) struct KeywordColumn<'a> {
    keywords: Keywords<'a>,
    terms: Terms<'a>,
    missing: Option<&'a str>,
}

impl<'a> Column<'a> {
    pub fn open(values: &'a Values, mapping: &Mapping, reader: &'a Reader) -> Self {
        if !matches!(mapping.field(values.field).kind, FieldType::Keyword { .. }) {
            return Column::Numbers(NumberColumn::open(values, mapping, reader));
        }
        Column::Keywords(KeywordColumn::open(values, reader))
    }
}

impl<'a> NumberColumn<'a> {
    pub fn open(values: &Values, mapping: &Mapping, reader: &'a Reader) -> Self {
        NumberColumn {
            numbers: reader.numbers(values.field),
            missing: values.missing.as_ref().map(number_of),
            is_double: mapping.field(values.field).kind == FieldType::Double,
        }
    }

    #[inline]
    pub fn get(&self, doc: Doc) -> Option<i128> {
        self.numbers.get(doc).map(|number| self.normal(number)).or(self.missing)
    }

    /// Replaces `numbers` with those of `docs`, if all are plain integers of 64 bits.
    pub fn gather(&self, docs: &[Doc], numbers: &mut Vec<i64>) -> bool {
        let is_plain = self.numbers.is_full() && self.numbers.is_narrow() && !self.is_double;
        if is_plain {
            self.numbers.gather(docs, numbers);
        }
        is_plain
    }

    /// Visits the docs that have a value, with their places in `docs`.
    #[inline]
    pub fn each(&self, docs: &[Doc], mut each: impl FnMut(usize, i128)) {
        const AT_ONCE: usize = 64;
        if !(self.numbers.is_full() && self.numbers.is_narrow()) {
            let values =
                docs.iter().enumerate().filter_map(|(at, &doc)| Some((at, self.get(doc)?)));
            return values.for_each(|(at, number)| each(at, number));
        }
        // Loading in a loop of its own lets the cache misses overlap, whatever `each` does.
        let mut loaded = [0; AT_ONCE];
        for (docs, first) in docs.chunks(AT_ONCE).zip((0..).step_by(AT_ONCE)) {
            for (number, &doc) in loaded.iter_mut().zip(docs) {
                *number = self.numbers.narrow(doc);
            }
            for (&number, at) in loaded[..docs.len()].iter().zip(first..) {
                each(at, self.normal(number.into()));
            }
        }
    }

    #[inline]
    fn normal(&self, number: i128) -> i128 {
        if self.is_double && number == NEGATIVE_ZERO { 0 } else { number }
    }
}

impl<'a> KeywordColumn<'a> {
    pub fn open(values: &'a Values, reader: &'a Reader) -> Self {
        KeywordColumn {
            keywords: reader.keywords(values.field),
            terms: reader.terms(values.field),
            missing: if let Some(Scalar::Text(text)) = &values.missing { Some(text) } else { None },
        }
    }

    /// Visits each value of each doc, with the doc's place in `docs`. [`Ordinal::NULL`] stands for
    /// `missing`.
    #[inline]
    pub fn each(&self, docs: &[Doc], mut each: impl FnMut(usize, Ordinal)) {
        for (at, &doc) in docs.iter().enumerate() {
            let mut has_value = false;
            self.keywords.each(doc, |ordinal| {
                has_value = true;
                each(at, ordinal);
            });
            if !has_value && self.missing.is_some() {
                each(at, Ordinal::NULL);
            }
        }
    }

    /// Replaces `ordinals` with those that [`each`](Self::each) would visit.
    pub fn gather(&self, docs: &[Doc], ordinals: &mut Vec<Ordinal>) {
        if self.keywords.is_array() && self.missing.is_some() {
            ordinals.clear();
            return self.each(docs, |_, ordinal| ordinals.push(ordinal));
        }
        self.keywords.gather_all(docs, ordinals);
        if self.missing.is_none() && ordinals.contains(&Ordinal::NULL) {
            ordinals.retain(|&ordinal| ordinal != Ordinal::NULL);
        }
    }

    /// How many ordinals there are, not counting [`Ordinal::NULL`].
    pub fn ordinals(&self) -> usize {
        self.terms.len() as usize
    }

    #[inline]
    pub fn text(&self, ordinal: Ordinal) -> &'a [u8] {
        match ordinal {
            Ordinal::NULL => self.missing.unwrap_or_default().as_bytes(),
            _ => self.terms.bytes(ordinal),
        }
    }
}

/// The numbers of a column that lie in a range.
pub(crate) fn numbers_in(range: &Range) -> RangeInclusive<i128> {
    let from = range.from.as_ref().map_or(i128::MIN, |from| *numbers_equal_to(from).start());
    match range.to.as_ref().map(|to| numbers_equal_to(to).start().checked_sub(1)) {
        None => from..=i128::MAX,
        Some(Some(last)) => from..=last,
        Some(None) => RangeInclusive::new(1, 0),
    }
}

/// The numbers of a column that equal a value: one, except that a double has two zeros.
pub(crate) fn numbers_equal_to(value: &Scalar) -> RangeInclusive<i128> {
    match (value, number_of(value)) {
        (Scalar::Double(_), 0) => NEGATIVE_ZERO..=0,
        (_, number) => number..=number,
    }
}
