//! Reading a view's columns: values of one table's row, and the objects and arrays that are made of those.

use pgrx::pg_sys::{self, NodeTag, SubLinkType};
use snapdex_schema::joins::{self, ArrayExpression, ArrayOrder, Expression, ValueRef};
use snapdex_schema::{ColumnType, Value};

use super::ViewResult;
use super::clauses::{Select, SortKey, TO_JSON, only_aggregate, only_output, with_default};
use super::evaluation::CAST_AROUND_SUBQUERY;
use super::join_order::{JOIN_TYPES, JoinOrder, bytewise_key_type, not_unique};
use super::node::Node;
use super::reader::{ViewReader, unfit};
use super::table_projection::json_element;
use crate::pg::collation::orders_by_bytes;
use crate::pg::{SqlType, StoredType};

const BUILD_OBJECT: [u32; 2] = [pg_sys::F_JSON_BUILD_OBJECT_ANY, pg_sys::F_JSONB_BUILD_OBJECT_ANY];

/// What an expression's value is needed as.
#[derive(Clone, Copy)]
enum Form {
    /// Itself, with this kind.
    Sql(SqlType),
    /// An element of an SQL array of this type.
    Element(ColumnType),
    Json {
        is_binary: bool,
    },
}

impl Form {
    /// The form of the parts that `node` makes JSON of.
    fn within(self, node: Node) -> Form {
        let is_binary =
            node.type_id() == pg_sys::JSONBOID || matches!(self, Form::Json { is_binary: true });
        Form::Json { is_binary }
    }

    /// What to evaluate in order to get `node` in this form, and its kind.
    fn apply(self, node: Node) -> (Node, SqlType) {
        match self {
            Form::Sql(kind) => (node, kind),
            Form::Element(element) => (node, SqlType { element, is_array: false }),
            Form::Json { is_binary } => {
                let json = node.to_json(is_binary);
                (json, json.kind())
            }
        }
    }
}

