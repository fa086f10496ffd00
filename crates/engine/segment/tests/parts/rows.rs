//! Mappings with a field of every type, and awkward rows for them.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use snapdex_schema::{
    Field, FieldId, FieldType, IndexSort, Key, KeyType, Mapping, PrimaryKey, Row, Value,
};
use snapdex_segment::{Part, Tail};

/// The first keyword is an array.
const KINDS: [FieldType; 9] = [
    FieldType::Text,
    FieldType::Keyword,
    FieldType::Keyword,
    FieldType::Long,
    FieldType::Integer,
    FieldType::Double,
    FieldType::ScaledFloat { scale: 2, scaling_factor: 100.0 },
    FieldType::Boolean,
    FieldType::Date,
];

pub fn plain_mapping() -> Mapping {
    let field = |(kind, name)| Field { is_multi_valued: name == 'b', ..Field::new(name, kind) };
    Mapping::plain(PrimaryKey::single("id", KeyType::Int), KINDS.into_iter().zip('a'..).map(field))
}

pub fn mapping() -> impl Strategy<Value = Arc<Mapping>> {
    let sort = (2..KINDS.len() as u16, any::<bool>())
        .prop_map(|(field, descending)| IndexSort { field: FieldId(field), descending });
    (select(&[KeyType::Int, KeyType::Text][..]), prop::bool::weighted(0.8), vec(sort, 0..3))
        .prop_map(|(key_type, source, sort)| Mapping {
            key: PrimaryKey::single("id", key_type),
            source,
            sort,
            ..plain_mapping()
        })
        .prop_map(Arc::new)
}

/// How varied one batch of rows is. Only the plain batches reach the narrow and NULL-free paths.
#[derive(Clone, Copy, Debug)]
struct RandomRowVariety {
    nulls: bool,
    extremes: bool,
}

pub fn rows(key: &PrimaryKey, most: usize) -> impl Strategy<Value = Vec<Row>> + use<> {
    let is_integer = key.is_integer();
    any::<(bool, bool)>().prop_flat_map(move |(nulls, extremes)| {
        let variety = RandomRowVariety { nulls, extremes };
        let key = match is_integer {
            true => integer(variety).prop_map(Key::Int).boxed(),
            false => keyword().prop_map(Key::Text).boxed(),
        };
        let values =
            Vec::from_iter(plain_mapping().fields.iter().map(|field| value(field, variety)));
        let row = (key, values).prop_map(|(key, values)| Row { key, values }).boxed();
        prop_oneof![vec(row.clone(), 0..4), vec(row, 0..most)]
    })
}

fn value(field: &Field, variety: RandomRowVariety) -> BoxedStrategy<Value> {
    let value = match field.kind {
        FieldType::Text | FieldType::Source | FieldType::GeoPoint | FieldType::Vector(_) => {
            text().prop_map(Value::Text).boxed()
        }
        FieldType::Keyword if !field.is_multi_valued => keyword().prop_map(Value::Text).boxed(),
        FieldType::Keyword => {
            vec(prop::option::weighted(0.8, keyword()), 0..5).prop_map(Value::Texts).boxed()
        }
        FieldType::Long => integer(variety).prop_map(Value::Int).boxed(),
        FieldType::Integer | FieldType::Short => {
            any::<i32>().prop_map(|number| Value::Int(number.into())).boxed()
        }
        FieldType::Double | FieldType::Float => double().prop_map(Value::Double).boxed(),
        FieldType::ScaledFloat { .. } => decimal(variety).prop_map(Value::Decimal).boxed(),
        FieldType::Boolean => any::<bool>().prop_map(Value::Bool).boxed(),
        FieldType::Date => (-50..50i64).prop_map(|n| Value::Date(n * 1_000_000 + 7)).boxed(),
    };
    if variety.nulls { prop_oneof![1 => Just(Value::Null), 3 => value].boxed() } else { value }
}

fn integer(variety: RandomRowVariety) -> BoxedStrategy<i64> {
    if !variety.extremes {
        return (-20..60i64).boxed();
    }
    prop_oneof![select(&[i64::MIN, i64::MAX, 0, 1 << 57][..]), any::<i64>()].boxed()
}

pub fn edges() -> Vec<i128> {
    let narrow = [i64::MIN, i64::MAX].map(i128::from);
    let near = narrow.into_iter().flat_map(|edge| [edge - 1, edge, edge + 1]);
    near.chain([i128::MIN, i128::MAX, 0, 1 << 64]).collect()
}

fn decimal(variety: RandomRowVariety) -> BoxedStrategy<i128> {
    if !variety.extremes {
        return (-500..500i128).boxed();
    }
    prop_oneof![select(edges()), any::<i128>()].boxed()
}

fn double() -> impl Strategy<Value = f64> {
    let odd = [f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 0.0, -0.0, 5e-324, f64::MAX];
    prop_oneof![select(odd.to_vec()), any::<f64>()]
}

fn keyword() -> impl Strategy<Value = String> {
    let short =
        || vec(select(&['a', 'b', '\0', 'é', '\u{10ffff}'][..]), 0..4).prop_map(String::from_iter);
    prop_oneof![
        100 => select(&["", "common"][..]).prop_map(String::from),
        100 => short(),
        // These tie in the sparse index.
        100 => short().prop_map(|end| format!("same first bytes {end}")),
        1 => Just("long".repeat(20_000)),
    ]
}

fn text() -> impl Strategy<Value = String> {
    let word = prop_oneof![
        select(&["the", "The", "red", "café", "漢字", "!?", "\0", "x1"][..]).prop_map(String::from),
        (0..400).prop_map(|number| format!("w{number}")),
    ];
    prop_oneof![
        200 => vec(word, 0..9).prop_map(|words| words.join(" ")),
        1 => Just("the red ".repeat(10_000)),
        1 => Just("w".repeat(70_000)),
    ]
}

/// Many rows, cheaply: enough for several blocks of bounds, pages of a view, and compressed text.
pub fn many_rows(ids: std::ops::Range<i64>) -> Vec<Row> {
    let row = |id: i64| {
        let mixed = id.wrapping_mul(0x2545_f491_4f6c_dd1d) >> 8 & i64::MAX;
        let odd = char::from_u32((mixed % 0x900) as u32).unwrap();
        let the = "the ".repeat(id as usize % 3);
        let values = vec![
            Value::Text(format!("{the}w{} Lamp\0, {odd} w{} \0\0", mixed % 7, mixed % 1009)),
            Value::Texts((0..id % 4).map(|n| Some(format!("t{}", mixed >> n & 7))).collect()),
            Value::Text(format!("k{}", mixed % 5)),
            Value::Int(id),
            if id / 1500 % 2 == 0 { Value::Null } else { Value::Int(mixed % 10) },
            Value::Double(id as f64 / -3.0),
            Value::Decimal(i128::from(id) << 52),
            Value::Bool(true),
            Value::Date(mixed % 1000 * 86_400_000_000),
        ];
        Row { key: Key::Int(mixed % 20_011), values }
    };
    ids.map(row).collect()
}

pub fn tail_of(mapping: &Arc<Mapping>, rows: &[Row]) -> Part {
    let mut tail = Tail::new(mapping.clone());
    for (row, doc) in rows.iter().zip(0..) {
        assert_eq!(tail.push(row).0, doc);
    }
    Part::Tail(Arc::new(tail))
}
