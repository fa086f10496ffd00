//! Primary keys: how they are stored, and how they are written as `_id`.
//!
//! One integer column is stored as an integer, and one text column as its text. Any other key is
//! packed into bytes that order as its columns do, one after another:
//!
//! | column | bytes |
//! |---|---|
//! | integer, boolean, time | a [packed](crate::packing) integer |
//! | uuid | 19 digits of seven bits |
//! | text | itself, and a zero |
//!
//! The bytes are valid UTF-8, so segments and searches treat a packed key as they do a text.

use std::borrow::Cow;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Value;
use crate::packing::{DIGIT_BITS, pack_integer, push_digits, take_digits, unpack_integer};
use crate::scalar_text::{civil_time, print_infinite_date, print_uuid, read_date, read_uuid};

const UUID_DIGITS: u32 = u128::BITS.div_ceil(DIGIT_BITS);

/// One row's primary key. Keys order in their own type: numbers by value, text bytewise.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Key {
    /// A key of one integer column.
    Int(i64),
    /// Any other key, as order-preserving bytes. [`PrimaryKey::print`] makes its `_id`.
    Text(String),
}

/// The columns of a table's primary key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrimaryKey {
    /// Their names and types, in the key's order.
    pub columns: Vec<(String, KeyType)>,
}

/// The type of one column of a primary key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyType {
    /// An integer of any width.
    Int,
    /// A text.
    Text,
    /// A `uuid`.
    Uuid,
    /// A `boolean`.
    Boolean,
    /// A `timestamptz`, whose text is that in UTC.
    Timestamptz,
    /// A `timestamp`.
    Timestamp,
    /// A `date`.
    Date,
}

impl Key {
    /// The key of a row with these values in the key's columns. There is none if one is NULL, is of
    /// the wrong type, or is a time outside the years 1 to 9999.
    pub fn of_columns(columns: impl IntoIterator<Item = (KeyType, Value)>) -> Option<Key> {
        let mut columns = columns.into_iter().peekable();
        match (columns.next()?, columns.peek().is_none()) {
            ((KeyType::Int, Value::Int(key)), true) => Some(Key::Int(key)),
            ((KeyType::Text, Value::Text(key)), true) => Some(Key::Text(key)),
            (first, _) => {
                let mut packed = String::new();
                let mut columns = [first].into_iter().chain(columns);
                columns.try_for_each(|(kind, value)| kind.pack(&value, &mut packed))?;
                Some(Key::Text(packed))
            }
        }
    }

    /// About how much memory the key takes, for bounding queues.
    pub fn size_bytes(&self) -> usize {
        size_of::<Key>() + if let Key::Text(text) = self { text.len() } else { 0 }
    }
}

/// The key as it is stored, which is its `_id` only if it is one integer or one text.
impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Key::Int(key) => key.fmt(f),
            Key::Text(key) => key.fmt(f),
        }
    }
}

/// The key as it is stored.
impl From<Key> for Value {
    fn from(key: Key) -> Value {
        match key {
            Key::Int(key) => Value::Int(key),
            Key::Text(key) => Value::Text(key),
        }
    }
}

impl PrimaryKey {
    /// A key of one column.
    pub fn single(column: impl Into<String>, kind: KeyType) -> PrimaryKey {
        PrimaryKey { columns: vec![(column.into(), kind)] }
    }

    /// The name of its column, if it has only one.
    pub fn only_column(&self) -> Option<&str> {
        if let [(name, _)] = self.columns.as_slice() { Some(name) } else { None }
    }

    /// Whether its keys are [`Key::Int`].
    pub fn is_integer(&self) -> bool {
        matches!(self.columns.as_slice(), [(_, KeyType::Int)])
    }

    /// Whether a key's `_id` differs from what is stored.
    #[inline]
    pub fn is_packed(&self) -> bool {
        !matches!(self.columns.as_slice(), [(_, KeyType::Int | KeyType::Text)])
    }

