//! A policy's comparisons of a column with fixed values.
//!
//! An operator is known by its place in the default B-tree family of the column's type, and never by
//! its name. Each function returns the rows for which its expression is `truth`, and must be given a
//! node of the rewritten policy.

use std::cmp::Ordering;

use pgrx::is_a;
use pgrx::pg_sys::{self, Node, NodeTag, Oid};
use snapdex_query::{ColumnTest, RowCondition};
use snapdex_schema::{ColumnType, Value};

use super::evaluation::{is_fixed, rows_of, value_of, values_of};
use super::{NOT_A_COMPARISON, PolicyResult, join};
use crate::pg::elements;
use crate::pg::sql_type::{SqlType, StoredType};

/// The casts of an integer that keep its value.
const WIDENING_CASTS: [u32; 6] = [
    pg_sys::F_INT4_INT2,
    pg_sys::F_INT8_INT2,
    pg_sys::F_INT8_INT4,
    pg_sys::F_NUMERIC_INT2,
    pg_sys::F_NUMERIC_INT4,
    pg_sys::F_NUMERIC_INT8,
];

/// A column, under any casts that keep its values apart.
#[derive(Clone, Copy)]
pub struct ColumnOperand {
    column_index: u16,
    kind: SqlType,
    /// The base type whose operators compare it.
    compared_as: Oid,
    /// Whether it is cast to text from a type that has another order.
    is_printed: bool,
}

/// Which outcomes of comparing a column with a value pass: less, equal and greater.
#[derive(Clone, Copy, PartialEq)]
struct Operator([bool; 3]);

const EQUAL: Operator = Operator([false, true, false]);
const UNEQUAL: Operator = Operator([true, false, true]);

/// `column = value` and the like, in either order.
pub unsafe fn with_value(node: &pg_sys::OpExpr, truth: bool) -> PolicyResult {
    // SAFETY: its arguments are expressions.
    unsafe {
        let (column, value, is_swapped) = operands(node.args)?;
        if column.kind.is_array {
            let needs_all = match (pg_sys::get_opcode(node.opno).to_u32(), is_swapped, truth) {
                (pg_sys::F_ARRAYOVERLAP, _, true) => false,
                (pg_sys::F_ARRAYCONTAINS, false, true) | (pg_sys::F_ARRAYCONTAINED, true, true) => {
                    true
                }
                _ => return Err(NOT_A_COMPARISON),
            };
            expect_bytewise(node.inputcollid, column)?;
            return match values_of(value)? {
                Some(values) if values.is_empty() && needs_all => Ok(column.is(Value::Null, false)),
                values => column.compare_each(EQUAL, values, needs_all),
            };
        }
        let operator = Operator::of(node.opno, node.inputcollid, column, is_swapped)?;
        column.compare_each(operator.being(truth), values_of(value)?, true)
    }
}

/// `column IS DISTINCT FROM value`.
pub unsafe fn distinct(node: &pg_sys::OpExpr, truth: bool) -> PolicyResult {
    // SAFETY: its arguments are expressions.
    unsafe {
        let (column, value, is_swapped) = operands(node.args)?;
        match Operator::of(node.opno, node.inputcollid, column, is_swapped)? {
            EQUAL => Ok(column.is(value_of(value)?, !truth)),
            _ => Err(NOT_A_COMPARISON),
        }
    }
}

/// `column = ANY (array)` and the like, which `IN` becomes, or `value = ANY (column)`.
pub unsafe fn with_array(node: &pg_sys::ScalarArrayOpExpr, truth: bool) -> PolicyResult {
    // SAFETY: its arguments are expressions, of which the second is an array.
    unsafe {
        let (mut column, values, is_swapped) = operands(node.args)?;
        if is_swapped {
            column.kind.is_array = false;
            column.compared_as = pg_sys::getBaseType(pg_sys::get_element_type(column.compared_as));
        }
        let operator = Operator::of(node.opno, node.inputcollid, column, is_swapped)?.being(truth);
        let needs_all = node.useOr != truth;
        // An index does not know of an array's NULL elements, on which any other test depends.
        if is_swapped && (needs_all || operator != EQUAL) {
            return Err(NOT_A_COMPARISON);
        }
        column.compare_each(operator, values_of(values)?, needs_all)
    }
}

/// `column IN (SELECT …)` and the like.
pub unsafe fn with_subquery(node: &pg_sys::SubLink, truth: bool) -> PolicyResult {
    let needs_all = match node.subLinkType {
        pg_sys::SubLinkType::ANY_SUBLINK => !truth,
        pg_sys::SubLinkType::ALL_SUBLINK => truth,
        _ => return Err("has a subquery that depends on the row"),
    };
    // SAFETY: the test's type is checked before it is used. Its parameter is the subquery's column.
    unsafe {
        let test = is_a(node.testexpr, NodeTag::T_OpExpr).then(|| node.testexpr.cast());
        let test: &pg_sys::OpExpr = &*test.ok_or(NOT_A_COMPARISON)?;
        let column = match elements::<Node>(test.args)[..] {
            [column, value] if is_a(without_relabelling(value), NodeTag::T_Param) => {
                ColumnOperand::of(column)?
            }
            _ => return Err(NOT_A_COMPARISON),
        };
        let operator = Operator::of(test.opno, test.inputcollid, column, false)?;
        column.compare_each(operator.being(truth), rows_of(node.subselect)?, needs_all)
    }
}

