//! Binding: turning a syntax tree into a plan, by resolving names and checking or inferring types.
//!
//! Types propagate upwards from columns and literals. A quoted literal or an undeclared parameter
//! starts as [`Type::Unknown`], and takes the type that its first use requires.
//!
//! The parser accepts many SQL dialects. Any syntax that we do not implement is rejected here, so
//! no clause is silently ignored.

mod call;
mod coerce;
mod ddl;
mod default;
mod expr;
mod group;
mod operator;
mod scope;
mod select;
mod source;
mod unwrap;
mod write;

use std::collections::HashMap;

use jiff::tz::TimeZone;
use snapdex_rows::{SqlState, Table, TableId, Transaction};
use snapdex_runtime::memory::AllocationMeter;
use sqlparser::ast;

use crate::error::{self, Result};
use crate::expr::{EvalContext, Expr, ExprKind};
use crate::function::{FunctionContext, Volatility};
use crate::memory_accounting::MemoryCharge;
use crate::plan::{InitPlan, Plan, PlanAction, Query, QuerySource};
use crate::scheduling::{LIST_ITEM_BYTES, count_work};
use crate::syntax::{Statement, qualified_name};
use crate::value::Type;

/// Binding and evaluation recurse, on the ordinary stack.
const MAX_DEPTH: usize = 128;

/// `BETWEEN` and similar forms copy an operand, so nesting them could double a plan at each level.
/// Each use of `DEFAULT` is a copy too.
const MAX_COPIED_NODES: usize = 1 << 20;

/// This many bytes of a plan count as one of work. So a large plan is made in the background, and
/// yet the longest statement stays within the limit on work.
const PLAN_BYTES_PER_WORK_BYTE: usize = 8;

/// The parameter types that the client declared.
#[derive(Clone, Copy)]
pub(crate) enum ParameterTypes<'a> {
    /// The statement cannot have parameters.
    None,
    /// The types of the first few, any of which may be unknown.
    Declared(&'a [Type]),
}

struct Binder<'a> {
    transaction: &'a Transaction,
    /// Used for constant folding.
    env: EvalContext,
    parameters: Option<Vec<Type>>,
    tables: Vec<(String, TableId)>,
    init_plans: Vec<InitPlan>,
    /// The defaults that the statement has used, by the names of their columns.
    defaults: HashMap<String, Expr>,
    depth: usize,
    copied_nodes: usize,
    meter: AllocationMeter,
    /// The charge for the unfinished plan, which `*` can make far larger than its syntax tree.
    memory: MemoryCharge,
}

/// Binds a statement, other than a command, to the tables that `transaction` sees.
pub(crate) fn bind(
    statement: &Statement,
    parameters: ParameterTypes,
    transaction: &Transaction,
    zone: &TimeZone,
) -> Result<Plan> {
    let mut memory = MemoryCharge::default();
    let plan = memory.hold_result(|| {
        let parameters = match parameters {
            ParameterTypes::None => None,
            ParameterTypes::Declared(types) => Some(types.to_vec()),
        };
        let mut binder = Binder::new(transaction, parameters, zone.clone());
        let action = match statement {
            Statement::Tree(tree) => binder.statement(tree)?,
            Statement::CopyIn(copy) => PlanAction::CopyIn(binder.copy_in(copy)?),
            Statement::Command(_) => return Err(error::unsupported("planning a command")),
        };
        binder.finish(action)
    })?;
    Ok(Plan { memory, ..plan })
}

impl<'a> Binder<'a> {
    fn new(transaction: &'a Transaction, parameters: Option<Vec<Type>>, zone: TimeZone) -> Self {
        let context = FunctionContext { zone, began_micros: 0 };
        Binder {
            transaction,
            env: EvalContext { parameters: Vec::new(), init_plans: Vec::new(), context },
            parameters,
            tables: Vec::new(),
            init_plans: Vec::new(),
            defaults: HashMap::new(),
            depth: 0,
            copied_nodes: 0,
            meter: AllocationMeter::start(),
            memory: MemoryCharge::default(),
        }
    }

    fn statement(&mut self, statement: &ast::Statement) -> Result<PlanAction> {
        use ast::Statement::{CreateIndex, CreateTable, Delete, Drop, Insert, Query, Update};
        Ok(match statement {
            Query(query) => PlanAction::Query(self.query(query, &[])?),
            Insert(insert) => PlanAction::Write(self.insert(insert)?),
            Update(update) => PlanAction::Write(self.update(update)?),
            Delete(delete) => PlanAction::Write(self.delete(delete)?),
            CreateTable(create) => PlanAction::Define(self.create_table(create)?),
            CreateIndex(create) => PlanAction::Define(self.create_index(create)?),
            Drop {
                object_type: ast::ObjectType::Table,
                names,
                if_exists,
                purge: false,
                table: None,
                ..
            } => PlanAction::Define(ddl::drop_tables(names, *if_exists)?),
            _ => return Err(error::unsupported("this kind of statement")),
        })
    }

