//! A doc's sort values, written as a label.

use smallvec::SmallVec;
use snapdex_query::{SortBy, SortKey};
use snapdex_schema::Mapping;
use snapdex_segment::{Doc, KeyRef, Keys, Reader};

use crate::column::{Column, KeywordColumn};
use crate::label::{Label, number_of_double};

/// Where the sort values of one part's docs come from.
pub(super) struct SortValues<'a> {
    sort: &'a [SortKey],
    pub keys: Keys<'a>,
    /// One for each sort key that is a field.
    pub columns: SmallVec<[Option<Column<'a>>; 1]>,
}

impl<'a> SortValues<'a> {
    pub fn open(sort: &'a [SortKey], mapping: &Mapping, reader: &'a Reader) -> Self {
        let columns = sort.iter().map(|key| match &key.by {
            SortBy::Field { values, .. } => Some(Column::open(values, mapping, reader)),
            SortBy::Score | SortBy::Id => None,
        });
        SortValues { sort, keys: reader.keys(), columns: columns.collect() }
    }

    /// The doc's values for the request's sort keys.
    pub fn label(&self, doc: Doc, score: f32) -> Label {
        let mut label = Label::default();
        for (key, column) in self.sort.iter().zip(&self.columns) {
            match (&key.by, column) {
                (_, Some(Column::Numbers(column))) => match column.get(doc) {
                    Some(number) => label.push_number(number, key.descending),
                    None => label.push_null(key.nulls),
                },
                (_, Some(Column::Keywords(column))) => match chosen_text(column, doc, key) {
                    Some(text) => label.push_text(text, key.descending),
                    None => label.push_null(key.nulls),
                },
                (SortBy::Id, _) => self.push_key(&mut label, doc, key.descending),
                _ => label.push_number(number_of_double(score.into()), key.descending),
            }
        }
        label
    }

    pub fn push_key(&self, label: &mut Label, doc: Doc, descending: bool) {
        match self.keys.get(doc) {
            KeyRef::Int(key) => label.push_number(key.into(), descending),
            KeyRef::Text(key) => label.push_text(key, descending),
        }
    }
}

/// The one of a doc's keywords that it sorts by.
pub(super) fn chosen_text<'a>(
    column: &KeywordColumn<'a>,
    doc: Doc,
    key: &SortKey,
) -> Option<&'a [u8]> {
    let (largest, mut chosen) = (matches!(key.by, SortBy::Field { largest: true, .. }), None);
    column.each(&[doc], |_, ordinal| {
        let text = column.text(ordinal);
        if chosen.is_none_or(|chosen| (text > chosen) == largest) {
            chosen = Some(text);
        }
    });
    chosen
}
