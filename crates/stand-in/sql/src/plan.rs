//! A statement that is bound and checked, and can run any number of times.
//!
//! A plan says what to compute. It leaves the choice of index to each run, which knows the
//! parameters, and it holds no table open: it records which tables it was bound to, and is bound
//! again if one of them has been replaced.

use snapdex_rows::{Schema, TableId};

use crate::expr::{Aggregate, Expr, Op};
use crate::syntax::CopyFormat;
use crate::value::{Modifier, Type};

pub(crate) struct Plan {
    pub action: Action,
    pub parameters: Vec<Type>,
    /// The rest of the plan names these by their place here.
    pub tables: Vec<(String, TableId)>,
    /// Worked out in order, once, before the action.
    pub hoisted: Vec<Hoisted>,
}

#[allow(clippy::large_enum_variant, reason = "a plan has only one")]
pub(crate) enum Action {
    Query(Query),
    Write(Write),
    CopyIn(CopyIn),
    Define(Definition),
}

/// A column of a table or a result.
#[derive(Clone, PartialEq)]
pub(crate) struct Field {
    pub name: String,
    pub kind: Type,
    pub modifier: Modifier,
}

/// A value that is the same for every row, and is costly or must be waited for.
pub(crate) enum Hoisted {
    Value(Expr),
    Call(Service, Vec<Expr>),
    Subquery(Box<Query>, Reduction),
}

/// A function that needs the session or the host.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Service {
    CreateIndex,
    DropIndex,
    RebuildIndex,
    Search,
    Scan,
    Snapshot,
    Sleep,
    Setting,
    BackendPid,
    BlockingPids,
}

/// How a subquery's rows become one value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reduction {
    Scalar,
    Array,
    Exists,
}

pub(crate) struct Query {
    pub source: Source,
    /// Over the source's rows.
    pub filter: Option<Expr>,
    pub grouping: Option<Grouping>,
    /// Over the source's rows, or the groups. Those beyond `fields` serve only for sorting.
    pub outputs: Vec<Expr>,
    pub fields: Vec<Field>,
    pub is_distinct: bool,
    pub order: Vec<SortKey>,
    pub offset: Option<Expr>,
    pub limit: Option<Expr>,
    /// `FOR UPDATE`, and what it does about a row that another transaction holds.
    pub locking: Option<Contention>,
}

pub(crate) enum Source {
    Table(usize),
    Values(Vec<Vec<Expr>>),
    /// First, last and step.
    Series(Vec<Expr>),
    Unnest(Expr),
    Query(Box<Query>),
}

/// Makes a row for each group: its keys, and then its aggregates.
pub(crate) struct Grouping {
    pub keys: Vec<Expr>,
    pub aggregates: Vec<Aggregation>,
    pub having: Option<Expr>,
}

pub(crate) struct Aggregation {
    pub aggregate: Aggregate,
    pub argument: Expr,
    pub filter: Expr,
    pub kind: Type,
}

#[derive(Clone, Copy)]
pub(crate) struct SortKey {
    pub output: usize,
    pub is_descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Contention {
    Wait,
    Fail,
    Skip,
}

pub(crate) struct Write {
    pub table: usize,
    pub change: Change,
    /// Over the row that was written or deleted.
    pub returning: Vec<Expr>,
    pub fields: Vec<Field>,
}

pub(crate) enum Change {
    /// `row` has an expression for each of the table's columns, over the query's rows.
    Insert {
        query: Box<Query>,
        row: Vec<Expr>,
        conflict: Conflict,
    },
    Update(Update),
    Delete(Option<Expr>),
}

pub(crate) enum Conflict {
    Fail,
    Skip,
    /// Over the row that is in the way, followed by the one that was to be inserted.
    Update(Update),
}

pub(crate) struct Update {
    pub assignments: Vec<(usize, Expr)>,
    pub filter: Option<Expr>,
}

#[derive(Clone)]
pub(crate) struct CopyIn {
    pub table: usize,
    pub format: CopyFormat,
    /// What each line holds.
    pub fields: Vec<Field>,
    /// An expression for each of the table's columns, over a line's values.
    pub row: Vec<Expr>,
}

/// `is_optional` stands for `IF EXISTS` and `IF NOT EXISTS`.
pub(crate) enum Definition {
    CreateTable { schema: Schema, is_optional: bool },
    DropTables { names: Vec<String>, is_optional: bool },
    CreateIndex { table: usize, column: usize, name: Option<String>, is_optional: bool },
}

impl Plan {
    /// The result's columns, if there is a result.
    pub fn fields(&self) -> Option<&[Field]> {
        match &self.action {
            Action::Query(query) => Some(&query.fields),
            Action::Write(write) if !write.fields.is_empty() => Some(&write.fields),
            _ => None,
        }
    }

    /// What the statement is called in its completion tag.
    pub fn verb(&self) -> &'static str {
        match &self.action {
            Action::Query(_) => "SELECT",
            Action::Write(Write { change: Change::Insert { .. }, .. }) => "INSERT",
            Action::Write(Write { change: Change::Update(_), .. }) => "UPDATE",
            Action::Write(Write { change: Change::Delete(_), .. }) => "DELETE",
            Action::CopyIn(_) => "COPY",
            Action::Define(Definition::CreateTable { .. }) => "CREATE TABLE",
            Action::Define(Definition::DropTables { .. }) => "DROP TABLE",
            Action::Define(Definition::CreateIndex { .. }) => "CREATE INDEX",
        }
    }

    /// Whether a read-only transaction may run it.
    pub fn only_reads(&self) -> bool {
        let alters = |hoisted: &Hoisted| {
            matches!(
                hoisted,
                Hoisted::Call(Service::CreateIndex | Service::DropIndex | Service::RebuildIndex, _)
            )
        };
        matches!(self.action, Action::Query(Query { locking: None, .. }))
            && !self.hoisted.iter().any(alters)
    }
}

impl Field {
    pub fn new(name: impl Into<String>, kind: Type) -> Field {
        Field { name: name.into(), kind, modifier: Modifier::None }
    }
}

impl Query {
    /// All the rows of `source`, which has these columns, as they come.
    pub fn all_of(source: Source, fields: Vec<Field>) -> Query {
        let column = |(place, field): (_, &Field)| Expr::leaf(Op::Column(place), field.kind);
        Query {
            source,
            filter: None,
            grouping: None,
            outputs: fields.iter().enumerate().map(column).collect(),
            fields,
            is_distinct: false,
            order: Vec::new(),
            offset: None,
            limit: None,
            locking: None,
        }
    }
}
