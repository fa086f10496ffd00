//! Reads a field's values back from the JSON of a hit's columns.

use std::borrow::Cow;

use crate::json::{self, Members};
use crate::scalar_text::read_number;
use crate::{ColumnType, FieldId, FieldType, Mapping, Number, Origin};

/// Some columns of a row, as `_source` prints them.
pub struct PrintedRow<'a> {
    mapping: &'a Mapping,
    columns: Members<'a>,
}

impl<'a> PrintedRow<'a> {
    /// `json` is an object with a member for each column. Anything else has no values.
    pub fn new(mapping: &'a Mapping, json: &'a str) -> Self {
        PrintedRow { mapping, columns: serde_json::from_str(json).unwrap_or_default() }
    }

    /// The values of a field that is not a string, in order.
    pub fn numbers(&self, id: FieldId) -> Vec<Number> {
        let field = self.mapping.field(id);
        // A `real` is printed with fewer digits than the double that equals it.
        let is_real =
            field.whole_column().is_some_and(|it| self.mapping.column(it).kind == ColumnType::Real);
        let kind = if is_real && !field.is_multi_valued { FieldType::Float } else { field.kind };
        self.texts(id).iter().filter_map(|text| read_number(text, kind)).collect()
    }

    /// The text of each of a field's values, in order. Keywords are as the index has them.
    pub fn texts(&self, id: FieldId) -> Vec<Cow<'a, str>> {
        let field = self.mapping.field(id);
        let mut texts = Vec::new();
        let mut add = |element| texts.extend(json::scalar_text(element));
        for Origin { column, path } in &field.origins {
            let Some(value) = self.columns.get(&self.mapping.column(*column).name) else {
                continue;
            };
            match path.is_empty() {
                true => json::elements(value.get()).for_each(&mut add),
                false => json::visit(&json::objects(value.get()), path, &mut add),
            }
        }
        if !field.options.changes_values() {
            return texts;
        }
        texts.iter().filter_map(|text| self.mapping.normalized(id, text)).map(Cow::Owned).collect()
    }
}
