//! Arranging the tables of one `SELECT` as a tree, in which each finds at most one row of the next.

use std::collections::BTreeSet;

use pgrx::pg_sys::{self, Oid};
use snapdex_schema::{ColumnType, KeyType};

use super::ViewResult;
use super::clauses::{FromTable, Place, Select};
use super::identity::has_unique_key;
use super::immutability::expect_immutable;
use super::node::Node;
use crate::pg::Snapshot;

/// A `SELECT`'s tables, each after the one that it is joined to.
pub type JoinOrder<'a> = Vec<JoinStep<'a>>;

pub struct JoinStep<'a> {
    pub from: &'a FromTable,
    /// Only the view's root has none.
    pub link: Option<JoinLink>,
    /// The conditions on its row without which it counts as missing.
    pub on: Vec<Node>,
    /// The conditions on its row without which the `SELECT` has no row.
    pub filters: Vec<Node>,
}

pub struct JoinLink {
    pub parent: Place,
    pub parent_key: Vec<Node>,
    pub own_key: Vec<Node>,
    /// The conditions on the parent's row without which it finds nothing.
    pub only_if: Vec<Node>,
    /// The table's columns that the join fixes.
    pub fixed_columns: BTreeSet<u16>,
}

impl Select {
    /// The first order that works, of those which begin with a table that `may_lead` accepts. In a
    /// subquery, that table is joined to an outer one.
    pub fn join_order(
        &self,
        may_lead: impl Fn(&FromTable) -> bool,
    ) -> Option<ViewResult<JoinOrder<'_>>> {
        let left_joins = self.tables.iter().flat_map(|it| it.left_join.iter().flatten());
        if let Err(problem) =
            self.conditions.iter().chain(left_joins).try_for_each(|&it| expect_immutable(it))
        {
            return Some(Err(problem));
        }
        let leaders = self.tables.iter().filter(|it| it.left_join.is_none() && may_lead(it));
        leaders
            .filter_map(|first| self.order_from(first))
            .reduce(|first, next| first.or_else(|it| next.or(Err(it))))
    }

    fn order_from<'a>(&'a self, first: &'a FromTable) -> Option<ViewResult<JoinOrder<'a>>> {
        let mut conditions = self.conditions.clone();
        let mut link = None;
        if self.depth > 0 {
            let outer = conditions
                .iter()
                .flat_map(|&it| self.places(it))
                .filter(|it| it.depth < self.depth);
            let (mut found, rest) =
                outer.into_iter().find_map(|it| self.link(first, it, &conditions))?;
            (found.only_if, conditions) =
                rest.into_iter().partition(|&it| self.places(it) == [found.parent]);
            link = Some(found);
        }
        let first = JoinStep { from: first, link, on: Vec::new(), filters: Vec::new() };
        Some(self.complete(vec![first], conditions))
    }

    fn complete<'a>(
        &'a self,
        mut order: JoinOrder<'a>,
        mut conditions: Vec<Node>,
    ) -> ViewResult<JoinOrder<'a>> {
        loop {
            let is_pending = |it: &&FromTable| order.iter().all(|step| step.from.place != it.place);
            let pending = Vec::from_iter(self.tables.iter().filter(is_pending));
            let Some(unjoined) = pending.first() else { break };
            let lookup = |&from: &&'a FromTable| {
                let among = from.left_join.as_ref().unwrap_or(&conditions);
                let mut links = order.iter().filter_map(|it| self.link(from, it.from.place, among));
                Some((from, links.find(|(link, _)| link.is_unique(from))?))
            };
            let (from, (mut link, rest)) =
                pending.iter().find_map(lookup).ok_or_else(|| not_unique(unjoined))?;
            let mut on = Vec::new();
            if from.left_join.is_some() {
                (link.only_if, on) =
                    rest.into_iter().partition(|&it| self.places(it) == [link.parent]);
                if on.iter().flat_map(|&it| self.places(it)).any(|it| it != from.place) {
                    return Err(SEVERAL_TABLES.into());
                }
            } else {
                conditions = rest;
            }
            order.push(JoinStep { from, link: Some(link), on, filters: Vec::new() });
        }
        for condition in conditions {
            let places = self.places(condition);
            let step = order.iter_mut().find(|step| places.iter().all(|&it| it == step.from.place));
            step.ok_or(SEVERAL_TABLES)?.filters.push(condition);
        }
        Ok(order)
    }

    /// The equalities among `conditions` that join a table to `parent`, and the other conditions.
    fn link(
        &self,
        from: &FromTable,
        parent: Place,
        conditions: &[Node],
    ) -> Option<(JoinLink, Vec<Node>)> {
        let mut pairs = Vec::new();
        let mut rest = Vec::new();
        let mut fixed_columns = BTreeSet::new();
        for &condition in conditions {
            let both_ways =
                bytewise_equality(condition).into_iter().flat_map(|(a, b)| [(a, b), (b, a)]);
            let pair = both_ways.into_iter().find(|&(own, other)| {
                self.places(own) == [from.place]
                    && self.places(other).iter().all(|&it| it == parent)
            });
            fixed_columns.extend(pair.and_then(|(own, _)| column_index(own)));
            match pair.filter(|&(_, other)| !self.places(other).is_empty()) {
                Some(pair) => pairs.push(pair),
                None => rest.push(condition),
            }
        }
        let (own_key, parent_key): (Vec<_>, _) = pairs.into_iter().unzip();
        let link = JoinLink { parent, parent_key, own_key, only_if: Vec::new(), fixed_columns };
        (!link.own_key.is_empty()).then_some((link, rest))
    }
}

