//! Which shard a row lives on. The link writes by this rule, and searches skip shards by it.

use snapdex_schema::Value;

use crate::stable_hash;

/// The shard, out of so many `shards`, of the rows whose routing column has this value.
pub fn shard_of(routing: &Value, shards: u16) -> u16 {
    let hash = match routing {
        Value::Null => 0,
        Value::Bool(value) => stable_hash(&[u8::from(*value)]),
        Value::Int(value) | Value::Date(value) => stable_hash(&value.to_le_bytes()),
        Value::Double(value) => stable_hash(&value.to_le_bytes()),
        Value::Decimal(value) => stable_hash(&value.to_le_bytes()),
        Value::Text(text) | Value::Json(text) => stable_hash(text.as_bytes()),
        Value::Texts(texts) => {
            texts.iter().flatten().next().map_or(0, |first| stable_hash(first.as_bytes()))
        }
    };
    (hash % u64::from(shards)) as u16
}
