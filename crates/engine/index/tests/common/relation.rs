//! What a seeded test indexes: the toy database's one table, or a view of seven tables.
//!
//! The toy database knows only keys and labels. For the view, a key stands for a table and an id, and
//! a version's other columns are drawn from its label. So an update moves a row to another parent. In
//! SQL the view would be:
//!
//! ```sql
//! SELECT l.id, l.label, s.label, coalesce(c.label, 'none'), d.label,
//!   ARRAY(SELECT t.label FROM links k JOIN tags t ON t.id = k.second
//!         WHERE k.first = l.id AND k.passes AND t.passes ORDER BY t.first DESC, k.id),
//!   (SELECT jsonb_agg(jsonb_build_object('label', v.label) ORDER BY v.id)
//!    FROM variants v WHERE v.first = l.id AND v.passes)
//! FROM listings l JOIN sellers s ON s.id = l.first
//!   LEFT JOIN countries c ON c.id = s.first
//!   LEFT JOIN details d ON d.first = l.id
//! WHERE l.passes AND s.passes AND c.passes IS NOT FALSE AND d.passes IS NOT FALSE
//! ```

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::sync::{Arc, LazyLock};

use snapdex_index::{CatchUpError, Replica, ReplicaState};
use snapdex_mvcc::{FeedCursor, Position, Snapshot};
use snapdex_schema::joins::{
    ArrayExpression, ArrayOrder, Expression, Join, JoinKey, JoinKind, JoinedTable, Joins, TableId,
    TableRow, ValueRef,
};
use snapdex_schema::{
    Column, ColumnId, ColumnType, Field, FieldId, FieldType, Key, KeyType, Mapping, Origin,
    PrimaryKey, Row, Value,
};

use crate::common::{self, SHARD, limits};

const TABLES: i64 = 7;
pub const LISTINGS: TableId = TableId::ROOT;
pub const SELLERS: TableId = TableId(1);
const COUNTRIES: TableId = TableId(2);
const DETAILS: TableId = TableId(3);
const LINKS: TableId = TableId(4);
const TAGS: TableId = TableId(5);
pub const VARIANTS: TableId = TableId(6);

static VIEW_MAPPING: LazyLock<Arc<Mapping>> = LazyLock::new(|| {
    let texts = ["label", "seller", "country", "detail"];
    let mut columns = Vec::from(texts.map(|name| Column::new(name, ColumnType::Text)));
    columns.push(Column::array("tags", ColumnType::Text));
    let field = |(id, column): (u16, &Column)| Field {
        origins: vec![Origin::of(ColumnId(id))],
        is_multi_valued: column.is_array,
        ..Field::new(&column.name, FieldType::Keyword)
    };
    let fields = (0..).zip(&columns).map(field).collect();
    columns.push(Column::new("variants", ColumnType::Jsonb));
    let mapping = Mapping::new(PrimaryKey::single("id", KeyType::Int), columns, fields, true);
    joins().validate(&mapping).unwrap();
    Arc::new(Mapping { joins: Some(joins().into()), ..mapping })
});

#[derive(Clone, Copy, PartialEq)]
pub enum Relation {
    Table,
    View,
}

/// A row of any of the view's tables.
struct ModelRow {
    table: TableId,
    id: i64,
    label: String,
    first: Option<i64>,
    second: Option<i64>,
    passes: bool,
}

impl Relation {
    pub fn mapping(self) -> Arc<Mapping> {
        if self == Relation::View { VIEW_MAPPING.clone() } else { common::mapping() }
    }

    pub fn open(self, dir: &Path, start: Position) -> Replica {
        let start = FeedCursor::default().at(start);
        Replica::open(dir, SHARD, self.mapping(), start).unwrap().with_limits(limits())
    }

    pub fn is_root(self, key: i64) -> bool {
        self == Relation::Table || key % TABLES == 0
    }

    pub fn is_looked_up(self, key: i64) -> bool {
        self == Relation::View
            && [SELLERS, COUNTRIES, DETAILS, TAGS].contains(&ModelRow::new(key, "").table)
    }

    /// What the stream carries for a version, if anything.
    pub fn row(self, key: i64, label: &str) -> Option<Row> {
        if self == Relation::Table {
            return Some(common::row(key, label));
        }
        let ModelRow { table, id, label, first, second, passes } = ModelRow::new(key, label);
        let label =
            if table == VARIANTS { Value::Json(format!("{label:?}")) } else { Value::Text(label) };
        let row = TableRow {
            key: Key::Int(id),
            join_keys: vec![first.map(Key::Int), second.map(Key::Int)],
            values: vec![label, first.map_or(Value::Null, Value::Int)],
            passes,
        };
        let joins = VIEW_MAPPING.joins.as_ref().unwrap();
        joins.encode(&VIEW_MAPPING, table, &row).unwrap().map(|(_, row)| row)
    }

    /// What [`read`](Self::read) must return at a snapshot that sees these versions.
    pub fn select(self, mut versions: Vec<(i64, String)>) -> Vec<(i64, String)> {
        versions.sort();
        if self == Relation::View {
            versions = join(&Vec::from_iter(
                versions.iter().map(|(key, label)| ModelRow::new(*key, label)),
            ));
            versions.sort();
        }
        versions
    }