    /// The key's `_id`: its column's text, or a JSON array of its columns' texts.
    pub fn print(&self, key: &Key) -> String {
        let (Key::Text(packed), true) = (key, self.is_packed()) else { return key.to_string() };
        let mut rest = packed.as_bytes();
        let texts = self.columns.iter().map_while(|(_, kind)| kind.unpack(&mut rest));
        match self.only_column() {
            Some(_) => texts.collect(),
            None => texts.collect::<serde_json::Value>().to_string(),
        }
    }

    /// The key with this `_id`. An `_id` is text, so `07` is not the key 7. But a uuid may be spelt
    /// as SQL takes it, and an array may have spaces or bare numbers, as JSON encoders write it.
    pub fn parse(&self, id: &str) -> Option<Key> {
        self.parse_with(id, |_, text| text.into())
    }

    /// The same, with each column's text as `respell` gives it for the column's name.
    pub(crate) fn parse_with(
        &self,
        id: &str,
        respell: impl for<'a> Fn(&str, &'a str) -> Cow<'a, str>,
    ) -> Option<Key> {
        if let [(name, kind)] = self.columns.as_slice() {
            return Key::of_columns([(*kind, kind.read(&respell(name, id))?)]);
        }
        let parts: Vec<serde_json::Value> = serde_json::from_str(id).ok()?;
        if parts.len() != self.columns.len() {
            return None;
        }
        let read = |((name, kind), part): (&(String, KeyType), &serde_json::Value)| {
            let text = part.as_str().or(part.as_number().map(|number| number.as_str()))?;
            Some((*kind, kind.read(&respell(name, text))?))
        };
        Key::of_columns(self.columns.iter().zip(&parts).map(read).collect::<Option<Vec<_>>>()?)
    }

    /// What picks a row's shard if no other column does. For a key of one column it is that column's
    /// value, so that a filter on the column prunes shards too.
    pub fn routing_value(&self, key: &Key) -> Value {
        match self.columns.as_slice() {
            [(_, kind)] => kind.read(&self.print(key)).unwrap_or(Value::Null),
            _ => key.clone().into(),
        }
    }
}

impl KeyType {
    fn pack(self, value: &Value, packed: &mut String) -> Option<()> {
        match (self, value) {
            (KeyType::Int, &Value::Int(number)) => pack_integer(number.into(), packed),
            (KeyType::Boolean, &Value::Bool(flag)) => pack_integer(flag.into(), packed),
            (KeyType::Timestamptz | KeyType::Timestamp | KeyType::Date, &Value::Date(micros))
                if !Value::is_finite_date(micros) || civil_time(micros).is_some() =>
            {
                pack_integer(micros.into(), packed)
            }
            (KeyType::Uuid, Value::Text(text)) => {
                push_digits(read_uuid(text)?, UUID_DIGITS, packed)
            }
            (KeyType::Text, Value::Text(text)) if !text.contains('\0') => {
                packed.extend([text, "\0"])
            }
            _ => return None,
        }
        Some(())
    }

    /// The text of the column that `rest` begins with.
    fn unpack(self, rest: &mut &[u8]) -> Option<String> {
        Some(match self {
            KeyType::Int => unpack_integer(rest)?.to_string(),
            KeyType::Boolean => (unpack_integer(rest)? != 0).to_string(),
            KeyType::Timestamptz | KeyType::Timestamp | KeyType::Date => {
                self.print_time(unpack_integer(rest)?.try_into().ok()?)?
            }
            KeyType::Uuid => print_uuid(take_digits(rest, 0, UUID_DIGITS)?),
            KeyType::Text => {
                let text = rest.split_off(..=rest.iter().position(|&byte| byte == 0)?)?;
                String::from_utf8_lossy(&text[..text.len() - 1]).into_owned()
            }
        })
    }

