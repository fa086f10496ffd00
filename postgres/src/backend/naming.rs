//! Choosing an index's name, when it is built and when its table is renamed.

use snapdex_query::index_name_setting;
use snapdex_relay::definition::{IndexName, Naming};

use super::connection::has_relay;
use super::with_session;
use crate::catalogue;
use crate::error::{OrRaise, refuse};
use crate::index_name::in_database;
use crate::pg::{self, LockMode, Snapshot, Table, TableId, transaction};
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
    let is_unbuilt = own.as_ref().is_some_and(|row| row.generation.is_none());
    let former = own.map(|row| row.definition.name);
    // A restored index has yet to find out whether this server has its name already.
    if let Some(former) = former.clone().filter(|it| *it == second || (*it == first && !is_unbuilt))
    {
        return former;
    }

    let database = transaction::database_name();
    let holder = |name: &IndexName| {
        let is_new = former.as_ref().is_none_or(|it| it.text != name.text);
        let mut rivals = others.iter().filter(|row| row.definition.keeps_from(&name.text, is_new));
        if let Some(rival) = rivals.find(|row| row.table.name().is_some()) {
            return Some(format!("for the table {}", with_schema(rival.table)));
        }
        // A table can be renamed while no relay runs. The next one decides who has the name.
        let call = has_relay().then(|| Call::DatabaseWithIndex(in_database(name, &database)))?;
        let other: Option<String> = with_session(|it| it.connection()?.call(call)).or_raise();
        other.map(|other| format!("in the database \"{other}\""))
    };
    let refuse = |name: &IndexName, place: &str| -> ! {
        refuse!(
            DUPLICATE_TABLE,
            "index [{}] already exists, {place}; choose another name with settings.index_name",
            in_database(name, &database)
        );
    };
    // Unless the table itself has been put in another's place, the plain name's clients must not get its rows.
    if second.naming == Naming::SchemaAndTable
        && !pg::is_setting_a_schema()
        && former.as_ref().is_some_and(|it| it.naming == second.naming && is_of_table(it, table))
    {
        holder(&second).inspect(|place| refuse(&second, place));
        return second;
    }
    let Some(place) = holder(&first) else { return first };
    if (first.naming == Naming::Setting && !is_unbuilt) || holder(&second).is_some() {
        refuse(&first, &place);
    }
    pgrx::notice!(
        "over HTTP this index is called [{}], because [{}] already exists, {place}",
        in_database(&second, &database),
        in_database(&first, &database)
    );
    second
}

/// Whether the name has that of a table or a schema which has since been renamed.
pub fn is_outdated(table: TableId, name: &IndexName) -> bool {
    match name.naming {
        Naming::Table => {
            table.is_locked(LockMode::Exclusive) && table.name().is_some_and(|it| it != name.text)
        }
        Naming::SchemaAndTable => name.text != with_schema(table),
        Naming::Setting | Naming::SettingOfCopy => false,
    }
}

/// Whether a name of the form `SCHEMA.TABLE` ends with the table's present name.
fn is_of_table(name: &IndexName, table: &Table) -> bool {
    name.text.ends_with(&format!(".{}", table.name()))
}

fn with_schema(table: TableId) -> String {
    [table.schema_name(), table.name()].map(Option::unwrap_or_default).join(".")
}
