//! Looks through the brackets and signs around an expression.

use sqlparser::ast;

pub(super) fn without_brackets(mut expr: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// What follows an expression's minus signs and brackets, and how many signs there are. PostgreSQL
/// takes them for a part of a number.
pub(super) fn without_signs(expr: &ast::Expr) -> (&ast::Expr, usize) {
    let mut expr = without_brackets(expr);
    let mut signs = 0;
    while let ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr: operand } = expr {
        expr = without_brackets(operand);
        signs += 1;
    }
    (expr, signs)
}