impl ViewReader<'_> {
    pub(super) fn column(
        &mut self,
        select: &Select,
        node: Node,
        kind: SqlType,
    ) -> ViewResult<Expression> {
        self.expression(select, node, Form::Sql(kind), Value::Null)
    }

    /// `default` stands in for the NULL of a subquery.
    fn expression(
        &mut self,
        select: &Select,
        node: Node,
        form: Form,
        default: Value,
    ) -> ViewResult<Expression> {
        // SAFETY: it only raises an error.
        unsafe { pg_sys::check_stack_depth() };
        // A subquery's row can have more columns than PostgreSQL's function takes.
        let is_too_wide = node
            .arguments_of(&BUILD_OBJECT)
            .is_some_and(|it| it.len() > pg_sys::FUNC_MAX_ARGS as usize);
        if !has_subquery(node) && select.places(node).len() <= 1 && !is_too_wide {
            return self.value(select, node, form).map(Expression::Value);
        }
        let outer = node.kind();
        let node = node.without_relabelling();
        // A cast that keeps the bytes can still change the JSON, as that from `cidr` to `inet` does.
        let text = SqlType { element: ColumnType::Text, is_array: false };
        let is_same_json = outer == node.kind()
            || outer.is_stored_like(text)
            || outer.element == ColumnType::WideNumeric;
        if matches!(form, Form::Json { .. }) && !is_same_json {
            return Err(CAST_AROUND_SUBQUERY.into());
        }
        let children = node.children();
        let is_text = |it: Node| it.kind().element == ColumnType::Text;
        let is_json = |it: Node| it.kind().element.is_json() && !it.kind().is_array;
        if let Some((value, constant)) = with_default(node) {
            let default = self.default(constant, form, default)?;
            self.expression(select, value, form, default)
        } else if node.arguments_of(&TO_JSON).is_some()
            || (node.tag() == NodeTag::T_CoerceViaIO && is_json(node) && is_json(children[0]))
        {
            self.expression(select, children[0], form.within(node), default)
        } else if node.tag() == NodeTag::T_ArrayCoerceExpr
            && is_text(node)
            && is_text(children[0])
            && children[1].without_relabelling().tag() == NodeTag::T_CaseTestExpr
        {
            self.expression(select, children[0], form, default)
        } else if node.arguments_of(&BUILD_OBJECT).is_some() {
            self.object(select, &children, form.within(node))
        } else if let Some(link) = node.cast::<pg_sys::SubLink>() {
            let query = *children.last().expect("it has a subquery");
            self.subquery(select, link.subLinkType, query, form, default)
        } else if has_subquery(node) {
            Err("computes with the result of a subquery".into())
        } else {
            Err("computes with the columns of several tables; select them as separate columns"
                .into())
        }
    }

    fn object(
        &mut self,
        select: &Select,
        arguments: &[Node],
        form: Form,
    ) -> ViewResult<Expression> {
        let mut members: Vec<(String, Expression)> = Vec::new();
        for pair in arguments.chunks(2) {
            let name = pair[0].literal().filter(|name| members.iter().all(|it| it.0 != *name));
            let (Some(name), Some(&value)) = (name, pair.get(1)) else {
                return Err(
                    "builds an object of several tables whose keys are not distinct literals"
                        .into(),
                );
            };
            members.push((name, self.expression(select, value, form, Value::Null)?));
        }
        Ok(Expression::Object(members))
    }

    fn subquery(
        &mut self,
        outer: &Select,
        kind: SubLinkType::Type,
        query: Node,
        form: Form,
        mut default: Value,
    ) -> ViewResult<Expression> {
        let is_aggregate = only_aggregate(query).is_some();
        let is_array = kind == SubLinkType::ARRAY_SUBLINK && !is_aggregate;
        if !is_array && kind != SubLinkType::EXPR_SUBLINK {
            return Err(
                "has EXISTS, IN, ANY or ALL with a subquery, or an ARRAY of an aggregate".into()
            );
        }
        let select = Select::read(query, outer.depth + 1)?;
        let order = select.join_order(|_| true).ok_or_else(|| {
            format!("has a subquery that is not joined to an outer table with = on {JOIN_TYPES}")
        })??;
        if !is_array && !is_aggregate {
            return self.lookup(&select, order, form, default);
        }
        let element = select.outputs[0];
        let output = only_output(query);
        if let Some((_, constant)) = with_default(output).filter(|_| is_aggregate) {
            default = self.default(constant, form, default)?;
        }
        let form = match form {
            _ if is_aggregate && !output.kind().is_array => form.within(output),
            Form::Sql(kind) if !element.kind().is_array => Form::Element(kind.element),
            Form::Json { .. } if !element.kind().is_array => form,
            _ => return Err("makes an array of arrays".into()),
        };
        let is_json = !matches!(form, Form::Element(kind) if kind.is_string());
        let empty = if is_json { Value::Json("[]".into()) } else { Value::Texts(Vec::new()) };
        let if_empty = if is_array { empty } else { default };
        let table = self.add_tables(order)?;
        let order = select.order.iter().map(|key| self.sort_key(&select, key));
        let mut order = order.collect::<ViewResult<Vec<_>>>()?;
        let is_distinct = select.is_distinct;
        if is_distinct {
            order.push(self.distinct_key(&select, element, form)?);
        }
        let element = self.expression(&select, element, form, Value::Null)?;
        let array = ArrayExpression { table, element, order, is_distinct, is_json, if_empty };
        Ok(Expression::Array(array.into()))
    }

    /// The order that brings equal elements together.
    fn distinct_key(
        &mut self,
        select: &Select,
        element: Node,
        form: Form,
    ) -> ViewResult<ArrayOrder> {
        let is_plain = !has_subquery(element) && select.places(element).len() <= 1;
        if !is_plain || bytewise_key_type(element, element.collation()).is_none() {
            return Err(format!("has DISTINCT on values that are not {JOIN_TYPES}"));
        }
        // SAFETY: it is an expression.
        let has_no_length = unsafe { pg_sys::exprTypmod(element.pointer()) } < 0;
        // JSON shows the padding, in which equal values of that type can differ.
        if matches!(form, Form::Json { .. })
            && element.kind().element == ColumnType::Char
            && has_no_length
        {
            return Err("has DISTINCT on a bpchar of no fixed length; cast it to text".into());
        }
        let value = self.value(select, element, Form::Sql(element.kind()))?;
        Ok(ArrayOrder { value, descending: false, nulls_first: false })
    }

    /// A subquery that gives one value, such as `(SELECT name FROM sellers WHERE id = seller_id)`.
    fn lookup(
        &mut self,
        select: &Select,
        mut order: JoinOrder,
        form: Form,
        default: Value,
    ) -> ViewResult<Expression> {
        let output = select.outputs[0];
        let [step] = &mut order[..] else {
            return Err("has a subquery for one value with a join; use LEFT JOIN instead".into());
        };
        if has_subquery(output) || select.places(output) != [step.from.place] {
            return Err("has a subquery whose one value is not of its own table alone".into());
        }
        let link = step.link.as_ref().filter(|it| it.is_unique(step.from));
        let unique_columns = link.ok_or_else(|| not_unique(step.from))?.fixed_columns.clone();
        step.on = std::mem::take(&mut step.filters);
        let id = self.add_tables(order)?;
        let value = self.value(select, output, form)?;
        let used = &mut self.tables[id.index()];
        used.projection.unique_columns = Some(unique_columns);
        used.projection.set_default(value.index, default.clone());
        used.make_optional(vec![default]);
        Ok(Expression::Value(value))
    }

    fn sort_key(&mut self, select: &Select, key: &SortKey) -> ViewResult<ArrayOrder> {
        use ColumnType::*;
        let &SortKey { value, operator, nulls_first } = key;
        if has_subquery(value) || select.places(value).len() > 1 {
            return Err("orders an array by an expression of several tables".into());
        }
        let kind = value.kind();
        let is_unordered = [Unsupported, WideNumeric, Citext, Enum, Inet, Cidr, Json, Jsonb, Point];
        // SAFETY: it only reads the catalogues, and its entries are never freed.
        let operators = unsafe {
            let wanted = pg_sys::TYPECACHE_LT_OPR | pg_sys::TYPECACHE_GT_OPR;
            &*pg_sys::lookup_type_cache(value.type_id(), wanted as _)
        };
        if kind.is_array
            || is_unordered.contains(&kind.element)
            || matches!(kind.element, Vector { .. })
            || ![operators.lt_opr, operators.gt_opr].contains(&operator)
        {
            return Err(
                "orders an array by something other than an integer, a float, a numeric(p,s), a \
                        text, a uuid, a boolean or a time; cast it to one of those"
                    .into(),
            );
        }
        if matches!(kind.element, Text | Char) && !orders_by_bytes(value.collation()) {
            return Err(
                "orders an array by a collation, whereas an index compares bytes; write ORDER BY \
                        ... COLLATE \"C\""
                    .into(),
            );
        }
        let value = self.value(select, value, Form::Sql(kind))?;
        Ok(ArrayOrder { value, descending: operator == operators.gt_opr, nulls_first })
    }

    /// Has an expression evaluated on the rows of the one table that it names. A constant is the root's.
    fn value(&mut self, select: &Select, node: Node, form: Form) -> ViewResult<ValueRef> {
        let table =
            select.places(node).first().map_or(joins::TableId::ROOT, |place| self.ids[place]);
        let used = &mut self.tables[table.index()];
        let (node, kind) = form.apply(node);
        let is_json_element = matches!(form, Form::Element(kind) if !kind.is_string());
        let index = used.projection.add_value(&used.table, node, kind, is_json_element)?;
        Ok(ValueRef { table, index })
    }

    /// The value of the constant in a `COALESCE`, unless that is NULL too.
    fn default(&mut self, constant: Node, form: Form, otherwise: Value) -> ViewResult<Value> {
        let root = &mut self.tables[0];
        let (node, kind) = form.apply(constant);
        let value = root.projection.constant(&root.table, node, kind)?.map_err(unfit)?;
        Ok(match form {
            _ if value == Value::Null => otherwise,
            Form::Element(kind) if !kind.is_string() => json_element(kind, value),
            _ => value,
        })
    }
}

fn has_subquery(node: Node) -> bool {
    node.descendants().iter().any(|it| it.tag() == NodeTag::T_SubLink)
}