    /// As PostgreSQL prints it in the ISO style and in UTC.
    fn print_time(self, micros: i64) -> Option<String> {
        let layout = match self {
            KeyType::Date => "%F",
            KeyType::Timestamp => "%F %T%.f",
            _ => "%F %T%.f+00",
        };
        let finite = civil_time(micros).map(|time| time.strftime(layout).to_string());
        finite.or_else(|| print_infinite_date(micros).map(String::from))
    }

    /// The column's value that has this text.
    fn read(self, text: &str) -> Option<Value> {
        match self {
            KeyType::Int => {
                text.parse().ok().filter(|it: &i64| it.to_string() == text).map(Value::Int)
            }
            KeyType::Text => Some(Value::Text(text.to_owned())),
            KeyType::Uuid => Some(Value::Text(print_uuid(read_uuid(text)?))),
            KeyType::Boolean => text.parse().ok().map(Value::Bool),
            KeyType::Timestamptz | KeyType::Timestamp | KeyType::Date => {
                read_date(text).map(Value::Date)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn key_of(kinds: &[KeyType]) -> PrimaryKey {
        PrimaryKey { columns: kinds.iter().map(|&kind| (String::new(), kind)).collect() }
    }

    fn columns() -> impl Strategy<Value = (String, i64, u128)> {
        let integer = (any::<i64>(), 0..64_u32).prop_map(|(number, shift)| number >> shift);
        ("[\u{1}\"é]{0,2}", integer, any::<u128>())
    }

    proptest! {
        #[test]
        fn packed_keys_order_as_their_columns_and_read_back(rows in [columns(), columns()]) {
            let kinds = [KeyType::Text, KeyType::Int, KeyType::Uuid];
            let primary = key_of(&kinds);
            let [a, b] = rows.clone().map(|(text, number, uuid)| {
                let uuid = print_uuid(uuid);
                let id = serde_json::json!([text, number.to_string(), uuid]).to_string();
                let values = [Value::Text(text), Value::Int(number), Value::Text(uuid)];
                let key = Key::of_columns(kinds.into_iter().zip(values)).unwrap();
                assert_eq!(primary.print(&key), id);
                assert_eq!(primary.parse(&id).as_ref(), Some(&key));
                key
            });
            prop_assert_eq!(a.cmp(&b), rows[0].cmp(&rows[1]));
        }

        #[test]
        fn any_stored_key_can_be_printed(stored: String) {
            let id = key_of(&[KeyType::Int, KeyType::Uuid]).print(&Key::Text(stored));
            prop_assert!(id.starts_with('['));
        }
    }

    #[test]
    fn times_are_written_as_postgresql_writes_them() {
        let times = key_of(&[KeyType::Date, KeyType::Timestamp, KeyType::Timestamptz]);
        for id in [
            r#"["2024-05-15","0001-01-01 10:30:00.25","9999-12-31 23:59:59+00"]"#,
            r#"["infinity","-infinity","1969-12-31 23:59:59.999999+00"]"#,
        ] {
            assert_eq!(times.print(&times.parse(id).unwrap()), id);
        }
    }

    #[test]
    fn an_id_is_read_as_clients_write_it() {
        let pair = key_of(&[KeyType::Int, KeyType::Text]);
        assert_eq!(pair.print(&pair.parse(r#"[7, "eu"]"#).unwrap()), r#"["7","eu"]"#);
        for id in [r#"["07","eu"]"#, r#"["7"]"#, r#"["7","eu",""]"#, r#"["7",null]"#, "7"] {
            assert_eq!(pair.parse(id), None, "{id}");
        }
        let uuid = key_of(&[KeyType::Uuid]);
        let id = "00000000-0000-4000-8000-00000000000a";
        let key = uuid.parse(&id.to_uppercase()).unwrap();
        assert_eq!(uuid.print(&key), id);
        assert_eq!(uuid.routing_value(&key), Value::Text(id.into()));
        assert_eq!(uuid.parse(&format!("{{{}}}", id.replace('-', ""))), Some(key));
        assert_eq!(uuid.parse(&id[1..]), None);
    }
}
