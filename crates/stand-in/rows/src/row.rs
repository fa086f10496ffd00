//! The packed format of a row.
//!
//! A row is one reference-counted allocation, in which each value is a tag and a variable-length
//! encoding. The same bytes go into the log and into checkpoints. Reading one column skips the
//! columns before it without allocating.

use std::fmt;
use std::sync::Arc;

use bigdecimal::BigDecimal;
use bigdecimal::num_bigint::BigInt;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;
use snapdex_schema::{Key, Value};

use crate::{Datum, Position};

/// The initial capacity of a list of values, which is enough for most rows.
const USUAL_COLUMNS: usize = 16;

// The tags that postcard gives to some variants of `PackedValue` and `Value`. A property test
// checks them.
const PACKED_INT: u8 = 2;
const PACKED_TEXT: u8 = 5;
const PACKED_TIMESTAMP: u8 = 6;
const PACKED_TEXT_ARRAY: u8 = 7;
const VALUE_INT: u8 = 2;
const VALUE_DATE: u8 = 5;
const VALUE_TEXT: u8 = 6;
const VALUE_TEXTS: u8 = 7;

/// The values of one version, cheap to clone. [`Schema::row`](crate::Schema::row) creates one.
#[derive(Clone, PartialEq, Eq)]
pub struct Row(Arc<[u8]>);

/// A row that a reader found, with its location. It can be passed to
/// [`lock`](crate::Transaction::lock).
#[derive(Clone, Debug)]
pub struct Version {
    /// Its values.
    pub row: Row,
    pub(crate) location: VersionLocation,
}

/// Where a version is stored: in the table's heap, or in the transaction's write set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum VersionLocation {
    Committed(RowSlot, Position),
    /// The index of the change in the transaction's write set.
    Own(usize),
}

/// The number of the heap slot that holds the committed versions of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct RowSlot(pub u32);

