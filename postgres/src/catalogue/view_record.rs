//! What a view that is made anew must have in common with the one whose index it takes over.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use snapdex_relay::column_marks::{MarkedColumn, match_columns, restore_error};
use snapdex_schema::Result;

use crate::pg::Table;
use crate::pg::views::is_same_query;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ViewRecord {
    query: String,
    /// The columns of its tables that it reads, in conditions too. Those of a table that only unmapped
    /// columns need may have no marks.
    columns: Vec<MarkedColumn>,
    /// Digests of the bodies of the functions that it calls. A condition may be in one of those.
    functions: BTreeMap<String, u64>,
}

impl ViewRecord {
    pub fn of(view: &Table) -> ViewRecord {
        ViewRecord {
            query: view.query_text(),
            columns: view.read_columns(),
            functions: view.function_bodies(),
        }
    }

    /// Fails unless the view has this query and these functions, and reads the very same columns.
    pub fn expect_same(&self, view: &Table) -> Result<()> {
        let found = ViewRecord::of(view);
        if !is_same_query(&self.query, &found.query) {
            return Err(restore_error("the view has another query"));
        }
        let is_other = |(name, body): &(&String, &u64)| self.functions.get(*name) != Some(body);
        if let Some((name, _)) = found.functions.iter().find(is_other) {
            return Err(restore_error(&format!("the view's function {name} has another body")));
        }
        let marked = Vec::from_iter(self.columns.iter().filter(|it| it.1.is_some()).cloned());
        for ((name, _), place) in marked.iter().zip(match_columns(&marked, &found.columns)) {
            place.map_err(|it| it.error(name))?;
        }
        // The same query reads other columns if it takes whole rows.
        match found.columns.iter().find(|(name, _)| self.columns.iter().all(|it| it.0 != *name)) {
            Some((name, _)) => Err(restore_error(&format!("the view also reads [{name}]"))),
            None => Ok(()),
        }
    }
}
