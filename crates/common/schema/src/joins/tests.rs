//! The joins themselves are compared with a model in the index's tests.

use std::rc::Rc;
use std::sync::Arc;

use super::*;
use crate::{Field, FieldType, IndexDefinition, KeyType, Mapping, PrimaryKey};

const CHILD: TableId = TableId(1);
const LOOKUP: TableId = TableId(2);

struct Children(Vec<Rc<TableRow>>);

impl RowFinder for Children {
    type Error = AmbiguousJoin;

    fn find(&mut self, address: &RowAddress) -> Result<Vec<Rc<TableRow>>, AmbiguousJoin> {
        Ok(if matches!(address, RowAddress::Term(_)) { self.0.clone() } else { Vec::new() })
    }

    fn reserve(&mut self, _: usize) -> Result<(), AmbiguousJoin> {
        Ok(())
    }
}

fn mapping() -> Mapping {
    let tags = Field::new("tags", FieldType::Keyword).multi_valued();
    Mapping::plain(PrimaryKey::single("id", KeyType::Int), [tags])
}

/// An array of the children's first values, in the order of their second.
fn joins(descending: bool, nulls_first: bool, is_distinct: bool) -> Joins {
    let join =
        |parent_key, own_key, kind| Some(Join { parent: TableId::ROOT, parent_key, own_key, kind });
    let tables = [
        None,
        join(JoinKey::Primary, JoinKey::Other(0), JoinKind::Many),
        join(JoinKey::Other(0), JoinKey::Primary, JoinKind::Left { if_missing: Vec::new() }),
    ];
    let array = ArrayExpression {
        table: CHILD,
        element: Expression::Value(ValueRef { table: CHILD, index: 0 }),
        order: vec![ArrayOrder {
            value: ValueRef { table: CHILD, index: 1 },
            descending,
            nulls_first,
        }],
        is_distinct,
        is_json: false,
        if_empty: Value::Null,
    };
    let tables = tables.map(|join| JoinedTable { name: "t".into(), join }).into();
    Joins { tables, columns: vec![Expression::Array(array.into())] }
}

fn row(key: i64, values: Vec<Value>) -> TableRow {
    TableRow { key: Key::Int(key), join_keys: vec![Some(Key::Int(7))], values, passes: true }
}

#[test]
fn arrays_are_ordered_as_in_postgresql() {
    let children = [
        ("n", Some(f64::NAN)),
        ("a", Some(-1.0)),
        ("-", None),
        ("b", Some(2.0)),
        ("a", Some(-1.0)),
    ];
    let child = |(key, (tag, rank)): (i64, (&str, Option<f64>))| {
        Rc::new(row(key, vec![Value::Text(tag.into()), rank.map_or(Value::Null, Value::Double)]))
    };
    let mut children = Children((0..).zip(children).map(child).collect());
    for (joins, expected) in [
        (joins(false, false, false), "aabn-"),
        (joins(false, true, true), "-abn"),
        (joins(true, true, false), "-nbaa"),
        (joins(true, false, true), "nba-"),
    ] {
        let document = joins.assemble(Rc::new(row(7, Vec::new())), &mut children);
        let tags = expected.chars().map(|tag| Some(tag.to_string()));
        assert_eq!(document.unwrap().unwrap().values, [Value::Texts(tags.collect())]);
    }
}

#[test]
fn a_stored_row_reads_back_and_a_value_of_another_type_is_refused() {
    let joins = joins(false, false, false);
    let child = row(-3, vec![Value::Text("\0é語".into()), Value::Decimal(i128::MIN)]);
    let (_, stored) = joins.encode(&mapping(), CHILD, &child).unwrap().unwrap();
    assert!(Joins::stored_mapping().fits(&stored));
    let Value::Json(text) = &stored.values[1] else { panic!("{stored:?}") };
    assert_eq!(Joins::decode(text), Some((CHILD, child)));
    assert!(joins.encode(&mapping(), CHILD, &row(1, vec![Value::Int(1)])).is_err());
}

#[test]
fn children_go_with_their_root_unless_a_column_routes_it() {
    let joins = Arc::new(joins(false, false, false));
    for (routing_column, expected) in
        [(None, [false, false, true]), (Some("shop"), [false, true, true])]
    {
        let definition = IndexDefinition {
            name: "v".into(),
            aliases: Vec::new(),
            shards: 4,
            replicas: 0,
            routing_column: routing_column.map(String::from),
            caches_counts: false,
            mapping: Mapping { joins: Some(joins.clone()), ..mapping() },
        };
        let located = [(TableId::ROOT, 7), (CHILD, 1), (LOOKUP, 2)]
            .map(|(table, key)| joins.locate(&mapping(), table, &row(key, Vec::new())).unwrap());
        assert_eq!(located[0].0, located[1].0);
        assert_eq!(located.map(|(_, key)| definition.is_in_every_shard(&key)), expected);
    }
}
