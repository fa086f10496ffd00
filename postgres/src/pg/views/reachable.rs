//! The definitions that a view reaches through its functions.
//!
//! PostgreSQL records no dependency for a body that is a string, so those are found from the text. The
//! search path is fixed, so whatever a body names, it or its settings name the schema too.
//!
//! | this | is reached if |
//! |---|---|
//! | a function | the sources have its name and its schema's |
//! | a type | they name it, or it is part of a column, a signature or another type that is reached |
//! | an operator | they have its schema and may have its symbol, and its types are reached |
//! | a cast, or an operator class's function | its types are reached |
//! | a domain's constraint | the domain is reached, and a body may turn an error into a value |
//!
//! Finding too much costs only a needless rebuild. A name that is computed cannot be found, so a function
//! that can compute one is refused.

use std::collections::BTreeSet;

use pgrx::pg_sys::{self, Oid};

use super::definitions::{self, Function, Implicit, Named, is_added};
use super::{TableProjection, ViewResult};
use crate::pg::system_catalogue::dependencies;
use crate::pg::table_identity::{self, PG_CONSTRAINT};
use crate::pg::{Snapshot, string};

/// With these a body can run a computed query, change the search path, or spell a name in another way.
const UNFOLLOWED_WORDS: [&str; 7] = [
    "execute",
    "set_config",
    "query_to_xml",
    "query_to_xml_and_xmlschema",
    "ts_stat",
    "ts_rewrite",
    "u&\"",
];

/// The operators that `IN`, `BETWEEN`, `LIKE`, `!=` and the like stand for.
const IMPLIED_OPERATORS: [&str; 12] =
    ["=", "<>", "<", "<=", ">", ">=", "~~", "!~~", "~~*", "!~~*", "~", "!~"];

/// All that some functions can reach, apart from what is PostgreSQL's own.
#[derive(Default)]
pub struct Reachable {
    /// Each with its schema and its name, if a source calls it by those.
    pub functions: Vec<(Oid, Option<[String; 2]>)>,
    pub types: BTreeSet<u32>,
    /// The operators, casts, constraints and rows of `pg_amproc`. None of them can be redefined in place.
    pub others: BTreeSet<u32>,
    /// The bodies and settings of `functions`, in lower case.
    sources: String,
    has_text_body: bool,
}

impl Reachable {
    /// What a view's expressions on these tables can reach.
    pub fn of(tables: &[&TableProjection], snapshot: &Snapshot) -> Reachable {
        let types = tables.iter().flat_map(|table| {
            let columns = Vec::from_iter(table.columns.iter().map(|it| it.column_index));
            let columns = table_identity::columns(table.table, &columns, snapshot);
            columns.into_iter().map(|it| it.type_oid).chain(table.types.iter().copied())
        });
        let functions = tables.iter().flat_map(|it| &it.functions).map(|&it| it.into());
        Reachable::from(functions, types.map(Oid::from), snapshot.0)
    }

    /// `types` are those that the functions may be given, which a polymorphic signature does not say.
    pub fn from(
        functions: impl IntoIterator<Item = Oid>,
        types: impl IntoIterator<Item = Oid>,
        snapshot: pg_sys::Snapshot,
    ) -> Reachable {
        let mut found = Reachable { sources: "pg_catalog".into(), ..Reachable::default() };
        functions.into_iter().for_each(|id| found.add_function(id, None, snapshot));
        if !found.has_text_body {
            return found;
        }
        types.into_iter().for_each(|id| found.add_type(id, snapshot));
        let mut functions = definitions::functions(snapshot);
        let mut types = definitions::types(snapshot);
        let mut implicit = definitions::implicit_calls(snapshot);
        let size = |it: &Reachable| it.functions.len() + it.types.len() + it.others.len();
        loop {
            let before = size(&found);
            for it in Vec::from_iter(functions.extract_if(.., |it| found.names(it))) {
                found.add_function(it.id, Some([it.schema, it.name]), snapshot);
            }
            let bare = found.sources.replace(|it: char| it == '"' || it.is_whitespace(), "");
            for it in Vec::from_iter(types.extract_if(.., |it| found.names_type(it, &bare))) {
                found.add_type(it.id, snapshot);
            }
            for it in Vec::from_iter(implicit.extract_if(.., |it| found.may_use(it))) {
                found.others.insert(it.id.to_u32());
                found.add_function(it.function, None, snapshot);
            }
            if ["exception", "pg_input_is_valid"].iter().any(|it| has_word(&found.sources, it)) {
                for domain in found.types.clone() {
                    for id in definitions::constraints(domain.into(), snapshot) {
                        found.add_other(PG_CONSTRAINT.into(), id, snapshot);
                    }
                }
            }
            if size(&found) == before {
                return found;
            }
        }
    }

