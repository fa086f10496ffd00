//! `_ignored`: for each row, the names of the fields that have left out one of its values.
//!
//! It is a keyword with no origin, which only a mapping with a `geo_point` or with fields inside JSON
//! has. A request must name it in full, since it is not among the [searchable](Mapping::searchable) fields.

use crate::{Column, Field, FieldId, FieldType, Mapping};

impl Mapping {
    /// The field's name.
    pub const IGNORED: &str = "_ignored";

    /// The field's id, if the mapping has it.
    pub fn ignored_field(&self) -> Option<FieldId> {
        self.iter().find(|(_, field)| field.lists_ignored()).map(|(id, _)| id)
    }

    /// The fields that `_ignored` can name. It tells nothing of a column that `_source` excludes.
    pub fn ignorable_fields(&self) -> impl Iterator<Item = &Field> {
        self.fields.iter().filter(|field| {
            field.can_leave_out(&self.columns)
                && field.options.shingle_size < 2
                && field.origins.iter().all(|it| !self.hidden_columns.contains(&it.column))
        })
    }

    /// Adds the field if it is needed, unless a column's own field has that name.
    pub(crate) fn add_ignored_field(&mut self) {
        let is_needed = self.fields.iter().any(|field| field.can_leave_out(&self.columns));
        if is_needed && self.find(Self::IGNORED).is_none() {
            self.fields.push(Field::new(Self::IGNORED, FieldType::Keyword).multi_valued());
        }
    }
}

impl Field {
    fn can_leave_out(&self, columns: &[Column]) -> bool {
        self.coerces(columns) || self.kind == FieldType::GeoPoint
    }

    /// Whether it is [`_ignored`](Mapping::IGNORED).
    #[inline]
    pub fn lists_ignored(&self) -> bool {
        self.origins.is_empty() && self.kind == FieldType::Keyword && self.name == Mapping::IGNORED
    }
}
