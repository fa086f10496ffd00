//! Reading what `snapdex status --json` prints.

use serde_json::Value;

/// Every replica in a status.
pub fn replicas(status: &Value) -> impl Iterator<Item = &Value> {
    fn each<'a>(value: &'a Value, name: &str) -> std::slice::Iter<'a, Value> {
        value[name].as_array().map_or(&[][..], Vec::as_slice).iter()
    }
    let shards = each(status, "indexes").flat_map(|index| each(index, "shards"));
    shards.flat_map(|shard| each(shard, "replicas"))
}

/// The sum of one figure over every replica in a status.
pub fn sum(status: &Value, figure: &str) -> u64 {
    replicas(status).filter_map(|replica| replica["report"][figure].as_u64()).sum()
}
