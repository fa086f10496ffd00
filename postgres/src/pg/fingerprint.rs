//! Checking that `CLUSTER` has kept every row of an indexed table, once.
//!
//! It can copy the table by scanning an SQL index, and does not check the primary key afterwards.
//! So it loses or repeats rows if that index is damaged. A table's owner can damage one, with an
//! expression that updates the table during `CREATE INDEX`.

use std::hash::{BuildHasher, RandomState};

use snapdex_schema::Value;

use super::{Column, Lock, Snapshot, Table, TableId};
use crate::error::{OrRaise, refuse};

/// The sum of the hashes of a table's keys, which does not depend on the order of the rows.
pub struct Fingerprint {
    table: TableId,
    key: Column,
    /// It has a random seed, so nobody can choose keys that cancel out.
    hasher: RandomState,
    sum: u64,
}

impl Fingerprint {
    /// There is none if the table has no key that an index could read.
    pub fn of(table: &Table) -> Option<Fingerprint> {
        let place = table.key_place()?;
        let key = table.attributes().iter().find(|it| it.place == place)?.column()?;
        let hasher = RandomState::new();
        let sum = sum_keys(table, key, &hasher);
        Some(Fingerprint { table: table.id(), key, hasher, sum })
    }

    /// Fails unless the table, which has stayed locked, still has the same keys.
    pub fn expect_unchanged(self) {
        let table = Table::open(self.table, Lock::Held).expect("it is locked");
        if sum_keys(&table, self.key, &self.hasher) != self.sum {
            refuse!(
                INDEX_CORRUPTED,
                "CLUSTER would lose or repeat rows of \"{}\", because the SQL index that it scans is \
                 damaged; REINDEX the table first",
                table.name()
            );
        }
    }
}

fn sum_keys(table: &Table, key: Column, hasher: &RandomState) -> u64 {
    let snapshot = Snapshot::latest();
    let mut scan = table.scan(&snapshot);
    let mut sum = 0_u64;
    while let Some(cells) = scan.next() {
        sum = sum.wrapping_add(match cells.value(key).or_raise() {
            Value::Int(key) => hasher.hash_one(key),
            Value::Text(key) => hasher.hash_one(key),
            _ => hasher.hash_one(()),
        });
    }
    sum
}
