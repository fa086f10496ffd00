//! Evaluating a view's expressions on one stored row.
//!
//! Every session must get the same value, and a writer must neither need privileges nor lend its own.
//! So an expression runs as `REINDEX` runs that of an SQL index: as the table's owner, in a
//! security-restricted operation, with a fixed search path. The settings by which values are printed
//! are fixed too.

use std::ffi::{CStr, c_int};
use std::panic::AssertUnwindSafe;
use std::ptr::null_mut;

use pgrx::pg_sys::panic::{CaughtError, ErrorReport};
use pgrx::pg_sys::{self, Datum, Oid};
use pgrx::{PgLogLevel, PgTryBuilder};
use serde::{Deserialize, Serialize};
use snapdex_schema::{ErrorKind, Result, Value};

use super::node::Node;
use super::{ViewResult, zone_abbreviations};
use crate::pg::{MappedColumn, SqlType, StoredType, Table, Tuple, c_string, string, transaction};

unsafe extern "C" {
    static mut bytea_output: c_int;
}

const BYTEA_OUTPUT_HEX: c_int = 1;

/// The settings for a user's code. [`FormerSettings`] alone would not do, since the end of a function with
/// a `SET` clause puts back the value that PostgreSQL knows of.
const FIXED_SETTINGS: [(&CStr, &CStr); 4] = [
    (c"search_path", c"pg_catalog, pg_temp"),
    (c"timezone", c"GMT"),
    // No order of day and month would suit every server, so a view may not read dates from text.
    (c"datestyle", c"ISO"),
    (c"array_nulls", c"on"),
];

pub const CAST_AROUND_SUBQUERY: &str =
    "casts the result of a subquery; cast within the subquery instead";

/// An immutable expression of one table's row.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum RowExpression {
    Column(MappedColumn),
    /// Its tree, as PostgreSQL stores one, and the kind of its result.
    Computed(String, SqlType),
}

/// Evaluates expressions on the rows of one table, for as long as that keeps its columns.
pub struct RowEvaluator {
    expressions: Vec<Compiled>,
    /// Whether any of them may run code that is not PostgreSQL's own.
    runs_user_code: bool,
    /// It has the compiled expressions and their context. Both are null if there are only columns.
    memory: pg_sys::MemoryContext,
    context: *mut pg_sys::ExprContext,
}

enum Compiled {
    Column(MappedColumn),
    Computed(*mut pg_sys::ExprState, SqlType),
}

/// The values of a [`RowEvaluator`]'s expressions for one row.
pub struct EvaluatedRow<'a> {
    evaluator: &'a RowEvaluator,
    table: &'a Table,
    tuple: Option<&'a Tuple<'a>>,
}

/// The settings that no abort would put back.
struct Settings {
    zone: *mut pg_sys::pg_tz,
    date_style: c_int,
    interval_style: c_int,
    float_digits: c_int,
    bytea_output: c_int,
    quotes_all: bool,
    memory: pg_sys::MemoryContext,
}

/// Puts them back when it is dropped.
struct FormerSettings(Settings);

impl RowExpression {
    /// `node` is immutable, and names only the ordinary columns of one table. It fails unless the node's
    /// datums can be read as `kind`.
    pub(super) fn of(node: Node, kind: SqlType) -> ViewResult<RowExpression> {
        if !node.kind().is_stored_like(kind) {
            return Err(CAST_AROUND_SUBQUERY.into());
        }
        if let Some(column) = node.column().filter(|it| it.varattno > 0 && node.kind() == kind) {
            let column_index = column.varattno as u16 - 1;
            return Ok(RowExpression::Column(MappedColumn { column_index, kind }));
        }
        // SAFETY: it prints any node. The executor takes the columns of any table from its scan slot.
        let tree = unsafe { string(pg_sys::nodeToString(node.pointer())) };
        Ok(RowExpression::Computed(tree.expect("a node has a text"), kind))
    }

    pub fn kind(&self) -> SqlType {
        match self {
            RowExpression::Column(MappedColumn { kind, .. }) | RowExpression::Computed(_, kind) => {
                *kind
            }
        }
    }
}

