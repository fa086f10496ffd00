//! Grouping: rewriting expressions over rows as expressions over groups.

use super::operator::unordered;
use super::scope::Scope;
use crate::error::{Result, SqlState};
use crate::expr::{Expr, ExprKind};
use crate::plan::{AggregateCall, Grouping};

/// Groups by `keys`, and rewrites `outputs` and `having` to read the groups' rows.
pub(super) fn group(
    mut keys: Vec<Expr>,
    outputs: &mut [Expr],
    mut having: Option<Expr>,
    scope: &Scope,
) -> Result<Grouping> {
    if let Some(key) = keys.iter().find(|key| !key.kind.is_ordered()) {
        return Err(unordered(key.kind));
    }
    // The primary key determines every other column, so grouping by those too changes nothing.
    if scope.key.is_some_and(|primary| keys.iter().any(|key| key.op == ExprKind::Column(primary))) {
        keys.extend(scope.columns(None)?.map(|(column, _)| column));
    }
    let mut grouping = Grouping { keys, aggregates: Vec::new(), having: None };
    for expr in outputs.iter_mut().chain(&mut having) {
        rewrite(expr, &mut grouping, scope)?;
    }
    Ok(Grouping { having, ..grouping })
}

fn rewrite(expr: &mut Expr, grouping: &mut Grouping, scope: &Scope) -> Result<()> {
    let ordinal = match (expr.position_in(&grouping.keys)?, &expr.op) {
        (_, ExprKind::Constant(_)) => return Ok(()),
        (Some(ordinal), _) => ordinal,
        (None, &ExprKind::Aggregate(aggregate)) => {
            let argument = expr.args.remove(0);
            let filter = expr.args.remove(0);
            grouping.aggregates.push(AggregateCall {
                aggregate,
                argument,
                filter,
                kind: expr.kind,
            });
            grouping.keys.len() + grouping.aggregates.len() - 1
        }
        (None, ExprKind::Column(ordinal)) => {
            let name = scope.field(*ordinal).map_or("", |field| &field.name);
            return Err(SqlState::GROUPING_ERROR.because(format!(
                "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate \
                 function"
            )));
        }
        _ => return expr.args.iter_mut().try_for_each(|arg| rewrite(arg, grouping, scope)),
    };
    *expr = Expr::leaf(ExprKind::Column(ordinal), expr.kind);
    Ok(())
}