    fn add_function(&mut self, id: Oid, name: Option<[String; 2]>, snapshot: pg_sys::Snapshot) {
        if let Some((_, known)) = self.functions.iter_mut().find(|it| it.0 == id) {
            *known = known.take().or(name);
        } else if is_added(id) {
            self.functions.push((id, name));
            if let Some(function) = Function::read(id, snapshot).filter(Function::has_text_body) {
                self.has_text_body = true;
                self.sources = format!("{} {} {}", self.sources, function.body, function.settings);
            }
            self.add_dependencies(pg_sys::ProcedureRelationId, id, snapshot);
        }
    }

    fn add_type(&mut self, id: Oid, snapshot: pg_sys::Snapshot) {
        if is_added(id) && self.types.insert(id.to_u32()) {
            self.add_dependencies(pg_sys::TypeRelationId, id, snapshot);
            for part in definitions::related_types(id, snapshot) {
                self.add_type(part, snapshot);
            }
        }
    }

    fn add_other(&mut self, class: Oid, id: Oid, snapshot: pg_sys::Snapshot) {
        if self.others.insert(id.to_u32()) {
            self.add_dependencies(class, id, snapshot);
        }
    }

    fn add_dependencies(&mut self, class: Oid, id: Oid, snapshot: pg_sys::Snapshot) {
        // SAFETY: it only raises an error.
        unsafe { pg_sys::check_stack_depth() };
        for (class, id) in dependencies(class, id, snapshot) {
            match class {
                pg_sys::ProcedureRelationId => self.add_function(id, None, snapshot),
                pg_sys::TypeRelationId => self.add_type(id, snapshot),
                pg_sys::OperatorRelationId => self.add_other(class, id, snapshot),
                _ => {}
            }
        }
    }

    fn names(&self, it: &Named) -> bool {
        self.has_schema(&it.schema) && has_word(&self.sources, &it.name)
    }

    /// Tables have types too, and often a variable's name. `bare` is the sources without quotes or spaces.
    fn names_type(&self, it: &Named, bare: &str) -> bool {
        self.names(it)
            && (bare.contains("search_path=")
                || bare.contains(&format!("{}.{}", it.schema, it.name).replace(' ', "")))
    }

    fn has_schema(&self, schema: &str) -> bool {
        self.sources.contains(schema) || self.sources.contains("$user")
    }

    fn may_use(&self, Implicit { types, operator, .. }: &Implicit) -> bool {
        types.iter().all(|&it| !is_added(it) || self.types.contains(&it.to_u32()))
            && operator.as_ref().is_none_or(|Named { schema, name, .. }| {
                self.has_schema(schema)
                    && (self.sources.contains(name) || IMPLIED_OPERATORS.contains(&name.as_str()))
            })
    }
}

/// Fails if the view can reach a function whose calls cannot be told from its text.
pub fn expect_followable(tables: &[TableProjection]) -> ViewResult<()> {
    let snapshot = Snapshot::latest();
    for (id, _) in Reachable::of(&Vec::from_iter(tables), &snapshot).functions {
        let Some(function) = Function::read(id, snapshot.0).filter(Function::has_text_body) else {
            continue;
        };
        // SAFETY: these only read the catalogues, and each name is null or a string.
        let [name, language] = unsafe {
            [pg_sys::get_func_name(id), pg_sys::get_language_name(function.language, true)]
                .map(|it| string(it).unwrap_or_default())
        };
        let obstacle = match UNFOLLOWED_WORDS.iter().find(|it| has_word(&function.body, it)) {
            Some(word) => format!("has the word {}", word.to_uppercase()),
            None if matches!(language.as_str(), "sql" | "plpgsql") => continue,
            None => format!("is written in {language}"),
        };
        return Err(format!(
            "may call {name}(), which {obstacle}, so what that calls is not known"
        ));
    }
    Ok(())
}

fn has_word(text: &str, word: &str) -> bool {
    let is_letter = |it: char| it.is_alphanumeric() || it == '_';
    text.match_indices(word).any(|(at, _)| {
        let goes_on = word.ends_with(is_letter) && text[at + word.len()..].starts_with(is_letter);
        !text[..at].ends_with(is_letter) && !goes_on
    })
}