    fn finish(self, action: PlanAction) -> Result<Plan> {
        // A session function runs exactly once, whatever conditions surround it. So one with side
        // effects is allowed only where it would run unconditionally.
        let effects = self.init_plans.iter().filter(|it| has_effect(it)).count();
        if effects > 0 && effects != unconditional_effects(&action) {
            return Err(error::unsupported("calling this function other than in a bare SELECT"));
        }
        let settled = |kind| if kind == Type::Unknown { Type::Text } else { kind };
        let parameters = self.parameters.into_iter().flatten().map(settled).collect();
        let Binder { tables, init_plans, .. } = self;
        Ok(Plan { action, parameters, tables, init_plans, memory: MemoryCharge::default() })
    }

    /// The table with this name, and its index in the plan's tables.
    fn table(&mut self, name: &[String]) -> Result<(Table, usize)> {
        let table = table_name(name).ok().and_then(|name| self.transaction.table(name));
        let table = table.ok_or_else(|| {
            let name = name.join(".");
            SqlState::UNDEFINED_TABLE.because(format!("relation \"{name}\" does not exist"))
        })?;
        // Each entry is opened, which copies the definition of a table that the transaction altered.
        count_work(self.tables.len() * LIST_ITEM_BYTES)?;
        let ordinal =
            self.tables.iter().position(|(_, id)| *id == table.id()).unwrap_or_else(|| {
                self.tables.push((table.schema().name.clone(), table.id()));
                self.tables.len() - 1
            });
        Ok((table, ordinal))
    }

    fn add_init_plan(&mut self, init_plan: InitPlan, kind: Type) -> Expr {
        self.init_plans.push(init_plan);
        Expr::leaf(ExprKind::InitPlan(self.init_plans.len() - 1), kind)
    }

    fn nested<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth == MAX_DEPTH {
            return Err(error::too_complex());
        }
        count_work(self.memory.follow(self.meter)? / PLAN_BYTES_PER_WORK_BYTE)?;
        self.depth += 1;
        let bound = bind(self);
        self.depth -= 1;
        bound
    }

    fn copy(&mut self, expr: &Expr) -> Result<Expr> {
        // The first node is paid for by the text that asks for the copy.
        self.copied_nodes += expr.nodes().count() - 1;
        if self.copied_nodes > MAX_COPIED_NODES {
            return Err(SqlState::STATEMENT_TOO_COMPLEX.because(format!(
                "the operands and defaults that a statement repeats may have {MAX_COPIED_NODES} \
                 terms in all"
            )));
        }
        Ok(expr.clone())
    }

    /// Copies an operand that PostgreSQL would evaluate only once.
    fn copy_operand(&mut self, operand: &Expr, of: &str) -> Result<Expr> {
        let is_volatile = |node: &Expr| {
            matches!(node.op, ExprKind::Call(_)) && node.volatility() == Volatility::Volatile
        };
        if operand.nodes().any(is_volatile) {
            return Err(error::unsupported(format!("a volatile function as the operand of {of}")));
        }
        self.copy(operand)
    }
}

fn has_effect(init_plan: &InitPlan) -> bool {
    matches!(init_plan, InitPlan::Call(session_function, _) if session_function.returns() == Type::Void)
}

/// How many functions that return nothing are plain columns of a SELECT with no other clause.
fn unconditional_effects(action: &PlanAction) -> usize {
    let PlanAction::Query(Query {
        source: QuerySource::Values(rows),
        filter: None,
        limit: None,
        outputs,
        ..
    }) = action
    else {
        return 0;
    };
    let is_effect =
        |expr: &&Expr| expr.kind == Type::Void && matches!(expr.op, ExprKind::InitPlan(_));
    if let [row] = &rows[..] { outputs.iter().chain(row).filter(is_effect).count() } else { 0 }
}

/// All tables are in the schema `public`.
fn table_name(parts: &[String]) -> Result<&str> {
    match parts {
        [name] => Ok(name),
        [schema, name] if schema == "public" => Ok(name),
        _ => Err(SqlState::INVALID_SCHEMA_NAME
            .because(format!("\"{}\" is not in public, the only schema", parts.join(".")))),
    }
}

/// The name of a function or type, without the schema that PostgreSQL keeps its own in.
fn catalogue_name(name: &ast::ObjectName) -> String {
    let name = qualified_name(name).join(".");
    name.strip_prefix("pg_catalog.").map(str::to_owned).unwrap_or(name)
}
