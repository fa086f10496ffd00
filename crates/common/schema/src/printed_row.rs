//! Reads a field's values back from the JSON of a hit's columns.

use std::borrow::Cow;

use crate::coercion::NumberReader;
use crate::json::{self, Members};
use crate::{FieldId, GeoPoint, Mapping, Number, Origin};

/// Some columns of a row, as `_source` prints them.
pub struct PrintedRow<'a> {
    mapping: &'a Mapping,
    columns: Members<'a>,
}

impl<'a> PrintedRow<'a> {
    /// `json` is an object with a member for each column. Anything else has no values.
    pub fn new(mapping: &'a Mapping, json: &'a str) -> Self {
        PrintedRow { mapping, columns: json::object(json) }
    }

    /// The values of a field that is not a string, in order.
    pub fn numbers(&self, id: FieldId) -> Vec<Number> {
        let reader = NumberReader::new(self.mapping, self.mapping.field(id));
        self.texts(id).iter().filter_map(|text| reader.read(text)).collect()
    }

    /// The values of a `geo_point`, in order.
    pub fn points(&self, id: FieldId) -> Vec<GeoPoint> {
        let mut points = Vec::new();
        self.visit(id, |value| _ = GeoPoint::find_all_in_text(value, &mut points));
        points
    }

    /// Visits the JSON values that a field reads.
    fn visit(&self, id: FieldId, mut each: impl FnMut(&'a str)) {
        for Origin { column, path } in &self.mapping.field(id).origins {
            match self.columns.get(self.mapping.column(*column).name.as_str()) {
                Some(value) if path.is_empty() => each(value.text),
                Some(value) => json::visit(value.objects(), path, &mut each),
                None => {}
            }
        }
    }

    /// The text of each of a field's values, in order. Keywords are as the index has them.
    pub fn texts(&self, id: FieldId) -> Vec<Cow<'a, str>> {
        let field = self.mapping.field(id);
        let mut texts = Vec::new();
        self.visit(id, |value| texts.extend(json::elements(value).filter_map(json::scalar_text)));
        if !field.options.changes_values() {
            return texts;
        }
        texts.iter().filter_map(|text| self.mapping.normalized(id, text)).map(Cow::Owned).collect()
    }
}
