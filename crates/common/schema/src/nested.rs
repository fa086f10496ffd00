//! `nested`: JSON objects that are searched one at a time.
//!
//! Each object at a nested path is a *child* of its row. The fields under the path have their values
//! for each child, so "red and size M" can be asked of one variant and not of a whole listing.

use serde::{Deserialize, Serialize};

use crate::{FieldId, Mapping, Origin, json};

/// A place in a JSON column whose objects are children.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Nested {
    /// Its whole name, which is the `path` of a request.
    pub name: String,
    /// Where the objects are.
    pub origin: Origin,
}

/// A nested path's index in its mapping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NestedId(pub u8);

/// What is being matched or counted: the children at a path, or else rows.
pub type Scope = Option<NestedId>;

impl NestedId {
    /// The id as an array index.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl Nested {
    /// The most in one mapping.
    pub const MAX_PATHS: usize = 100;

    /// The JSON text of each child in a value of the column, in order.
    pub fn children<'a>(&self, column: &'a str) -> Vec<&'a str> {
        let mut children = Vec::new();
        let mut add =
            |value| children.extend(json::elements(value).filter(|it| it.starts_with('{')));
        match self.origin.path.as_str() {
            "" => add(column),
            path => json::visit(&json::objects(column), path, &mut add),
        }
        children
    }

    /// The path from a child to a place in the row, if that place is inside the children.
    pub fn path_to<'a>(&self, origin: &'a Origin) -> Option<&'a str> {
        let rest = origin.path.strip_prefix(&self.origin.path)?;
        let rest = if self.origin.path.is_empty() { rest } else { rest.strip_prefix('.')? };
        (origin.column == self.origin.column && !rest.is_empty()).then_some(rest)
    }
}

impl Mapping {
    /// The nested path with this id.
    pub fn path(&self, id: NestedId) -> &Nested {
        &self.nested[id.index()]
    }

    /// The ids of all the nested paths.
    pub fn paths(&self) -> impl Iterator<Item = NestedId> + use<> {
        (0..self.nested.len() as u8).map(NestedId)
    }

    /// The nested path with this name.
    pub fn find_path(&self, name: &str) -> Option<NestedId> {
        self.paths().find(|&id| self.path(id).name == name)
    }

    /// The fields that have their values for each row, or for each child at a path.
    pub fn fields_in(&self, scope: Scope) -> impl Iterator<Item = FieldId> {
        self.iter().filter(move |(_, field)| field.scope == scope).map(|(id, _)| id)
    }
}