/// An operator's column and fixed expression, and whether the column comes second.
unsafe fn operands(arguments: *mut pg_sys::List) -> PolicyResult<(ColumnOperand, *mut Node, bool)> {
    // SAFETY: they are expressions.
    unsafe {
        match elements::<Node>(arguments)[..] {
            [column, value] if is_fixed(value) => Ok((ColumnOperand::of(column)?, value, false)),
            [value, column] if is_fixed(value) => Ok((ColumnOperand::of(column)?, value, true)),
            _ => Err(NOT_A_COMPARISON),
        }
    }
}

fn expect_bytewise(collation: Oid, column: ColumnOperand) -> PolicyResult<()> {
    // SAFETY: it only reads the catalogues.
    let is_deterministic =
        collation == Oid::INVALID || unsafe { pg_sys::get_collation_isdeterministic(collation) };
    (is_deterministic && column.kind.element != ColumnType::Citext)
        .then_some(())
        .ok_or("compares texts otherwise than by their bytes")
}

/// Passes the casts that change no bytes, and `COLLATE`, whose effect the operator's node records.
unsafe fn without_relabelling(mut node: *mut Node) -> *mut Node {
    // SAFETY: each node's type is checked before it is used.
    unsafe {
        loop {
            node = match (*node).type_ {
                NodeTag::T_RelabelType => (*node.cast::<pg_sys::RelabelType>()).arg.cast(),
                NodeTag::T_CollateExpr => (*node.cast::<pg_sys::CollateExpr>()).arg.cast(),
                _ => return node,
            }
        }
    }
}

impl ColumnOperand {
    pub unsafe fn of(node: *mut Node) -> PolicyResult<ColumnOperand> {
        // SAFETY: each node's type is checked before it is used, and those casts have one argument.
        unsafe {
            let node = without_relabelling(node);
            // A relabelled integer, such as an `oid`, is cast and printed in another way.
            let cast_of = |argument: *mut Node| {
                let column = ColumnOperand::of(argument)?;
                let is_itself =
                    pg_sys::getBaseType(pg_sys::exprType(argument)) == column.compared_as;
                (is_itself && !column.kind.is_array).then_some(column).ok_or(NOT_A_COMPARISON)
            };
            let compared_as = pg_sys::getBaseType(pg_sys::exprType(node));
            match (*node).type_ {
                NodeTag::T_Var => {
                    let number = (*node.cast::<pg_sys::Var>()).varattno;
                    let column_index = u16::try_from(number - 1).map_err(|_| NOT_A_COMPARISON)?;
                    let kind = SqlType::of_type(compared_as, -1);
                    Ok(ColumnOperand { column_index, kind, compared_as, is_printed: false })
                }
                NodeTag::T_FuncExpr => {
                    let call = &*node.cast::<pg_sys::FuncExpr>();
                    if !WIDENING_CASTS.contains(&call.funcid.to_u32()) {
                        return Err(NOT_A_COMPARISON);
                    }
                    Ok(ColumnOperand { compared_as, ..cast_of(elements(call.args)[0])? })
                }
                // `varchar` has no operators but those of `text`.
                NodeTag::T_ArrayCoerceExpr if compared_as == pg_sys::TEXTARRAYOID => {
                    let array = (*node.cast::<pg_sys::ArrayCoerceExpr>()).arg;
                    let column = ColumnOperand::of(array.cast())?;
                    (column.compared_as == pg_sys::VARCHARARRAYOID)
                        .then_some(ColumnOperand { compared_as, ..column })
                        .ok_or(NOT_A_COMPARISON)
                }
                NodeTag::T_CoerceViaIO
                    if [pg_sys::TEXTOID, pg_sys::VARCHAROID].contains(&compared_as) =>
                {
                    use ColumnType::{BigInt, Enum, Integer, SmallInt, Uuid};
                    let column = cast_of((*node.cast::<pg_sys::CoerceViaIO>()).arg.cast())?;
                    matches!(column.kind.element, BigInt | Integer | SmallInt | Uuid | Enum)
                        .then_some(ColumnOperand { compared_as, is_printed: true, ..column })
                        .ok_or(NOT_A_COMPARISON)
                }
                _ => Err(NOT_A_COMPARISON),
            }
        }
    }

