//! One `SELECT` of a view, taken apart into tables, conditions and outputs.

use std::ptr::null_mut;
use std::rc::Rc;

use pgrx::pg_sys::{self, JoinType, RTEKind};

use super::ViewResult;
use super::node::Node;
use crate::pg::{LockMode, Table, TableId, elements, string, version};

/// The functions that give a value as JSON.
pub const TO_JSON: [u32; 4] = [
    pg_sys::F_TO_JSON,
    pg_sys::F_TO_JSONB,
    pg_sys::F_ARRAY_TO_JSON_ANYARRAY,
    pg_sys::F_ROW_TO_JSON_RECORD,
];

/// Names one use of a table: how many queries are around its own, and its number in that one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub depth: u32,
    pub number: i32,
}

/// A `SELECT`, whose expressions name no column of a join, but only those of tables.
pub struct Select {
    query: Node,
    /// The numbers of its lateral subqueries that make one array. Each is read as if it were in a column.
    laterals: Vec<i32>,
    pub depth: u32,
    pub tables: Vec<FromTable>,
    /// The parts of its `WHERE`, and of the conditions of its inner joins.
    pub conditions: Vec<Node>,
    pub outputs: Vec<Node>,
    pub order: Vec<SortKey>,
    pub is_distinct: bool,
}

pub struct FromTable {
    pub place: Place,
    pub table: Rc<Table>,
    /// The parts of its `ON`, if it is left-joined.
    pub left_join: Option<Vec<Node>>,
}

pub struct SortKey {
    pub value: Node,
    pub operator: pg_sys::Oid,
    pub nulls_first: bool,
}

impl Select {
    /// If the only output of a subquery is `array_agg`, `json_agg` or `jsonb_agg`, the result is the
    /// `SELECT` of what that aggregates.
    pub fn read(node: Node, depth: u32) -> ViewResult<Select> {
        let query = node.cast::<pg_sys::Query>().expect("it is a query");
        expect_plain(query, depth)?;
        if let Some((inner, names, is_binary)) = aggregated_subquery(node).filter(|_| depth > 0) {
            let mut it = Select::read(inner, depth + 1)?;
            it.outputs = vec![Node::object(names.into_iter().zip(it.outputs)).to_json(is_binary)];
            return Ok(it);
        }
        let mut it = Select {
            query: node,
            laterals: Vec::new(),
            depth,
            tables: Vec::new(),
            conditions: Vec::new(),
            outputs: Vec::new(),
            order: Vec::new(),
            is_distinct: !query.distinctClause.is_null(),
        };
        // SAFETY: each of these members is null, a node, or a list of nodes of the kind that is used.
        unsafe {
            it.add_from(Node::new(query.jointree).expect("a SELECT has one"))?;
            let (mut targets, mut order) = (query.targetList, query.sortClause);
            if query.hasAggs {
                let aggregate = only_aggregate(node).filter(|_| depth > 0).ok_or(
                    "has an aggregate, and only a subquery whose whole output is array_agg, json_agg \
                     or jsonb_agg may",
                )?;
                it.conditions.extend(it.conjuncts(Node::new(aggregate.aggfilter)));
                it.is_distinct = !aggregate.aggdistinct.is_null();
                (targets, order) = (aggregate.args, aggregate.aggorder);
            }
            it.outputs = outputs(targets).into_iter().map(|node| it.flatten(node)).collect();
            for key in Node::list(order) {
                let value = Node::new(pg_sys::get_sortgroupclause_expr(key.pointer(), targets));
                let key = key.cast::<pg_sys::SortGroupClause>().expect("it is a sort key");
                let value = it.flatten(value.expect("a sort key has an expression"));
                it.order.push(SortKey {
                    value,
                    operator: key.sortop,
                    nulls_first: key.nulls_first,
                });
            }
        }
        if it.tables.is_empty() { Err("has a SELECT without a table".into()) } else { Ok(it) }
    }

    /// The tables whose columns one of its expressions names.
    pub fn places(&self, expression: Node) -> Vec<Place> {
        let place = |it: &pg_sys::Var| Place {
            depth: self.depth.saturating_sub(it.varlevelsup),
            number: it.varno,
        };
        let mut places = Vec::from_iter(expression.variables().map(place));
        places.sort();
        places.dedup();
        places
    }

