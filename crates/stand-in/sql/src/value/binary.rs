//! The wire protocol's text and binary formats, and the encoding of the binary one.

use bytes::{BufMut, BytesMut};
use jiff::tz::TimeZone;

use super::time::{self, DAY};
use super::{Interval, Type, Value, collect_values, numeric, take, utf8};
use crate::error::{self, Error, Result, SqlState};

/// Binary times count from the year 2000.
const YEAR_2000: i64 = 10_957 * DAY;
const JSONB_VERSION: u8 = 1;

/// The format of a parameter or a result column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WireFormat {
    Text = 0,
    Binary = 1,
}

impl WireFormat {
    /// A client gives a format for each value, or one for all, or none to mean text.
    pub fn at(formats: &[WireFormat], ordinal: usize) -> WireFormat {
        formats.get(ordinal).or(formats.first()).copied().unwrap_or(WireFormat::Text)
    }
}

impl Value {
    pub fn decode(
        mut bytes: &[u8],
        kind: Type,
        format: WireFormat,
        zone: &TimeZone,
    ) -> Result<Value> {
        if format == WireFormat::Text {
            return Value::parse(utf8(bytes)?, kind, zone);
        }
        let value = read_binary(&mut bytes, kind, zone)?;
        if bytes.is_empty() { Ok(value) } else { Err(malformed(kind)) }
    }

    /// Writes the value's length, or -1 for NULL, and then the value.
    pub fn encode(&self, kind: Type, format: WireFormat, zone: &TimeZone, out: &mut BytesMut) {
        out.put_i32(-1);
        let start = out.len();
        match format {
            _ if self.is_null() => return,
            WireFormat::Text => drop(self.write_text(kind, zone, out)),
            WireFormat::Binary => self.write_binary(kind, zone, out),
        }
        let length = (out.len() - start) as i32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }

    fn write_binary(&self, kind: Type, zone: &TimeZone, out: &mut BytesMut) {
        match (self, kind) {
            (Value::Null, _) => {}
            (Value::Bool(value), _) => out.put_u8(u8::from(*value)),
            (Value::Int(micros), Type::Date) => out.put_i32(((micros - YEAR_2000) / DAY) as i32),
            (Value::Int(micros), _) if kind.is_time() => out.put_i64(micros - YEAR_2000),
            (Value::Int(value), Type::Int2) => out.put_i16(*value as i16),
            (Value::Int(value), Type::Int4) => out.put_i32(*value as i32),
            (Value::Int(value), _) => out.put_i64(*value),
            (Value::Float(value), Type::Float4) => out.put_f32(*value as f32),
            (Value::Float(value), _) => out.put_f64(*value),
            (Value::Numeric(value), _) => numeric::write_binary(value, out),
            (Value::Text(value), _) => {
                out.extend((kind == Type::Jsonb).then_some(JSONB_VERSION));
                out.put_slice(value.as_bytes());
            }
            (Value::Interval(value), _) => {
                out.put_i64(value.micros);
                out.put_i32(value.days);
                out.put_i32(value.months);
            }
            (Value::Array(items), _) => {
                write_array(items, kind.element().unwrap_or(kind), zone, out);
            }
        }
    }
}

fn read_binary(bytes: &mut &[u8], kind: Type, zone: &TimeZone) -> Result<Value> {
    let since_2000 = |micros: Option<i64>| {
        time::checked(micros.and_then(|micros| micros.checked_add(YEAR_2000))).map(Value::Int)
    };
    Ok(match kind {
        Type::Bool => Value::Bool(u8::from_be_bytes(take(bytes)?) != 0),
        Type::Int2 => Value::Int(i16::from_be_bytes(take(bytes)?).into()),
        Type::Int4 => Value::Int(i32::from_be_bytes(take(bytes)?).into()),
        Type::Int8 => Value::Int(i64::from_be_bytes(take(bytes)?)),
        Type::Float4 => Value::Float(f32::from_be_bytes(take(bytes)?).into()),
        Type::Float8 => Value::Float(f64::from_be_bytes(take(bytes)?)),
        Type::Numeric => numeric::read_binary(bytes)?.into(),
        Type::Date => since_2000(i64::from(i32::from_be_bytes(take(bytes)?)).checked_mul(DAY))?,
        Type::Timestamp | Type::Timestamptz => since_2000(Some(i64::from_be_bytes(take(bytes)?)))?,
        Type::Interval => Value::Interval(Interval {
            micros: i64::from_be_bytes(take(bytes)?),
            days: i32::from_be_bytes(take(bytes)?),
            months: i32::from_be_bytes(take(bytes)?),
        }),
        Type::Jsonb if u8::from_be_bytes(take(bytes)?) != JSONB_VERSION => {
            return Err(malformed(kind));
        }
        Type::Unknown | Type::Text | Type::Varchar | Type::Json | Type::Jsonb | Type::Void => {
            Value::parse(utf8(std::mem::take(bytes))?, kind, zone)?
        }
        Type::Array(element) => read_array(bytes, *element, zone)?.into(),
    })
}

fn read_array(bytes: &mut &[u8], element: Type, zone: &TimeZone) -> Result<Vec<Value>> {
    let dimensions = u32::from_be_bytes(take(bytes)?);
    let _has_nulls = u32::from_be_bytes(take(bytes)?);
    if u32::from_be_bytes(take(bytes)?) != element.oid() {
        return Err(SqlState::DATATYPE_MISMATCH.because(format!("expected an array of {element}")));
    }
    let (count, _first_subscript) = match dimensions {
        0 => (0, 1),
        1 => (u32::from_be_bytes(take(bytes)?), i32::from_be_bytes(take(bytes)?)),
        _ => return Err(error::unsupported("an array of more than one dimension")),
    };
    let mut item = || match usize::try_from(i32::from_be_bytes(take(bytes)?)) {
        Ok(length) => {
            let item = bytes.split_off(..length).ok_or_else(|| malformed(element))?;
            Value::decode(item, element, WireFormat::Binary, zone)
        }
        Err(_) => Ok(Value::Null),
    };
    collect_values((0..count).map(|_| item()))
}

fn write_array(items: &[Value], element: Type, zone: &TimeZone, out: &mut BytesMut) {
    out.put_u32(u32::from(!items.is_empty()));
    out.put_u32(u32::from(items.iter().any(Value::is_null)));
    out.put_u32(element.oid());
    if !items.is_empty() {
        out.put_u32(items.len() as u32);
        out.put_u32(1);
    }
    items.iter().for_each(|item| item.encode(element, WireFormat::Binary, zone, out));
}

fn malformed(kind: Type) -> Error {
    SqlState::INVALID_BINARY_REPRESENTATION
        .because(format!("incorrect binary data format for type {kind}"))
}
