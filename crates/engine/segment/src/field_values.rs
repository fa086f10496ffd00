//! Reads one field's original values, to reconstruct rows.

use std::borrow::Cow;

use snapdex_schema::{FieldType, Value};

use crate::block_cache::BlockSet;
use crate::column::{
    KeywordColumn, LengthColumn, NumericColumn, StoredText, StringArray, text_of, value_of,
};
use crate::error::ReadError;
use crate::ids::{Doc, Ordinal};

const FEW_TERMS: u32 = 256;

/// Reads the values of one field of one part.
#[derive(Clone, Copy)]
pub struct FieldValueReader<'a>(pub(crate) ValueStorage<'a>);

#[derive(Clone, Copy)]
pub(crate) enum ValueStorage<'a> {
    Numbers(NumericColumn<'a>, FieldType),
    /// If the text is not stored, no doc is said to have any.
    Text(LengthColumn<'a>, StoredText<'a>),
    Keyword(KeywordColumn<'a>, TermTexts<'a>),
    Array(LengthColumn<'a>, KeywordColumn<'a>, TermTexts<'a>),
}

/// The part of a dictionary that gives the text of an ordinal.
#[derive(Clone, Copy)]
pub(crate) struct TermTexts<'a> {
    pub len: u32,
    pub texts: StringArray<'a>,
}

impl<'a> TermTexts<'a> {
    #[inline]
    fn text(&self, ordinal: Ordinal) -> Result<Cow<'a, str>, ReadError> {
        self.texts.get(ordinal.index()).map(text_of)
    }
}

/// One element of an array: a keyword, or NULL.
type ArrayItem<'a> = Result<Option<Cow<'a, str>>, ReadError>;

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
    /// Fetches together the values of some docs in some fields, which may be of different parts.
    ///
    /// Reading a value takes a chain of up to four loads. Row by row, their misses would come one
    /// after another. So this takes the first link of every chain, then the second, and so on.
    pub fn prefetch_all<'r>(
        wanted: impl Iterator<Item = (&'r Self, &'r [Doc])> + Clone,
    ) -> Result<(), ReadError>
    where
        'a: 'r,
    {
        const LINKS: usize = 4;
        let mut blocks = BlockSet::default();
        for link in 0..LINKS {
            wanted.clone().try_for_each(|(field, docs)| field.prefetch(docs, link, &mut blocks))?;
            blocks.load()?;
        }
        Ok(())
    }

    /// Announces one link of the chain to each doc's value. Load the earlier links first.
    fn prefetch(
        &self,
        docs: &[Doc],
        link: usize,
        blocks: &mut BlockSet<'a>,
    ) -> Result<(), ReadError> {
        let mut places = docs.iter().map(|doc| doc.index());
        match (&self.0, link) {
            (ValueStorage::Numbers(numbers, _), 0) => {
                places.for_each(|at| numbers.low.prefetch(at, blocks));
            }
            (ValueStorage::Text(_, stored), 0) => {
                places.for_each(|at| stored.texts.spans.prefetch(at, blocks));
            }
            (ValueStorage::Text(_, stored), 1) => {
                places.try_for_each(|at| stored.texts.prefetch(at, blocks))?;
            }
            (ValueStorage::Keyword(keywords, _), 0) => {
                places.for_each(|at| keywords.codes.prefetch(at, blocks));
            }
            (ValueStorage::Array(_, KeywordColumn { spans: Some(spans), .. }, _), 0) => {
                places.for_each(|at| spans.prefetch(at, blocks));
            }
            (ValueStorage::Array(_, KeywordColumn { spans: Some(spans), codes, .. }, _), 1) => {
                for at in places {
                    codes.prefetch(spans.end(at)?.saturating_sub(1), blocks);
                }
            }
            // If there are few terms, most are in the cache already.
            (ValueStorage::Keyword(keywords, terms), 1)
            | (ValueStorage::Array(_, keywords, terms), 2)
                if terms.len > FEW_TERMS =>
            {
                for &doc in docs {
                    keywords.each(doc, |ordinal| {
                        terms.texts.spans.prefetch(ordinal.index(), blocks);
                        Ok(())
                    })?;
                }
            }
            (ValueStorage::Keyword(keywords, terms), 2)
            | (ValueStorage::Array(_, keywords, terms), 3)
                if terms.len > FEW_TERMS =>
            {
                for &doc in docs {
                    keywords.each(doc, |ordinal| terms.texts.prefetch(ordinal.index(), blocks))?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The doc's value. A stored text is put in `buffer`.
    #[inline]
    pub fn get<'b>(
        &'b self,
        doc: Doc,
        buffer: &'b mut Vec<u8>,
    ) -> Result<BorrowedValue<'b, impl Iterator<Item = ArrayItem<'b>>>, ReadError> {
        const NULL: Value = Value::Null;
        Ok(match &self.0 {
            ValueStorage::Numbers(numbers, kind) => {
                BorrowedValue::Plain(numbers.get(doc)?.map_or(NULL, |it| value_of(it, *kind)))
            }
            ValueStorage::Text(lengths, stored) if lengths.has(doc)? => {
                stored.read(doc, buffer)?;
                BorrowedValue::Text(text_of(buffer))
            }
            ValueStorage::Keyword(keywords, terms) => match keywords.first(doc)? {
                Some(ordinal) => BorrowedValue::Text(terms.text(ordinal)?),
                None => BorrowedValue::Plain(NULL),
            },
            ValueStorage::Array(lengths, keywords, terms) if lengths.has(doc)? => {
                BorrowedValue::Array(keywords.elements(doc)?.map(|element| {
                    let ordinal = element?.ordinal;
                    (ordinal != Ordinal::NULL).then(|| terms.text(ordinal)).transpose()
                }))
            }
            ValueStorage::Text(..) | ValueStorage::Array(..) => BorrowedValue::Plain(NULL),
        })
    }

    /// The doc's value, owned.
    pub fn value(&self, doc: Doc) -> Result<Value, ReadError> {
        Ok(match self.get(doc, &mut Vec::new())? {
            BorrowedValue::Plain(value) => value,
            BorrowedValue::Text(text) => Value::Text(text.into_owned()),
            BorrowedValue::Array(texts) => {
                let texts = texts.map(|text| Ok(text?.map(Cow::into_owned)));
                Value::Texts(texts.collect::<Result<_, ReadError>>()?)
            }
        })
    }
}