impl RowEvaluator {
    pub fn new(table: &Table, expressions: &[RowExpression], runs_user_code: bool) -> RowEvaluator {
        let mut it = RowEvaluator {
            expressions: Vec::new(),
            runs_user_code,
            memory: null_mut(),
            context: null_mut(),
        };
        if expressions.iter().any(|it| matches!(it, RowExpression::Computed(..))) {
            // SAFETY: the slot has its own copy of the table's layout, and all lives in `memory`.
            unsafe {
                it.memory = pg_sys::AllocSetContextCreateInternal(
                    pg_sys::TopMemoryContext,
                    c"Snapdex expressions".as_ptr(),
                    pg_sys::ALLOCSET_DEFAULT_MINSIZE as _,
                    pg_sys::ALLOCSET_DEFAULT_INITSIZE as _,
                    pg_sys::ALLOCSET_DEFAULT_MAXSIZE as _,
                );
                let _former = FormerSettings::replace(it.memory);
                it.context = pg_sys::CreateStandaloneExprContext();
                let layout = pg_sys::CreateTupleDescCopy(table.relation().rd_att);
                (*it.context).ecxt_scantuple =
                    pg_sys::MakeSingleTupleTableSlot(layout, &raw const pg_sys::TTSOpsVirtual);
            }
        }
        let compile = |expression: &RowExpression| match expression {
            RowExpression::Column(column) => Compiled::Column(*column),
            // SAFETY: this version of PostgreSQL has printed the tree, from an expression.
            RowExpression::Computed(tree, kind) => unsafe {
                let tree = pg_sys::stringToNode(c_string(tree).as_ptr());
                let planned = pg_sys::expression_planner(tree.cast());
                Compiled::Computed(pg_sys::ExecInitExpr(planned, null_mut()), *kind)
            },
        };
        it.expressions =
            it.sandboxed(table, it.memory, || expressions.iter().map(compile).collect());
        it
    }

    /// Calls `read` with one of the table's rows, or with the row of NULLs that a left join supplies.
    pub fn with_row<T>(
        &self,
        table: &Table,
        tuple: Option<&Tuple>,
        read: impl FnOnce(&EvaluatedRow) -> T,
    ) -> T {
        let row = EvaluatedRow { evaluator: self, table, tuple };
        if self.context.is_null() {
            return read(&row);
        }
        // SAFETY: the slot has `natts` places, and the table's columns still have the slot's types. The
        // values that are read do not point into the memory that is reset.
        unsafe {
            let slot = (*self.context).ecxt_scantuple;
            let layout = crate::pg::version::attributes((*slot).tts_tupleDescriptor);
            for (at, (compiled, present)) in layout.iter().zip(table.forms()).enumerate() {
                let tuple = tuple.filter(|_| compiled.atttypid == present.atttypid);
                let datum = tuple.and_then(|it| it.raw(at));
                *(*slot).tts_values.add(at) = datum.unwrap_or(Datum::null());
                *(*slot).tts_isnull.add(at) = datum.is_none();
            }
            (*slot).tts_flags &= !(pg_sys::TTS_FLAG_EMPTY as u16);
            (*slot).tts_nvalid = layout.len() as _;
            let memory = (*self.context).ecxt_per_tuple_memory;
            let outcome = self.sandboxed(table, memory, || read(&row));
            pg_sys::MemoryContextReset(memory);
            outcome
        }
    }

    fn sandboxed<T>(
        &self,
        table: &Table,
        memory: pg_sys::MemoryContext,
        work: impl FnOnce() -> T,
    ) -> T {
        if memory.is_null() {
            return work();
        }
        // SAFETY: after an error, the abort puts the role and the settings back.
        unsafe {
            let (mut role, mut restrictions) = (Oid::INVALID, 0);
            pg_sys::GetUserIdAndSecContext(&mut role, &mut restrictions);
            let restricted = restrictions | pg_sys::SECURITY_RESTRICTED_OPERATION as c_int;
            pg_sys::SetUserIdAndSecContext(table.class().relowner, restricted);
            let abbreviations =
                (!zone_abbreviations::are_default()).then_some(zone_abbreviations::DEFAULT_SETTING);
            let level = (self.runs_user_code || abbreviations.is_some()).then(|| {
                let level = pg_sys::NewGUCNestLevel();
                for (name, value) in FIXED_SETTINGS.into_iter().chain(abbreviations) {
                    transaction::set_for_level(name, value);
                }
                level
            });
            let former = FormerSettings::replace(memory);
            let outcome = with_errors_explained(table, work);
            drop(former);
            level.inspect(|&level| pg_sys::AtEOXact_GUC(false, level));
            pg_sys::SetUserIdAndSecContext(role, restrictions);
            outcome
        }
    }
}