    pub fn test(self, test: ColumnTest) -> RowCondition {
        RowCondition::Column(self.column_index, test)
    }

    /// The rows that have this value, which may be NULL, or else all the other rows.
    pub fn is(self, value: Value, is_same: bool) -> RowCondition {
        let is_null = value == Value::Null;
        let values = self.possible(vec![value]);
        match (is_null, is_same) {
            (true, true) => self.test(ColumnTest::Null),
            (false, true) => self.test(ColumnTest::In(values)),
            (true, false) => self.test(ColumnTest::NotIn(values)),
            (false, false) => RowCondition::Any(
                [ColumnTest::Null, ColumnTest::NotIn(values)].map(|it| self.test(it)).into(),
            ),
        }
    }

    /// The rows that pass the comparison with all of the values, or with any.
    fn compare_each(
        self,
        operator: Operator,
        values: Option<Vec<Value>>,
        needs_all: bool,
    ) -> PolicyResult {
        let Some(values) = values.filter(|it| !(needs_all && it.contains(&Value::Null))) else {
            return Ok(RowCondition::constant(false));
        };
        let one = |value| {
            Ok(self.test(match operator {
                EQUAL => ColumnTest::In(self.possible(vec![value])),
                UNEQUAL => ColumnTest::NotIn(self.possible(vec![value])),
                _ if self.is_printed => return Err("orders a column by its text"),
                Operator([is_less, is_inclusive, _]) => {
                    let side = if is_less { Ordering::Less } else { Ordering::Greater };
                    ColumnTest::Beyond { side, bound: value, is_inclusive }
                }
            }))
        };
        match (operator, needs_all) {
            (EQUAL, false) => Ok(self.test(ColumnTest::In(self.possible(values)))),
            (UNEQUAL, true) if !values.is_empty() => {
                Ok(self.test(ColumnTest::NotIn(self.possible(values))))
            }
            _ => join(needs_all, values.into_iter().filter(|it| *it != Value::Null).map(one)),
        }
    }

    /// Those of the values that it can equal. As a text, a number or a uuid has only one spelling.
    fn possible(self, mut values: Vec<Value>) -> Vec<Value> {
        values.retain(|value| match (value, self.kind.element) {
            (Value::Null, _) => false,
            (Value::Text(text), kind @ (ColumnType::Uuid | ColumnType::Enum))
                if self.is_printed =>
            {
                kind.canonical(text.clone()) == *text
            }
            (Value::Text(text), _) if self.is_printed => {
                text.parse().is_ok_and(|number: i64| number.to_string() == *text)
            }
            _ => true,
        });
        values
    }
}

impl Operator {
    fn of(
        id: Oid,
        collation: Oid,
        column: ColumnOperand,
        is_swapped: bool,
    ) -> PolicyResult<Operator> {
        if column.kind.is_array || column.kind.element == ColumnType::Unsupported {
            return Err(NOT_A_COMPARISON);
        }
        // SAFETY: these only read the catalogues.
        unsafe {
            expect_bytewise(collation, column)?;
            let [mut left, mut right] = [Oid::INVALID; 2];
            pg_sys::op_input_types(id, &mut left, &mut right);
            if (left == pg_sys::TIMESTAMPTZOID) != (right == pg_sys::TIMESTAMPTZOID) {
                return Err("compares a time that has a zone with one that has none");
            }
            // `inet` and `cidr` share their operators, but print one value in two ways.
            if left == pg_sys::INETOID {
                return Err("compares network addresses");
            }
            let wanted = pg_sys::TYPECACHE_BTREE_OPFAMILY as _;
            let family = (*pg_sys::lookup_type_cache(column.compared_as, wanted)).btree_opf;
            let find = |id| {
                Some(Operator(match pg_sys::get_op_opfamily_strategy(id, family) as u32 {
                    pg_sys::BTLessStrategyNumber => [true, false, false],
                    pg_sys::BTLessEqualStrategyNumber => [true, true, false],
                    pg_sys::BTEqualStrategyNumber => [false, true, false],
                    pg_sys::BTGreaterEqualStrategyNumber => [false, true, true],
                    pg_sys::BTGreaterStrategyNumber => [false, false, true],
                    _ => return None,
                }))
            };
            // A family has no `<>`. Any role can declare its own operator to be the negator of `=`.
            let is_built_in = id.to_u32() < pg_sys::FirstNormalObjectId;
            let negated = || find(pg_sys::get_negator(id)).filter(|_| is_built_in);
            let mut operator = (find(id).or_else(|| negated().map(|it| it.being(false))))
                .ok_or("uses an operator other than =, <>, <, <=, > and >=")?;
            if is_swapped {
                operator.0.reverse();
            }
            Ok(operator)
        }
    }

    /// The operator that is true wherever this one is `truth`.
    fn being(self, truth: bool) -> Operator {
        Operator(self.0.map(|passes| passes == truth))
    }
}
