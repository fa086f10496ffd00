//! Restricting a search to the rows that the caller's policies show.
//!
//! A policy names columns and a query names fields, so the restriction is right for only one
//! generation's mapping. An answer counts only if it came from that generation.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use snapdex_mvcc::Generation;
use snapdex_query::{Body, RowCondition};
use snapdex_schema::{ErrorKind, Result, joins};

use crate::catalogue::{self, IndexDescriptor};
use crate::error::{no_index, refuse, stale};
use crate::index_projection::IndexProjection;
use crate::pg::{LockMode, Table, TableId};

const MAX_CACHED_DESCRIPTORS: usize = 256;
/// Each further attempt needs a rebuild to have committed during the last.
const MAX_ATTEMPTS: usize = 4;

thread_local! {
    /// Each table's last known index, since finding it reads all of `snapdex.indexes`.
    static DESCRIPTORS: RefCell<BTreeMap<TableId, Rc<IndexDescriptor>>> =
        const { RefCell::new(BTreeMap::new()) };
}

/// Calls `search` with the body, restricted if the table's policies apply to the current role. It must
/// return the generation that answered, and the response.
pub fn search_visible_rows(
    table: &Table,
    body: &str,
    search: impl Fn(&str) -> Result<(Generation, String)>,
) -> Result<String> {
    let base_table = restricted_base_table(table);
    let restricted = base_table.as_ref().unwrap_or(table);
    let Some(condition) = restricted.visible_rows() else { return Ok(search(body)?.1) };
    let condition = condition.unwrap_or_else(|reason| refuse_policy(table, reason));
    let body = Body::from_sql(body, Body::parse)?;
    let attempt = |index: &IndexDescriptor, restriction| {
        let (generation, response) = search(&body.clone().restricted_to(restriction).to_text())?;
        Result::Ok((generation == index.generation).then_some(response))
    };

    // A failure with the cached index may only mean that it has been replaced.
    if let Some(index) = DESCRIPTORS.with_borrow(|all| all.get(&table.id()).cloned())
        && let Ok(restriction) = restriction(restricted, &condition, &index)
        && let Some(outcome) = attempt(&index, restriction).transpose()
        && (outcome.is_ok() || read_descriptor(table)?.generation == index.generation)
    {
        return outcome;
    }
    for _ in 0..MAX_ATTEMPTS {
        let index = read_descriptor(table)?;
        let restriction = restriction(restricted, &condition, &index);
        let restriction = restriction.unwrap_or_else(|reason| refuse_policy(table, &reason));
        if let Some(response) = attempt(&index, restriction)? {
            return Ok(response);
        }
    }
    Err(ErrorKind::Unavailable.because("the index was replaced during the search; try again"))
}

/// The one table of a view whose policies apply to the current role, if there is one.
fn restricted_base_table(view: &Table) -> Option<Table> {
    match view.restricted_base_tables()[..] {
        [] => None,
        [only] if view.is_security_invoker() => Table::open(only, LockMode::Held),
        [.., last] => refuse_base_table(last),
    }
}

fn refuse_base_table(table: TableId) -> ! {
    refuse!(
        NOT_SUPPORTED,
        "this role cannot search the view, because row-level security applies to its table \"{}\"; a \
         search can obey the policies of only the root table of a security_invoker view",
        table.name().unwrap_or_default()
    );
}

fn read_descriptor(table: &Table) -> Result<Rc<IndexDescriptor>> {
    let entry = catalogue::find(table.id()).ok_or_else(|| no_index(&table.name()))?;
    let descriptor = Rc::new(entry.descriptor.ok_or_else(|| stale(&table.name()))?);
    DESCRIPTORS.with_borrow_mut(|all| {
        if all.len() >= MAX_CACHED_DESCRIPTORS {
            all.clear();
        }
        all.insert(table.id(), descriptor.clone());
    });
    Ok(descriptor)
}

fn restriction(
    table: &Table,
    condition: &RowCondition,
    index: &IndexDescriptor,
) -> Result<serde_json::Value, String> {
    if let IndexProjection::View(view) = &index.projection
        && !view.uses_of(table.id()).eq([joins::TableId::ROOT])
    {
        return Err(format!("is that of \"{}\", which is not just the view's root", table.name()));
    }
    let mapping = &index.definition.mapping;
    let query = condition.to_query(mapping, &|column| index.projection.name_in(mapping, column));
    query.map_err(|(column_index, reason)| {
        let column = table.attributes().into_iter().find(|it| it.column_index == column_index);
        let name = column.map(|it| it.column.name).unwrap_or_default();
        format!("tests the column \"{name}\", and {reason}")
    })
}

fn refuse_policy(table: &Table, reason: &str) -> ! {
    refuse!(
        NOT_SUPPORTED,
        "this role cannot search \"{}\", because its row-level security policy {reason}; a search can \
         obey a policy that compares columns which are mapped as keywords, numbers, dates or booleans \
         with fixed values, as in tenant = current_setting('app.tenant') or tenant IN (SELECT ...)",
        table.name()
    );
}
