//! A table with a field of every type, and values chosen to tie, to be missing and to be extreme.

use snapdex_larkspur::Random;
use snapdex_schema::{
    Field, FieldId, FieldType, IndexSort, Key, KeyType, Mapping, PrimaryKey, Row, Value,
};

pub const WORDS: [&str; 8] = ["red", "coat", "wool", "re", "blue", "hat", "old", "élan"];
pub const NAMES: [&str; 7] =
    ["a", "ab", "b", "", "c\"d", "é", "a name that is too long to be inline"];
/// 27 March 2027, the day before Europe's clocks go forward.
pub const SPRING_MILLIS: i64 = 1_806_105_600_000;

const FIELDS: [(&str, FieldType); 11] = [
    ("title", FieldType::Text),
    ("body", FieldType::Text),
    ("name", FieldType::Keyword),
    ("code", FieldType::Keyword),
    ("tags", FieldType::Keyword),
    ("count", FieldType::Long),
    ("small", FieldType::Integer),
    ("ratio", FieldType::Double),
    ("price", FieldType::ScaledFloat { scale: 2, scaling_factor: 100.0 }),
    ("sold", FieldType::Boolean),
    ("at", FieldType::Date),
];

pub fn pick<T: Clone>(random: &mut Random, choices: &[T]) -> T {
    choices[random.below(choices.len() as u64) as usize].clone()
}

/// A number below `bound`, more likely a small one.
pub fn skewed(random: &mut Random, bound: u64) -> u64 {
    random.below(bound).min(random.below(bound))
}

pub fn mapping(key_type: KeyType, sort: Option<u16>) -> Mapping {
    Mapping {
        sort: Vec::from_iter(sort.map(|at| IndexSort { field: FieldId(at), descending: false })),
        ..Mapping::plain(
            PrimaryKey::single("id", key_type),
            FIELDS.map(|(name, kind)| Field {
                is_multi_valued: name == "tags",
                ..Field::new(name, kind)
            }),
        )
    }
}

/// The same fields, but each that is not a string is an array.
pub fn mapping_of_lists(key_type: KeyType, sort: Option<u16>) -> Mapping {
    let Mapping { key, fields, sort, .. } = mapping(key_type, sort.filter(|&field| field < 4));
    let fields =
        fields.into_iter().map(|it| if it.kind.is_string() { it } else { it.multi_valued() });
    Mapping { sort, ..Mapping::plain(key, fields) }
}

/// Makes rows fit [`mapping_of_lists`]. Each array has up to four values of any of the rows.
pub fn into_lists(rows: &mut [Row], random: &mut Random) {
    let columns = mapping_of_lists(KeyType::Int, None).columns;
    for (place, column) in columns.iter().enumerate().filter(|(_, it)| !it.kind.is_string()) {
        let values = Vec::from_iter(rows.iter().map(|row| row.values[place].clone()));
        for row in rows.iter_mut().filter(|row| row.values[place] != Value::Null) {
            let elements = (0..random.below(5)).map(|_| pick(random, &values));
            row.values[place] = snapdex_query::array_value(column.kind, elements);
        }
    }
}

/// A row with only one field that is not NULL.
pub fn row_with(id: i64, name: &str, value: Value) -> Row {
    let values = FIELDS.map(|(field, _)| if field == name { value.clone() } else { Value::Null });
    Row { key: Key::Int(id), values: values.into() }
}

/// Makes rows. Some tables are tame, since a column without NULLs or extremes takes other paths.
pub struct RowGenerator {
    pub key_type: KeyType,
    pub null_percent: u64,
    pub extreme_percent: u64,
}

impl RowGenerator {
    pub fn row(&self, id: i64, random: &mut Random) -> Row {
        let key = match self.key_type {
            KeyType::Int => Key::Int(id - 20),
            _ => Key::Text(id.to_string()),
        };
        Row { key, values: FIELDS.map(|(name, _)| self.value(name, random)).into() }
    }

    fn value(&self, field: &str, random: &mut Random) -> Value {
        let is_extreme = random.percent(self.extreme_percent);
        let around_zero = random.below(41) as i64 - 20;
        match field {
            _ if random.percent(self.null_percent) => Value::Null,
            "title" => Value::Text(words(random, 6)),
            "body" => Value::Text(words(random, 70)),
            "name" => Value::Text(NAMES[skewed(random, 7) as usize].into()),
            "code" => Value::Text(format!("c{}", skewed(random, 60))),
            "tags" => Value::Texts(
                (0..random.below(4))
                    .map(|_| random.percent(90).then(|| pick(random, &NAMES).into()))
                    .collect(),
            ),
            "count" if is_extreme => Value::Int(edge(64, random) as i64),
            "count" => Value::Int(around_zero),
            "small" if is_extreme => Value::Int(edge(32, random) as i64),
            "small" => Value::Int(skewed(random, 5) as i64),
            "ratio" if is_extreme => Value::Double(pick(
                random,
                &[f64::NAN, f64::INFINITY, f64::NEG_INFINITY, f64::MAX, 1e18, -1e18, 5e-324],
            )),
            "ratio" => Value::Double(around_zero as f64 * pick(random, &[0.1, -0.5])),
            "price" if is_extreme && around_zero > 10 => Value::Decimal(Value::DECIMAL_NAN),
            "price" if is_extreme => Value::Decimal(edge(128, random)),
            "price" => Value::Decimal((around_zero * 25).into()),
            "sold" => Value::Bool(random.percent(30)),
            _ if is_extreme => {
                let edge = edge(64, random) as i64;
                Value::Date(pick(random, &[i64::MIN, -1, 300 << 50, i64::MAX, edge]))
            }
            _ => {
                let minutes = around_zero * pick(random, &[17, 3000]);
                Value::Date((SPRING_MILLIS + minutes * 60_000) * 1000 + pick(random, &[0, 0, 250]))
            }
        }
    }
}

/// A signed number of at most `bits` bits that lies at or beside an edge of 32, 64 or 128 bits,
/// signed or unsigned. A decimal has at most 38 digits, so that is its last edge.
pub fn edge(bits: u32, random: &mut Random) -> i128 {
    let edges = [1 << 31, 1 << 32, 1 << 53, 1 << 63, 1 << 64, 1 << 126, 10i128.pow(38)];
    let (least, most) = match bits {
        128 => (1 - 10i128.pow(38), 10i128.pow(38) - 1),
        _ => (-1 << (bits - 1), (1 << (bits - 1)) - 1),
    };
    let number = pick(random, &edges) * pick(random, &[1, -1]) + pick(random, &[-1, 0, 1]);
    number.clamp(least, most)
}

/// A text of 20,000 to 100,000 words, which repeats `stretch`.
pub fn long_text(stretch: &str, random: &mut Random) -> String {
    let words = pick(random, &[20_000, 65_536, 100_000]);
    stretch.split(' ').cycle().take(words).collect::<Vec<_>>().join(" ")
}

pub fn words(random: &mut Random, most: u64) -> String {
    let count = skewed(random, most + 1) + u64::from(random.percent(90));
    (0..count).map(|_| WORDS[skewed(random, 8) as usize]).collect::<Vec<_>>().join(" ")
}