/// One value in its stored form. Text is kept as bytes, so that skipping it needs no UTF-8 check.
#[derive(Serialize, Deserialize)]
pub(crate) enum PackedValue<'a> {
    Null,
    Bool(bool),
    Int(i64),
    Double(f64),
    Numeric { scale: i64, digits: &'a [u8] },
    Text(#[serde(serialize_with = "as_byte_string")] &'a [u8]),
    Timestamp(i64),
    TextArray(#[serde(serialize_with = "as_byte_string")] &'a [u8]),
}

impl Row {
    /// Every value, in the order of the columns.
    pub fn values(&self) -> Vec<Datum> {
        let mut values = Vec::with_capacity(USUAL_COLUMNS);
        values.extend(self.packed().map(PackedValue::unpack));
        values
    }

    /// Calls `each` with the ordinal and value of each of `columns`, which must be sorted.
    pub fn project(&self, columns: &[usize], mut each: impl FnMut(usize, Datum)) {
        let mut packed = self.packed();
        let mut next = 0;
        for &column in columns {
            each(column, packed.nth(column - next).map_or(Datum::Null, PackedValue::unpack));
            next = column + 1;
        }
    }

    /// Appends the encoding of the [`snapdex_schema::Row`] that has this key and these columns.
    ///
    /// Most values are stored in the same encoding as a [`Value`], apart from the tag. Copying them
    /// takes a quarter of the time of unpacking and encoding them.
    pub fn encode_projection(&self, key_column: usize, columns: &[usize], out: &mut Vec<u8>) {
        let mut stored = SmallVec::<[&[u8]; USUAL_COLUMNS]>::new();
        let mut rest = self.bytes();
        while let Some(value) = stored_size(rest).and_then(|size| rest.split_off(..size)) {
            stored.push(value);
        }
        append(&(self.key(key_column), columns.len()), out);
        for &column in columns {
            let (tag, payload) = match stored.get(column) {
                Some([PACKED_INT, payload @ ..]) => (VALUE_INT, payload),
                Some([PACKED_TIMESTAMP, payload @ ..]) => (VALUE_DATE, payload),
                Some([PACKED_TEXT, payload @ ..]) => (VALUE_TEXT, payload),
                // An array is stored as a length followed by the array's encoding.
                Some([PACKED_TEXT_ARRAY, sized @ ..]) => {
                    (VALUE_TEXTS, postcard::from_bytes(sized).unwrap_or_default())
                }
                other => {
                    let packed = other.and_then(|value| postcard::from_bytes(value).ok());
                    append(&packed.map_or(Value::Null, |it: PackedValue| it.unpack().into()), out);
                    continue;
                }
            };
            out.push(tag);
            out.extend_from_slice(payload);
        }
    }

    /// The value in one column.
    pub fn get(&self, column: usize) -> Datum {
        self.packed().nth(column).map_or(Datum::Null, PackedValue::unpack)
    }

    /// The primary key, given the ordinal of its column.
    pub fn key(&self, column: usize) -> Key {
        self.get(column).into_key().unwrap_or(Key::Int(0))
    }

    /// The size of the packed values.
    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn pack(values: &[Datum]) -> Row {
        let mut bytes = Vec::with_capacity(256);
        for value in values {
            pack(value, &mut bytes);
        }
        Row(bytes.into())
    }

    /// A copy of this row with new values in some columns. `changes` must be sorted by column.
    pub(crate) fn with(&self, changes: &[(usize, Datum)]) -> Row {
        let mut bytes = Vec::with_capacity(2 * self.size_bytes());
        let mut changes = changes.iter().peekable();
        for (ordinal, kept) in self.packed().enumerate() {
            match std::iter::from_fn(|| changes.next_if(|(at, _)| *at == ordinal)).last() {
                Some((_, value)) => pack(value, &mut bytes),
                None => append(&kept, &mut bytes),
            }
        }
        Row(bytes.into())
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Row {
        Row(bytes.into())
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn packed(&self) -> impl Iterator<Item = PackedValue<'_>> {
        let mut rest = self.bytes();
        std::iter::from_fn(move || {
            let value;
            (value, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(value)
        })
    }
}

#[inline]
fn pack(value: &Datum, out: &mut Vec<u8>) {
    let mut buffer = Vec::new();
    let packed = match value {
        Datum::Null => PackedValue::Null,
        Datum::Bool(value) => PackedValue::Bool(*value),
        Datum::Int(value) => PackedValue::Int(*value),
        Datum::Double(value) => PackedValue::Double(*value),
        Datum::Numeric(value) => {
            let (digits, scale) = value.as_bigint_and_scale();
            buffer = digits.to_signed_bytes_le();
            PackedValue::Numeric { scale, digits: &buffer }
        }
        Datum::Text(text) => PackedValue::Text(text.as_bytes()),
        Datum::Timestamp(micros) => PackedValue::Timestamp(*micros),
        Datum::TextArray(texts) => {
            append(texts, &mut buffer);
            PackedValue::TextArray(&buffer)
        }
    };
    append(&packed, out);
}

/// What a key takes on the heap.
pub(crate) fn text_bytes(key: &Key) -> usize {
    if let Key::Text(text) = key { text.len() } else { 0 }
}

/// Adds the encoding of `value` to `out`.
#[inline]
pub(crate) fn append(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("writing to memory cannot fail");
}

/// Gives the same encoding as a list of bytes, but copies the bytes all at once.
pub(crate) fn as_byte_string<S: Serializer>(
    bytes: &[u8],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl PackedValue<'_> {
    #[inline]
    fn unpack(self) -> Datum {
        match self {
            PackedValue::Null => Datum::Null,
            PackedValue::Bool(value) => Datum::Bool(value),
            PackedValue::Int(value) => Datum::Int(value),
            PackedValue::Double(value) => Datum::Double(value),
            PackedValue::Numeric { scale, digits } => {
                Datum::Numeric(BigDecimal::new(BigInt::from_signed_bytes_le(digits), scale))
            }
            PackedValue::Text(bytes) => {
                Datum::Text(str::from_utf8(bytes).unwrap_or_default().into())
            }
            PackedValue::Timestamp(micros) => Datum::Timestamp(micros),
            PackedValue::TextArray(bytes) => {
                Datum::TextArray(postcard::from_bytes(bytes).unwrap_or_default())
            }
        }
    }
}

/// The size in bytes of the first value in `packed`.
fn stored_size(packed: &[u8]) -> Option<usize> {
    let after = match packed {
        [PACKED_INT | PACKED_TIMESTAMP, varint @ ..] => {
            &varint[varint.iter().position(|byte| *byte < 0x80)? + 1..]
        }
        [PACKED_TEXT | PACKED_TEXT_ARRAY, sized @ ..] => {
            postcard::take_from_bytes::<&[u8]>(sized).ok()?.1
        }
        _ => postcard::take_from_bytes::<PackedValue>(packed).ok()?.1,
    };
    Some(packed.len() - after.len())
}

impl fmt::Debug for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.values().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn datum() -> impl Strategy<Value = Datum> {
        prop_oneof![
            Just(Datum::Null),
            any::<bool>().prop_map(Datum::Bool),
            any::<i64>().prop_map(Datum::Int),
            any::<i64>().prop_map(Datum::Timestamp),
            any::<u64>().prop_map(|bits| Datum::Double(f64::from_bits(bits))),
            any::<(i128, i8)>()
                .prop_map(|(digits, scale)| Datum::Numeric((digits, i64::from(scale)).into())),
            any::<String>().prop_map(Datum::Text),
            prop::collection::vec(any::<Option<String>>(), 0..3).prop_map(Datum::TextArray),
        ]
    }

    proptest! {
        #[test]
        fn a_projection_is_encoded_as_its_unpacked_values_are(
            data in prop::collection::vec(datum(), 1..20),
            columns in prop::collection::vec(0..20_usize, 0..20),
        ) {
            let value = |&column: &usize| data.get(column).cloned().map_or(Value::Null, Value::from);
            let values = Vec::from_iter(columns.iter().map(value));
            let row = Row::pack(&data);
            let mut direct = Vec::new();
            row.encode_projection(0, &columns, &mut direct);
            let unpacked = snapdex_schema::Row { key: row.key(0), values };
            prop_assert_eq!(direct, postcard::to_stdvec(&unpacked).unwrap());
        }

        #[test]
        fn changing_some_columns_is_as_packing_them_all(
            columns in prop::collection::vec((datum(), prop::option::of(datum())), 1..8),
        ) {
            let (old, new): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
            let changes = new.iter().enumerate().filter_map(|(at, new)| Some((at, new.clone()?)));
            let changed = Row::pack(&old).with(&Vec::from_iter(changes));
            let all = old.into_iter().zip(new).map(|(old, new)| new.unwrap_or(old));
            prop_assert_eq!(changed.bytes(), &*Row::pack(&Vec::from_iter(all)).0);
        }
    }
}
