//! PostgreSQL's types: which [`ColumnType`] each is, and which [`Value`] stands for each of its values.

use serde::{Deserialize, Serialize};
use snapdex_schema::{ColumnType, MAX_DATE_MICROS, Value};

/// From 1970, where an index counts from, to 2000, where PostgreSQL does.
pub const EPOCH_MICROS: i64 = 946_684_800_000_000;
/// The unit of a `date`.
pub const DAY_MICROS: i64 = 86_400_000_000;
/// `VARHDRSZ`, which is added to the modifier of a `numeric`.
const MODIFIER_OFFSET: i32 = 4;

/// A column's type, with any domains resolved.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlType {
    /// Its type, or that of its elements.
    pub element: ColumnType,
    /// Whether it is an array.
    pub is_array: bool,
}

/// The error describes a value that an index cannot hold.
pub type ReadResult<T = Value> = Result<T, &'static str>;

/// The type with this OID and modifier, if it is one of those whose OIDs PostgreSQL never changes.
pub fn built_in(id: u32, modifier: i32) -> Option<ColumnType> {
    Some(match id {
        20 => ColumnType::BigInt,
        23 => ColumnType::Integer,
        21 => ColumnType::SmallInt,
        701 => ColumnType::Double,
        700 => ColumnType::Real,
        1700 if modifier < 0 => ColumnType::WideNumeric,
        1700 => {
            // The precision is in the high half, and the scale in the low 11 bits, with a sign.
            let bits = modifier - MODIFIER_OFFSET;
            ColumnType::numeric(bits >> 16, bits << 21 >> 21)
        }
        25 | 1043 => ColumnType::Text,
        1042 => ColumnType::Char,
        2950 => ColumnType::Uuid,
        869 => ColumnType::Inet,
        650 => ColumnType::Cidr,
        16 => ColumnType::Boolean,
        1184 => ColumnType::Timestamptz,
        1114 => ColumnType::Timestamp,
        1082 => ColumnType::Date,
        114 => ColumnType::Json,
        3802 => ColumnType::Jsonb,
        600 => ColumnType::Point,
        // A column that has been dropped has no type.
        0 => ColumnType::Unsupported,
        _ => return None,
    })
}

/// An extension's base type. Anybody can call a type `citext`, but only a superuser can make a base type.
pub fn of_extension(name: &[u8], modifier: i32) -> ColumnType {
    match name {
        b"citext" => ColumnType::Citext,
        b"vector" => ColumnType::Vector { dimension: modifier.try_into().unwrap_or(0) },
        _ => ColumnType::Unsupported,
    }
}

/// A count of units since 2000, in a type whose two ends stand for the infinities.
pub fn date(units: i64, greatest: i64, unit_micros: i64) -> ReadResult {
    let micros = units.saturating_mul(unit_micros).saturating_add(EPOCH_MICROS);
    match units {
        _ if units == greatest => Ok(Value::Date(Value::DATE_INFINITY)),
        _ if units == !greatest => Ok(Value::Date(Value::DATE_NEG_INFINITY)),
        _ if micros.unsigned_abs() <= MAX_DATE_MICROS as u64 => Ok(Value::Date(micros)),
        _ => Err("a time that is over 126,000 years away; write 'infinity' instead"),
    }
}

/// A `numeric` of no fixed scale, given its text.
pub fn wide_numeric(text: String) -> Value {
    let is_finite = text.ends_with(|last: char| last.is_ascii_digit());
    Value::Json(if is_finite { text } else { format!("\"{text}\"") })
}