    fn add_from(&mut self, item: Node) -> ViewResult<()> {
        if let Some(from) = item.cast::<pg_sys::FromExpr>() {
            // SAFETY: it has a list of nodes, and a condition or none.
            let (items, condition) = unsafe { (Node::list(from.fromlist), Node::new(from.quals)) };
            items.into_iter().try_for_each(|item| self.add_from(item))?;
            self.conditions.extend(self.conjuncts(condition));
            return Ok(());
        }
        let Some(join) = item.cast::<pg_sys::JoinExpr>() else { return self.add_table(item, None) };
        let parts = item.children();
        let conditions = self.conjuncts(parts.get(2).copied());
        let (kept, optional) = match join.jointype {
            JoinType::JOIN_INNER => {
                self.conditions.extend(conditions);
                return parts[..2].iter().try_for_each(|&side| self.add_from(side));
            }
            JoinType::JOIN_LEFT => (parts[0], parts[1]),
            JoinType::JOIN_RIGHT => (parts[1], parts[0]),
            _ => return Err("has a FULL JOIN".into()),
        };
        self.add_from(kept)?;
        self.add_table(optional, Some(conditions))
    }

    fn add_table(&mut self, item: Node, left_join: Option<Vec<Node>>) -> ViewResult<()> {
        let reference = item.cast::<pg_sys::RangeTblRef>();
        let number =
            reference.ok_or("has an outer join to a join; join one table at a time")?.rtindex;
        let entry = entry_of(self.query, number);
        // SAFETY: it is null or a query.
        let array = unsafe { Node::new(entry.subquery) }.filter(|&it| only_aggregate(it).is_some());
        let is_true =
            |it: &Node| it.cast::<pg_sys::Const>().is_some_and(|it| it.constvalue.value() != 0);
        if let Some(query) = array.and_then(Node::cast)
            && left_join.iter().flatten().all(is_true)
        {
            // It must have exactly one row, even if no mapped column reads it.
            expect_plain(query, self.depth + 1)?;
            self.laterals.push(number);
            return Ok(());
        }
        match entry.rtekind {
            RTEKind::RTE_RELATION if entry.tablesample.is_null() => {}
            RTEKind::RTE_RELATION => return Err("has TABLESAMPLE".into()),
            _ if entry.lateral => {
                return Err("has a LATERAL join that does more than make one array".into());
            }
            RTEKind::RTE_SUBQUERY => return Err("has a subquery in FROM".into()),
            _ => return Err("has a function or VALUES in FROM".into()),
        }
        let id = TableId(entry.relid.to_u32());
        let table = Table::open(id, LockMode::Read).expect("the view depends on it");
        let problem = if table.is_view() {
            Some("is a view too; select from its tables")
        } else if id.is_partitioned() || table.is_partition() {
            Some("is partitioned, or a partition")
        } else {
            table.unsupported_reason()
        };
        if let Some(problem) = problem {
            return Err(format!("reads \"{}\", which {problem}", table.name()));
        }
        let place = Place { depth: self.depth, number };
        self.tables.push(FromTable { place, table: table.into(), left_join });
        Ok(())
    }

    fn conjuncts(&self, condition: Option<Node>) -> Vec<Node> {
        condition.map(|it| self.flatten(it).conjuncts()).unwrap_or_default()
    }

    fn flatten(&self, node: Node) -> Node {
        // SAFETY: it is one of the query's expressions, and the result is a copy.
        unsafe {
            let mut node = version::flatten_join_columns(self.query.pointer(), node.pointer());
            for &number in self.laterals.iter().rev() {
                let mut entry = *entry_of(self.query, number);
                let mut link = pg_sys::SubLink {
                    xpr: pg_sys::Expr { type_: pg_sys::NodeTag::T_SubLink },
                    subLinkType: pg_sys::SubLinkType::EXPR_SUBLINK,
                    subselect: entry.subquery.cast(),
                    ..Default::default()
                };
                let link =
                    version::flatten_join_columns(self.query.pointer(), (&raw mut link).cast());
                let target = pg_sys::makeTargetEntry(link.cast(), 1, null_mut(), false);
                node = version::replace_columns(
                    node,
                    number,
                    &mut entry,
                    pg_sys::lappend(null_mut(), target.cast()),
                );
            }
            Node::new(node).expect("a node stays one")
        }
    }
}

