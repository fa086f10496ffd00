//! Choosing an index's name, when it is built and when its table is renamed.

use snapdex_query::index_name_setting;

use super::connection::has_relay;
use super::with_session;
use crate::catalogue;
use crate::error::{OrRaise, refuse};
use crate::index_name::{IndexName, Naming};
use crate::pg::{Snapshot, Table, TableId, transaction};
use crate::wire::Call;

/// The first name that no other index has, even as an alias, of the two that the table and the body
/// allow. An index keeps its present name if that is one of them.
pub fn choose(table: &Table, body: &str) -> IndexName {
    let candidates = match index_name_setting(body).or_raise() {
        Some(text) => [(text.clone(), Naming::Setting), (text, Naming::SettingOfCopy)],
        None => [(table.name(), Naming::Table), (with_schema(table.id()), Naming::SchemaAndTable)],
    };
    let [first, second] = candidates.map(|(text, naming)| IndexName { text, naming });
    let mut others = catalogue::read(&Snapshot::latest());
    let own = others.extract_if(.., |row| row.table == table.id()).next();
    // A row from a dump has only the name's text.
    if second.naming == Naming::SchemaAndTable
        && own.as_ref().is_some_and(|row| row.name.text == second.text)
    {
        return second;
    }
    let is_copy = own.as_ref().is_some_and(|row| row.descriptor.is_none());
    let former_text = own.as_ref().map(|row| row.name.text.clone());
    if let Some(present) = own.and_then(|row| row.descriptor).map(|descriptor| descriptor.name)
        && (present == first || present == second)
    {
        return present;
    }

    let database = transaction::database_name();
    let holder = |name: &IndexName| {
        // A new name would hide such an alias, whose clients would then get another table's rows.
        let is_new = former_text.as_ref() != Some(&name.text);
        let mut rivals = others.iter().filter(|row| {
            row.name.text == name.text || (is_new && row.aliases.contains(&name.text))
        });
        if let Some(rival) = rivals.find(|row| row.table.name().is_some()) {
            return Some(format!("for the table {}", with_schema(rival.table)));
        }
        // A table can be renamed while no relay runs. The next one decides who has the name.
        let call = has_relay().then(|| Call::DatabaseWithIndex(name.in_database(&database)))?;
        let other: Option<String> = with_session(|it| it.connection()?.call(call)).or_raise();
        other.map(|other| format!("in the database \"{other}\""))
    };
    let Some(place) = holder(&first) else { return first };
    if (first.naming == Naming::Setting && !is_copy) || holder(&second).is_some() {
        refuse!(
            DUPLICATE_TABLE,
            "index [{}] already exists, {place}; choose another name with settings.index_name",
            first.in_database(&database)
        );
    }
    pgrx::notice!(
        "over HTTP this index is called [{}], because [{}] already exists, {place}",
        second.in_database(&database),
        first.in_database(&database)
    );
    second
}

/// Whether the name has that of a schema which has since been renamed.
pub fn has_former_schema(table: TableId, name: &IndexName) -> bool {
    name.naming == Naming::SchemaAndTable && name.text != with_schema(table)
}

fn with_schema(table: TableId) -> String {
    [table.schema_name(), table.name()].map(Option::unwrap_or_default).join(".")
}
