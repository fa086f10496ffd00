//! What a mapping's `_source` leaves out of hits: whole columns, and members of JSON columns.

use std::sync::Arc;

use snapdex_schema::{Column, ColumnId, Field, Mapping, Origin, Result};

use crate::json::read_object;
use crate::options::{JsonOptions, fits, list};
use crate::source::{SourceFilter, leads_into, source_patterns};

/// Records the `includes` and `excludes` among these options in the mapping.
pub fn apply(source: JsonOptions, mapping: &mut Mapping) -> Result<()> {
    let includes = source_patterns(source.list("includes"))?;
    let excludes = source_patterns(source.list("excludes"))?;
    for (id, column) in (0..).map(ColumnId).zip(&mapping.columns) {
        let mut of_columns = Vec::new();
        for &pattern in &excludes {
            let path = pattern.strip_prefix(&column.name).and_then(|it| it.strip_prefix('.'));
            match path.filter(|path| column.kind.is_json() && !path.is_empty()) {
                None => of_columns.push(pattern),
                Some(_) if mapping.hidden_members().any(|it| it == pattern) => {}
                Some(path) => {
                    let origin = Origin { column: id, path: path.into() };
                    mapping.fields.push(Field::hidden_member(pattern, origin));
                }
            }
        }
        // A column that was JSON may have become text, which has the hidden members in it.
        let is_of_member = |pattern: &&str| {
            let columns = mapping.columns.iter().map(|it| &it.name);
            let mut names = columns.chain(mapping.fields.iter().map(|it| &it.name));
            leads_into(pattern, &column.name) && !names.any(|name| fits(pattern, name))
        };
        if !column.kind.is_json() && of_columns.iter().any(is_of_member) {
            of_columns.push(&column.name);
        }
        match Arc::new(SourceFilter::new(&includes, &of_columns)).choose(id, column) {
            Some(shown) if shown.is_whole() => {}
            Some(_) => refuse!(
                "a mapping's [_source] can hide a part of [{0}] only by [excludes] that begin with [{0}.]",
                column.name
            ),
            None => mapping.hidden_columns.push(id),
        }
    }
    Ok(())
}

/// Refuses an exclusion that hides nothing, since the column that was meant would be shown. Call it for a
/// body that has just been given. A stored one may name a column that has since gone.
///
/// A pattern may be meant for later columns. The name of a field without a column is taken too, since
/// that is never shown.
pub fn expect_known_exclusions(columns: &[Column], body: &str) -> Result<()> {
    let body = read_object(body)?;
    let Some(mappings) = body.get("mappings") else { return Ok(()) };
    let is_known = |name: &str| {
        let is_of =
            |it: &Column| it.name == name || it.kind.is_json() && leads_into(name, &it.name);
        name.contains('*')
            || columns.iter().any(is_of)
            || mappings["properties"].get(name).is_some()
    };
    let mut names = list(&mappings["_source"]["excludes"]).iter().filter_map(|it| it.as_str());
    if let Some(name) = names.find(|name| !is_known(name)) {
        refuse!("[_source] excludes [{name}], but the table has no such column");
    }
    Ok(())
}
