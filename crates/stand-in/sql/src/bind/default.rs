//! A column's DEFAULT. The catalogue keeps it as SQL text, which must mean the same in every later
//! statement and session.

use jiff::tz::{self, TimeZone};
use snapdex_rows::Column;
use sqlparser::ast;

use super::Binder;
use super::scope::{self, Scope};
use crate::error::{self, Result};
use crate::expr::{Expr, ExprKind};
use crate::plan::InitPlan;
use crate::syntax;
use crate::value::Value;

/// No real zone is this far from UTC, so a time without an offset means something else here.
const UNLIKELY_ZONE: TimeZone = TimeZone::fixed(tz::offset(23));

impl Binder<'_> {
    /// The default of a column of the table that the statement writes. It is parsed only once.
    pub(super) fn default(&mut self, column: &Column) -> Result<Expr> {
        let Some(text) = &column.default else {
            return Ok(Expr::constant(Value::Null, scope::field(column).kind));
        };
        let default = match self.defaults.remove(&column.name) {
            Some(default) => default,
            None => self.bind_default(&*syntax::parse_expression(text)?, column)?,
        };
        let copy = self.copy(&default);
        self.defaults.insert(column.name.clone(), default);
        copy
    }

    /// Checks the default of a new column, and returns the text to keep.
    pub(super) fn default_text(
        &self,
        written: &ast::Expr,
        column: &Column,
    ) -> Result<Option<String>> {
        let meaning = self.meaning(written, column, self.env.context.zone.clone())?;
        let text = match &meaning[..] {
            [Expr { op: ExprKind::Constant(Value::Null), .. }] => return Ok(None),
            [Expr { op: ExprKind::Constant(value), kind, .. }] => {
                let text = value.to_text(*kind, &TimeZone::UTC);
                format!("E'{}'", text.replace('\\', r"\\").replace('\'', r"\'"))
            }
            // Binding has limited the depth of the tree, so it is safe to print now.
            _ => written.to_string(),
        };
        // The printer does not escape every string correctly, and a timestamp may lack an offset.
        if self.meaning(&*syntax::parse_expression(&text)?, column, UNLIKELY_ZONE)? != meaning {
            return Err(error::unsupported(
                "a default that is computed from a time without an offset, or from a string with \
                 adjacent quotes,",
            ));
        }
        Ok(Some(text))
    }

    /// Binds a default by itself, as a session in `zone` would. Returns its expression, followed by
    /// those of its init plans.
    fn meaning(&self, written: &ast::Expr, column: &Column, zone: TimeZone) -> Result<Vec<Expr>> {
        let mut binder = Binder::new(self.transaction, None, zone);
        let mut exprs = vec![binder.bind_default(written, column)?];
        for init_plan in binder.init_plans {
            match init_plan {
                InitPlan::Value(expr) => exprs.push(expr),
                InitPlan::Call(_, args) => exprs.extend(args),
                InitPlan::Subquery(..) => {
                    return Err(error::unsupported("a subquery in a default"));
                }
            }
        }
        Ok(exprs)
    }

    fn bind_default(&mut self, written: &ast::Expr, column: &Column) -> Result<Expr> {
        let value = self.scalar(written, &Scope::default(), "DEFAULT")?;
        self.assign(value, &scope::field(column))
    }
}
