//! Which columns an expression can name.

use snapdex_rows::{Column, Schema, SqlState};

use crate::error::{Error, Result};
use crate::expr::{Expr, ExprKind};
use crate::plan::Field;
use crate::scheduling::{LIST_ITEM_BYTES, count_work};
use crate::value::Type;

/// The relations in scope. The input row of an expression is their columns, concatenated.
#[derive(Default)]
pub(super) struct Scope {
    relations: Vec<(String, Vec<Field>)>,
    /// The ordinal of the primary key, if the rows are a table's.
    pub key: Option<usize>,
}

impl Scope {
    pub fn of(name: String, fields: Vec<Field>) -> Scope {
        Scope { relations: vec![(name, fields)], key: None }
    }

    pub fn of_table(schema: &Schema, alias: Option<String>) -> Scope {
        let name = alias.unwrap_or_else(|| schema.name.clone());
        Scope { key: Some(schema.key), ..Scope::of(name, fields(schema)) }
    }

    pub fn followed_by(mut self, name: &str, fields: Vec<Field>) -> Scope {
        self.relations.push((name.into(), fields));
        self
    }

    pub fn field(&self, ordinal: usize) -> Option<&Field> {
        self.relations.iter().flat_map(|(_, fields)| fields).nth(ordinal)
    }

    /// The columns of one relation, or of all.
    pub fn columns(&self, relation: Option<&str>) -> Result<impl Iterator<Item = (Expr, &Field)>> {
        if let Some(name) = relation.filter(|name| self.relations.iter().all(|r| r.0 != *name)) {
            return Err(SqlState::UNDEFINED_TABLE
                .because(format!("missing FROM-clause entry for table \"{name}\"")));
        }
        let all = self.relations.iter().flat_map(|(name, all)| all.iter().map(move |f| (name, f)));
        Ok(all
            .enumerate()
            .filter(move |(_, (name, _))| relation.is_none_or(|wanted| wanted == *name))
            .map(|(ordinal, (_, field))| {
                (Expr::leaf(ExprKind::Column(ordinal), field.kind), field)
            }))
    }

    pub fn has(&self, name: &str) -> bool {
        self.relations.iter().flat_map(|(_, fields)| fields).any(|field| field.name == name)
    }

    pub fn column(&self, relation: Option<&str>, name: &str) -> Result<Expr> {
        let width: usize = self.relations.iter().map(|(_, fields)| fields.len()).sum();
        count_work(width * LIST_ITEM_BYTES)?;
        let mut found = self.columns(relation)?.filter(|(_, field)| field.name == name);
        match (found.next(), found.next()) {
            (Some((column, _)), None) => Ok(column),
            (Some(_), Some(_)) => Err(SqlState::AMBIGUOUS_COLUMN
                .because(format!("column reference \"{name}\" is ambiguous"))),
            (None, _) => Err(no_column(name)),
        }
    }
}

pub(super) fn field(column: &Column) -> Field {
    let (kind, modifier) = Type::of_column(column.kind);
    Field { name: column.name.clone(), kind, modifier }
}

pub(super) fn fields(schema: &Schema) -> Vec<Field> {
    schema.columns.iter().map(field).collect()
}

pub(super) fn no_column(name: &str) -> Error {
    SqlState::UNDEFINED_COLUMN.because(format!("column \"{name}\" does not exist"))
}
