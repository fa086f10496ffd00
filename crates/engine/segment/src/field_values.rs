//! Reads one field's original values, to reconstruct rows.
//!
//! A page of hits is a few hundred values, and reading each takes a chain of two or three cache
//! misses. Row by row, the misses would come one after another. So a caller first
//! [prefetches](FieldValueReader::prefetch) the first link of every chain, for all fields and docs,
//! then the second link, and so on. The misses of each step then overlap.

use std::borrow::Cow;

use snapdex_schema::{FieldType, Value};

use crate::column::{KeywordColumn, LengthColumn, NumericColumn, StoredText, text_of, value_of};
use crate::ids::{Doc, Ordinal};
use crate::paging::{is_paging, prefetch_pages};
use crate::simd::prefetch;
use crate::terms::TermDictionary;

const FEW_TERMS: u32 = 256;

/// Reads the values of one field of one part.
#[derive(Clone, Copy)]
pub struct FieldValueReader<'a>(pub(crate) ValueStorage<'a>);

#[derive(Clone, Copy)]
pub(crate) enum ValueStorage<'a> {
    Numbers(NumericColumn<'a>, FieldType),
    /// If the text is not stored, no doc is said to have any.
    Text(LengthColumn<'a>, StoredText<'a>),
    Keyword(KeywordColumn<'a>, TermDictionary<'a>),
    Array(LengthColumn<'a>, KeywordColumn<'a>, TermDictionary<'a>),
}

/// A value, with its text borrowed.
pub enum BorrowedValue<'a, Elements> {
    /// NULL, or a value of any type that is not text.
    Plain(Value),
    /// A text or a keyword.
    Text(Cow<'a, str>),
    /// An array's keywords and NULLs.
    Array(Elements),
}

impl<'a> FieldValueReader<'a> {
    /// The longest chain of loads that leads to a value.
    pub const LINKS: usize = 3;

    /// Prefetches one link of the chain to each doc's value. Prefetch the earlier links first.
    pub fn prefetch(&self, docs: &[Doc], link: usize) {
        let places = docs.iter().map(|doc| doc.index());
        match (&self.0, link) {
            (ValueStorage::Numbers(numbers, _), 0) => {
                places.for_each(|at| numbers.low.prefetch(at))
            }
            (ValueStorage::Text(_, stored), 0) => {
                places.for_each(|at| stored.texts.spans.prefetch(at))
            }
            // Stored text is the first data to be evicted from memory, so let its disk reads
            // overlap too.
            (ValueStorage::Text(_, stored), 1) if docs.len() > 1 && is_paging() => {
                places.for_each(|at| prefetch_pages(stored.texts.get(at)));
            }
            (ValueStorage::Text(_, stored), 1) => {
                places.for_each(|at| prefetch::<2>(stored.texts.get(at)))
            }
            (ValueStorage::Keyword(keywords, _), 0) => {
                places.for_each(|at| keywords.codes.prefetch(at))
            }
            (ValueStorage::Array(_, KeywordColumn { spans: Some(spans), .. }, _), 0) => {
                places.for_each(|at| spans.prefetch(at));
            }
            (ValueStorage::Array(_, KeywordColumn { spans: Some(spans), codes, .. }, _), 1) => {
                places.for_each(|at| codes.prefetch(spans.end(at).saturating_sub(1)));
            }
            // If there are few terms, most are in the cache already.
            (
                ValueStorage::Keyword(keywords, terms) | ValueStorage::Array(_, keywords, terms),
                2,
            ) if terms.len() > FEW_TERMS => {
                let touch = |ordinal| prefetch::<1>(terms.bytes(ordinal));
                docs.iter().for_each(|&doc| keywords.each(doc, touch));
            }
            _ => {}
        }
    }

    /// The doc's value. A text that must be decompressed is put in `buffer`.
    #[inline]
    pub fn get<'b>(
        &'b self,
        doc: Doc,
        buffer: &'b mut Vec<u8>,
    ) -> BorrowedValue<'b, impl Iterator<Item = Option<Cow<'b, str>>>> {
        let cell = match &self.0 {
            ValueStorage::Numbers(numbers, kind) => {
                numbers.get(doc).map(|number| BorrowedValue::Plain(value_of(number, *kind)))
            }
            ValueStorage::Text(lengths, stored) => {
                lengths.has(doc).then(|| BorrowedValue::Text(text_of(stored.get(doc, buffer))))
            }
            ValueStorage::Keyword(keywords, terms) => {
                keywords.first(doc).map(|ordinal| BorrowedValue::Text(terms.text(ordinal)))
            }
            ValueStorage::Array(lengths, keywords, terms) => lengths.has(doc).then(|| {
                let ordinals = keywords.elements(doc).map(|element| element.ordinal);
                BorrowedValue::Array(
                    ordinals.map(|at| (at != Ordinal::NULL).then(|| terms.text(at))),
                )
            }),
        };
        cell.unwrap_or(BorrowedValue::Plain(Value::Null))
    }

    /// The doc's value, owned.
    pub fn value(&self, doc: Doc) -> Value {
        match self.get(doc, &mut Vec::new()) {
            BorrowedValue::Plain(value) => value,
            BorrowedValue::Text(text) => Value::Text(text.into_owned()),
            BorrowedValue::Array(texts) => {
                Value::Texts(texts.map(|it| it.map(Cow::into_owned)).collect())
            }
        }
    }
}