impl Drop for RowEvaluator {
    fn drop(&mut self) {
        // SAFETY: the memory is ours, and no abort frees it.
        unsafe {
            if !self.memory.is_null() && !pg_sys::proc_exit_inprogress {
                pg_sys::MemoryContextDelete(self.memory);
            }
        }
    }
}

impl EvaluatedRow<'_> {
    /// The value of the expression with this index. It is computed only now.
    pub fn value(&self, index: usize) -> Result<Value> {
        match self.evaluator.expressions[index] {
            Compiled::Column(column) => self.tuple.map_or(Ok(Value::Null), |it| it.value(column)),
            // SAFETY: the context has the row, and the result has this kind.
            Compiled::Computed(state, kind) => unsafe {
                let evaluate = (*state).evalfunc.expect("it is compiled");
                let context = self.evaluator.context;
                let mut is_null = false;
                let datum =
                    pg_sys::ffi::pg_guard_ffi_boundary(|| evaluate(state, context, &mut is_null));
                if is_null { Ok(Value::Null) } else { kind.read(datum) }.map_err(|what| {
                    ErrorKind::Invalid.because(format!(
                        "the index of a view of \"{}\" cannot hold {what}",
                        self.table.name()
                    ))
                })
            },
        }
    }
}

/// Tells a writer why an expression that is not in its statement has failed. This cannot be an error's
/// context, because pgrx drops that.
fn with_errors_explained<T>(table: &Table, work: impl FnOnce() -> T) -> T {
    let table = AssertUnwindSafe(table);
    let explain = move |error| {
        let CaughtError::PostgresError(cause) = error else { error.rethrow() };
        let origin = format!(
            "A view that Snapdex indexes computes this for each row of \"{}\", as that table's owner \
             and with search_path = pg_catalog, pg_temp.",
            table.name()
        );
        let hint = Vec::from_iter([origin.as_str()].into_iter().chain(cause.hint())).join(" ");
        let report = ErrorReport::new(cause.sql_error_code(), cause.message().to_owned(), "");
        let report = cause.detail().into_iter().fold(report, ErrorReport::set_detail);
        report.set_hint(hint).report(PgLogLevel::ERROR);
        unreachable!("an error has been raised")
    };
    PgTryBuilder::new(AssertUnwindSafe(work)).catch_others(explain).execute()
}

impl Settings {
    /// Exchanges them with the session's.
    fn swap(&mut self) {
        crate::pg::version::forget_zone_abbreviations();
        // SAFETY: they are this process's own variables.
        unsafe {
            (&raw mut pg_sys::session_timezone).swap(&mut self.zone);
            (&raw mut pg_sys::DateStyle).swap(&mut self.date_style);
            (&raw mut pg_sys::IntervalStyle).swap(&mut self.interval_style);
            (&raw mut pg_sys::extra_float_digits).swap(&mut self.float_digits);
            (&raw mut bytea_output).swap(&mut self.bytea_output);
            (&raw mut pg_sys::quote_all_identifiers).swap(&mut self.quotes_all);
            (&raw mut pg_sys::CurrentMemoryContext).swap(&mut self.memory);
        }
    }
}

impl FormerSettings {
    /// Fixes how values are printed, and allocates in `memory`, until the result is dropped.
    unsafe fn replace(memory: pg_sys::MemoryContext) -> FormerSettings {
        let mut settings = Settings {
            // SAFETY: a time zone is never freed.
            zone: unsafe { pg_sys::pg_tzset(c"GMT".as_ptr()) },
            date_style: pg_sys::USE_ISO_DATES as _,
            interval_style: pg_sys::INTSTYLE_POSTGRES as _,
            float_digits: 1,
            bytea_output: BYTEA_OUTPUT_HEX,
            quotes_all: false,
            memory,
        };
        settings.swap();
        FormerSettings(settings)
    }
}

impl Drop for FormerSettings {
    fn drop(&mut self) {
        self.0.swap();
    }
}
