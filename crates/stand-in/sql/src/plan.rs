//! A statement that is bound and checked, and can run any number of times.
//!
//! A plan says what to compute. It leaves the choice of index to each run, which knows the
//! parameters, and it holds no table open: it records which tables it was bound to, and is bound
//! again if one of them has been replaced.

use snapdex_rows::{Schema, TableId};

use crate::expr::{Aggregate, Expr, ExprKind};
use crate::memory_accounting::MemoryCharge;
use crate::syntax::CopyFormat;
use crate::value::{Type, TypeModifier};

pub(crate) struct Plan {
    pub action: PlanAction,
    pub parameters: Vec<Type>,
    /// The rest of the plan refers to these tables by their index in this list.
    pub tables: Vec<(String, TableId)>,
    /// They are evaluated once, in order, before the action.
    pub init_plans: Vec<InitPlan>,
    pub memory: MemoryCharge,
}

#[allow(clippy::large_enum_variant, reason = "a plan has only one")]
pub(crate) enum PlanAction {
    Query(Query),
    Write(Write),
    CopyIn(CopyIn),
    Define(DdlStatement),
}

/// A column of a table or a result.
#[derive(Clone, PartialEq)]
pub(crate) struct Field {
    pub name: String,
    pub kind: Type,
    pub modifier: TypeModifier,
}

/// A value that is computed once per execution, like PostgreSQL's InitPlan. It is the same for
/// every row, and is expensive or needs to wait.
pub(crate) enum InitPlan {
    Value(Expr),
    Call(SessionFunction, Vec<Expr>),
    Subquery(Box<Query>, SubqueryKind),
}

/// A function that needs the session or the host.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SessionFunction {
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
pub(crate) enum SubqueryKind {
    Scalar,
    Array,
    Exists,
}

pub(crate) struct Query {
    pub source: QuerySource,
    /// Evaluated on the source's rows.
    pub filter: Option<Expr>,
    pub grouping: Option<Grouping>,
    /// Evaluated on the source's rows, or on the groups. Outputs beyond `fields` are used only for
    /// sorting.
    pub outputs: Vec<Expr>,
    pub fields: Vec<Field>,
    pub is_distinct: bool,
    pub order: Vec<SortKey>,
    pub offset: Option<Expr>,
    pub limit: Option<Expr>,
    /// `FOR UPDATE`, and what it does about a row that another transaction holds.
    pub locking: Option<LockWaitPolicy>,
}

pub(crate) enum QuerySource {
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
    pub aggregates: Vec<AggregateCall>,
    pub having: Option<Expr>,
}

pub(crate) struct AggregateCall {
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
pub(crate) enum LockWaitPolicy {
    Wait,
    Fail,
    Skip,
}

pub(crate) struct Write {
    pub table: usize,
    pub change: WriteKind,
    /// Evaluated on the row that was written or deleted.
    pub returning: Vec<Expr>,
    pub fields: Vec<Field>,
}

pub(crate) enum WriteKind {
    /// `row` has an expression for each of the table's columns, over the query's rows.
    Insert {
        query: Box<Query>,
        row: Vec<Expr>,
        conflict: ConflictAction,
    },
    Update(Update),
    Delete(Option<Expr>),
}

pub(crate) enum ConflictAction {
    Fail,
    Skip,
    /// Evaluated on the conflicting row followed by the row that was to be inserted.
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
pub(crate) enum DdlStatement {
    CreateTable { schema: Schema, is_optional: bool },
    DropTables { names: Vec<String>, is_optional: bool },
    CreateIndex { table: usize, column: usize, name: Option<String>, is_optional: bool },
}

impl Plan {
    /// The result's columns, if there is a result.
    pub fn fields(&self) -> Option<&[Field]> {
        match &self.action {
            PlanAction::Query(query) => Some(&query.fields),
            PlanAction::Write(write) if !write.fields.is_empty() => Some(&write.fields),
            _ => None,
        }
    }

    /// The statement's name in its command tag.
    pub fn verb(&self) -> &'static str {
        match &self.action {
            PlanAction::Query(_) => "SELECT",
            PlanAction::Write(Write { change: WriteKind::Insert { .. }, .. }) => "INSERT",
            PlanAction::Write(Write { change: WriteKind::Update(_), .. }) => "UPDATE",
            PlanAction::Write(Write { change: WriteKind::Delete(_), .. }) => "DELETE",
            PlanAction::CopyIn(_) => "COPY",
            PlanAction::Define(DdlStatement::CreateTable { .. }) => "CREATE TABLE",
            PlanAction::Define(DdlStatement::DropTables { .. }) => "DROP TABLE",
            PlanAction::Define(DdlStatement::CreateIndex { .. }) => "CREATE INDEX",
        }
    }

    /// Whether a read-only transaction may run it.
    pub fn only_reads(&self) -> bool {
        self.is_query() && matches!(self.action, PlanAction::Query(Query { locking: None, .. }))
    }

    /// Whether it is a `SELECT` that changes no index. It may lock rows.
    pub fn is_query(&self) -> bool {
        let alters = |init_plan: &InitPlan| {
            matches!(
                init_plan,
                InitPlan::Call(
                    SessionFunction::CreateIndex
                        | SessionFunction::DropIndex
                        | SessionFunction::RebuildIndex,
                    _
                )
            )
        };
        matches!(self.action, PlanAction::Query(_)) && !self.init_plans.iter().any(alters)
    }
}

impl Field {
    pub fn new(name: impl Into<String>, kind: Type) -> Field {
        Field { name: name.into(), kind, modifier: TypeModifier::None }
    }
}

impl Query {
    /// All the rows of `source`, which has these columns, as they come.
    pub fn all_of(source: QuerySource, fields: Vec<Field>) -> Query {
        let column =
            |(ordinal, field): (_, &Field)| Expr::leaf(ExprKind::Column(ordinal), field.kind);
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