    /// The key and the contents of each document that `snapshot` sees, in order.
    pub fn read(
        self,
        state: &ReplicaState,
        snapshot: &Snapshot,
    ) -> Result<Vec<(i64, String)>, CatchUpError> {
        if self == Relation::Table {
            return common::read(state, snapshot);
        }
        let mut documents = Vec::new();
        for view in state.views(snapshot)? {
            assert_eq!(view.totals(FieldId(0)).unwrap().length, view.docs().count() as u64);
            for Row { key, values } in view.docs().map(|doc| view.part().row(doc).unwrap()) {
                let Key::Int(key) = key else { panic!("no test wrote {key}") };
                documents.push((key, format!("{values:?}")));
            }
        }
        documents.sort();
        Ok(documents)
    }
}

pub fn finish_assembly(replica: &mut Replica) {
    while replica.is_assembling() {
        replica.continue_assembly();
    }
}

impl ModelRow {
    fn new(key: i64, label: &str) -> ModelRow {
        let draw = |column: u8| {
            let mut hasher = DefaultHasher::new();
            (column, label).hash(&mut hasher);
            let number = (hasher.finish() % 13) as i64;
            (number > 0).then_some(number % 3)
        };
        let table = TableId((key % TABLES) as u16);
        let id = key / TABLES;
        ModelRow {
            table,
            id,
            label: label.into(),
            first: if table == DETAILS { draw(0).and(Some(id ^ 1)) } else { draw(0) },
            second: draw(1),
            passes: draw(2).is_some(),
        }
    }
}

/// The view's rows, computed without [`Joins`]. `rows` are in the order of their ids.
fn join(rows: &[ModelRow]) -> Vec<(i64, String)> {
    let all = |table| rows.iter().filter(move |row| row.table == table);
    let passing = |table| all(table).filter(|row| row.passes);
    let left = |table, is_joined: &dyn Fn(&ModelRow) -> bool| {
        let found = Vec::from_iter(all(table).filter(|row| is_joined(row)));
        let labels = found.iter().filter(|row| row.passes).map(|row| Some(row.label.clone()));
        if found.is_empty() { vec![None] } else { labels.collect() }
    };
    let mut documents = Vec::new();
    for listing in passing(LISTINGS) {
        let is_child = |row: &ModelRow| row.first == Some(listing.id);
        let mut tags = Vec::new();
        for link in passing(LINKS).filter(|link| is_child(link)) {
            tags.extend(
                passing(TAGS).filter(|tag| Some(tag.id) == link.second).map(|tag| (link.id, tag)),
            );
        }
        tags.sort_by_key(|(link, tag)| (-tag.first.unwrap_or(i64::MAX), *link, &tag.label));
        let tags = Value::Texts(tags.iter().map(|(_, tag)| Some(tag.label.clone())).collect());
        let variants = passing(VARIANTS).filter(|variant| is_child(variant));
        let variants = Vec::from_iter(variants.map(|it| format!(r#"{{"label": {:?}}}"#, it.label)));
        let variants = match variants.is_empty() {
            true => Value::Null,
            // A part gives back stored JSON as a text.
            false => Value::Text(format!("[{}]", variants.join(", "))),
        };
        for seller in passing(SELLERS).filter(|seller| Some(seller.id) == listing.first) {
            for country in left(COUNTRIES, &|country| Some(country.id) == seller.first) {
                for detail in left(DETAILS, &is_child) {
                    let values = [
                        Value::Text(listing.label.clone()),
                        Value::Text(seller.label.clone()),
                        Value::Text(country.clone().unwrap_or("none".into())),
                        detail.map_or(Value::Null, Value::Text),
                        tags.clone(),
                        variants.clone(),
                    ];
                    documents.push((listing.id, format!("{values:?}")));
                }
            }
        }
    }
    documents
}

fn joins() -> Joins {
    use JoinKey::{Other, Primary};
    let table = |parent, parent_key, own_key, kind| JoinedTable {
        name: "joined".into(),
        join: Some(Join { parent, parent_key, own_key, kind }),
    };
    let left = |default| JoinKind::Left { if_missing: vec![default] };
    let label = |table| Expression::Value(ValueRef { table, index: 0 });
    let by_first = ArrayOrder {
        value: ValueRef { table: TAGS, index: 1 },
        descending: true,
        nulls_first: true,
    };
    let tags = ArrayExpression {
        table: LINKS,
        element: label(TAGS),
        order: vec![by_first],
        is_distinct: false,
        is_json: false,
        if_empty: Value::Texts(Vec::new()),
    };
    let variants = ArrayExpression {
        table: VARIANTS,
        element: Expression::Object(vec![("label".into(), label(VARIANTS))]),
        order: Vec::new(),
        is_distinct: false,
        is_json: true,
        if_empty: Value::Null,
    };
    let mut columns = Vec::from([LISTINGS, SELLERS, COUNTRIES, DETAILS].map(label));
    columns.extend([tags, variants].map(|array| Expression::Array(array.into())));
    let tables = vec![
        JoinedTable { name: "listings".into(), join: None },
        table(LISTINGS, Other(0), Primary, JoinKind::Inner),
        table(SELLERS, Other(0), Primary, left(Value::Text("none".into()))),
        table(LISTINGS, Primary, Other(0), left(Value::Null)),
        table(LISTINGS, Primary, Other(0), JoinKind::Many),
        table(LINKS, Other(1), Primary, JoinKind::Inner),
        table(LISTINGS, Primary, Other(0), JoinKind::Many),
    ];
    Joins { tables, columns }
}
