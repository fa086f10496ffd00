//! One field's values as they were written, for putting rows together again.
//!
//! A page of hits is a few hundred values, each behind a chain of two or three cache misses. Read
//! row by row, the misses come one after another. So a caller first [warms](Cells::warm) each field
//! for all its docs, in loops short enough for the processor to overlap their loads.

use std::borrow::Cow;
use std::hint::black_box;

use snapdex_schema::{FieldType, Value};

use crate::column::{Keywords, Lengths, Numbers, Stored, text_of, value_of};
use crate::ids::{Doc, Ordinal};
use crate::terms::Terms;

/// One field of one part.
#[derive(Clone, Copy)]
pub struct Cells<'a>(pub(crate) Kind<'a>);

#[derive(Clone, Copy)]
pub(crate) enum Kind<'a> {
    Numbers(Numbers<'a>, FieldType),
    /// If the text is not stored, no doc is said to have any.
    Text(Lengths<'a>, Stored<'a>),
    Keyword(Keywords<'a>, Terms<'a>),
    Array(Lengths<'a>, Keywords<'a>, Terms<'a>),
}

/// A value, with its text borrowed.
pub enum Cell<'a, Elements> {
    /// NULL, or a value of any type that is not text.
    Plain(Value),
    /// A text or a keyword.
    Text(Cow<'a, str>),
    /// An array's keywords and NULLs.
    Array(Elements),
}

impl<'a> Cells<'a> {
    /// Brings the values of `docs` into the cache.
    pub fn warm(&self, docs: impl Iterator<Item = Doc>) {
        let touch = |bytes: &[u8]| _ = black_box(bytes.first().copied());
        match &self.0 {
            Kind::Numbers(numbers, _) => docs.for_each(|doc| _ = black_box(numbers.narrow(doc))),
            Kind::Text(_, stored) => docs.for_each(|doc| touch(stored.texts.get(doc.index()))),
            Kind::Keyword(keywords, terms) | Kind::Array(_, keywords, terms) => {
                docs.for_each(|doc| keywords.each(doc, |ordinal| touch(terms.bytes(ordinal))));
            }
        }
    }

    /// The doc's value. A text that must be decompressed is put in `buffer`.
    #[inline]
    pub fn get<'b>(
        &'b self,
        doc: Doc,
        buffer: &'b mut Vec<u8>,
    ) -> Cell<'b, impl Iterator<Item = Option<Cow<'b, str>>>> {
        let cell = match &self.0 {
            Kind::Numbers(numbers, kind) => {
                numbers.get(doc).map(|number| Cell::Plain(value_of(number, *kind)))
            }
            Kind::Text(lengths, stored) => {
                lengths.has(doc).then(|| Cell::Text(text_of(stored.get(doc, buffer))))
            }
            Kind::Keyword(keywords, terms) => {
                keywords.first(doc).map(|ordinal| Cell::Text(terms.text(ordinal)))
            }
            Kind::Array(lengths, keywords, terms) => lengths.has(doc).then(|| {
                let ordinals = keywords.elements(doc).map(|element| element.ordinal);
                Cell::Array(ordinals.map(|at| (at != Ordinal::NULL).then(|| terms.text(at))))
            }),
        };
        cell.unwrap_or(Cell::Plain(Value::Null))
    }

    /// The doc's value, owned.
    pub fn value(&self, doc: Doc) -> Value {
        match self.get(doc, &mut Vec::new()) {
            Cell::Plain(value) => value,
            Cell::Text(text) => Value::Text(text.into_owned()),
            Cell::Array(texts) => Value::Texts(texts.map(|it| it.map(Cow::into_owned)).collect()),
        }
    }
}