impl JoinLink {
    pub fn is_unique(&self, from: &FromTable) -> bool {
        has_unique_key(from.table.id(), &self.fixed_columns, &Snapshot::latest())
    }
}

const SEVERAL_TABLES: &str =
    "has a condition on several tables that is not the equality by which one is joined to another";

/// The types that a join may compare, for messages.
pub const JOIN_TYPES: &str = "integers, uuids, enums, booleans, times of one type, or texts with a \
    deterministic collation";

pub fn not_unique(from: &FromTable) -> String {
    format!(
        "does not join \"{}\" by a unique key: a join must compare with = all the columns of a \
         primary key, or of a unique index that is neither partial nor DEFERRABLE, and those must be \
         {JOIN_TYPES}; to gather many rows, use ARRAY(SELECT ...)",
        from.table.name()
    )
}

/// The index of the ordinary column that an expression is.
pub fn column_index(node: Node) -> Option<u16> {
    u16::try_from(node.column()?.varattno - 1).ok()
}

/// The type of key that an expression makes, if its values are equal just when their keys are.
pub fn bytewise_key_type(node: Node, collation: Oid) -> Option<KeyType> {
    use ColumnType::{Cidr, Citext, Inet};
    let kind = node.kind();
    // SAFETY: it only reads the catalogues.
    let is_deterministic =
        collation == Oid::INVALID || unsafe { pg_sys::get_collation_isdeterministic(collation) };
    let is_bytewise =
        is_deterministic && !kind.is_array && ![Citext, Inet, Cidr].contains(&kind.element);
    kind.element.key_type().filter(|_| is_bytewise)
}

/// The sides of a condition that is true just when they make the same key.
fn bytewise_equality(condition: Node) -> Option<(Node, Node)> {
    let comparison = condition.cast::<pg_sys::OpExpr>()?;
    let [left, right] = condition.children()[..] else { return None };
    let [left_key, right_key] =
        [left, right].map(|it| bytewise_key_type(it, comparison.inputcollid));
    let is_alike =
        left_key? == right_key? && (left_key? == KeyType::Int || left.kind() == right.kind());
    // SAFETY: these only read the catalogues.
    let strategy = unsafe {
        let wanted = pg_sys::TYPECACHE_BTREE_OPFAMILY as _;
        let family =
            (*pg_sys::lookup_type_cache(pg_sys::getBaseType(left.type_id()), wanted)).btree_opf;
        pg_sys::get_op_opfamily_strategy(comparison.opno, family) as u32
    };
    (is_alike && strategy == pg_sys::BTEqualStrategyNumber).then_some((left, right))
}