fn entry_of<'a>(query: Node, number: i32) -> &'a pg_sys::RangeTblEntry {
    // SAFETY: a range table is a list of nodes.
    let entries =
        unsafe { Node::list(query.cast::<pg_sys::Query>().expect("it is a query").rtable) };
    entries[number as usize - 1].cast().expect("it is in a range table")
}

/// The inner query of `SELECT json_agg(t) FROM (SELECT ...) t`, the names of its columns, and whether
/// each row is aggregated as a `jsonb`.
fn aggregated_subquery(node: Node) -> Option<(Node, Vec<String>, bool)> {
    let (query, aggregate) = (node.cast::<pg_sys::Query>()?, only_aggregate(node)?);
    // SAFETY: each of these members is null, a node, or a list of the kind that is used.
    unsafe {
        let [from] = Node::new(query.jointree)?.children()[..] else { return None };
        let entry = entry_of(node, from.cast::<pg_sys::RangeTblRef>()?.rtindex);
        let inner = Node::new(entry.subquery)?;
        let element = outputs(aggregate.args)[0];
        let row =
            element.arguments_of(&TO_JSON).map_or(element, |it| it[0]).cast::<pg_sys::Var>()?;
        let is_plain = aggregate.aggorder.is_null()
            && aggregate.aggdistinct.is_null()
            && aggregate.aggfilter.is_null();
        let names = elements::<pg_sys::String>((*entry.eref).colnames).into_iter();
        let names = names.filter_map(|it| string((*it).sval));
        (is_plain && row.varattno == 0 && !(*entry.subquery).hasAggs)
            .then(|| (inner, names.collect(), element.type_id() == pg_sys::JSONBOID))
    }
}

/// The only output of a subquery.
pub fn only_output(query: Node) -> Node {
    // SAFETY: that is a target list, and a subquery that gives a value has one column.
    unsafe { outputs(query.cast::<pg_sys::Query>().expect("it is a query").targetList)[0] }
}

/// The aggregate that makes a subquery's array, which `COALESCE` may be around.
pub fn only_aggregate<'a>(query: Node) -> Option<&'a pg_sys::Aggref> {
    let functions = [pg_sys::F_ARRAY_AGG_ANYNONARRAY, pg_sys::F_JSON_AGG, pg_sys::F_JSONB_AGG];
    // SAFETY: that is a target list.
    let [output] = unsafe { outputs(query.cast::<pg_sys::Query>()?.targetList) }[..] else {
        return None;
    };
    let aggregate = with_default(output).map_or(output, |it| it.0).cast::<pg_sys::Aggref>();
    aggregate.filter(|it| functions.contains(&it.aggfnoid.to_u32()))
}

/// The two parts of `COALESCE(value, constant)`.
pub fn with_default(node: Node) -> Option<(Node, Node)> {
    match (node.tag(), &node.children()[..]) {
        (pg_sys::NodeTag::T_CoalesceExpr, &[value, default]) => {
            default.variables().next().is_none().then_some((value, default))
        }
        _ => None,
    }
}

/// # Safety
/// `targets` is a target list.
unsafe fn outputs(targets: *mut pg_sys::List) -> Vec<Node> {
    let is_shown = |it: &Node| it.cast::<pg_sys::TargetEntry>().is_some_and(|it| !it.resjunk);
    // SAFETY: the caller guarantees this.
    unsafe { Node::list(targets) }.into_iter().filter(is_shown).map(|it| it.children()[0]).collect()
}

fn expect_plain(query: &pg_sys::Query, depth: u32) -> ViewResult<()> {
    let clauses = [
        (!query.setOperations.is_null(), "UNION, INTERSECT or EXCEPT"),
        (!query.cteList.is_null(), "WITH"),
        (
            !query.groupClause.is_null() || !query.groupingSets.is_null(),
            "GROUP BY; gather a row's children with a subquery, as in ARRAY(SELECT ...)",
        ),
        (!query.havingQual.is_null(), "HAVING"),
        (query.hasDistinctOn || (depth == 0 && !query.distinctClause.is_null()), "DISTINCT"),
        (!query.limitCount.is_null() || !query.limitOffset.is_null(), "LIMIT or OFFSET"),
        (query.hasWindowFuncs, "a window function"),
        (query.hasTargetSRFs, "a function that returns a set"),
        (!query.rowMarks.is_null(), "FOR UPDATE or FOR SHARE"),
    ];
    clauses.into_iter().find(|it| it.0).map_or(Ok(()), |(_, name)| Err(format!("has {name}")))
}
