//! The table that the clients write. Each edit has two forms: SQL, and a change to the model's map of rows.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::history::TransactionNumber;

/// The number of a lane: a partition of the table's rows that one transaction edits at a time.
pub type RowPartition = u64;

/// One lane's rows, by key.
pub type Rows = BTreeMap<u64, Row>;

/// How many lanes there are.
pub const LANES: RowPartition = 9;
/// How many zones a row can be in, besides none.
pub const ZONES: u8 = 12;
/// What a title can be. A head has the first, which every search matches.
pub const TITLES: [&str; 4] = ["red", "red red wool coat", "blue coat", "old red hat"];

const KEYS_PER_LANE: u64 = 100_000;
/// Pads each row, so that a bulk edit's commit is logged in several pieces.
const NOTE_BYTES: usize = 200;

/// The mapped columns of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// The primary key, which also tells the lane.
    pub id: u64,
    /// In a head, the transaction that wrote it. Otherwise 0.
    pub stamp: TransactionNumber,
    /// A random number.
    pub amount: u64,
    /// The routing column, in clusters that have one.
    pub zone: Option<u8>,
    /// Which of [`TITLES`] it has.
    pub title: u8,
}

/// A change to some keys of one lane, never to its head.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowEdit {
    /// The keys, whether or not they have rows.
    pub keys: RangeInclusive<u64>,
    /// What is done to them.
    pub change: EditKind,
}

/// What an edit does.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum EditKind {
    /// Inserts or overwrites every key, with amounts near this one, this zone and this title.
    Put(u64, Option<u8>, u8),
    /// Raises amounts.
    Add(u64),
    /// Sets the zone, which may move rows to another shard.
    Move(Option<u8>),
    /// Sets the title.
    Retitle(u8),
    /// Gives the first key's row this key, in place of any row that has it.
    Rekey(u64),
    /// Deletes.
    Delete,
}

/// The key of a lane's head. Its other keys follow.
pub fn head_key(lane: RowPartition) -> u64 {
    lane * KEYS_PER_LANE
}

/// The lane that a key is in.
pub fn lane_of(key: u64) -> RowPartition {
    key / KEYS_PER_LANE
}

/// The text in the `zone` column.
pub fn zone_name(zone: u8) -> String {
    format!("z{zone:02}")
}

/// The text in the `note` column of every row.
pub fn note() -> String {
    "n".repeat(NOTE_BYTES)
}

/// The statements that make the table, with only its heads in it.
pub fn create() -> [String; 2] {
    let table = "CREATE TABLE items (id bigint PRIMARY KEY, lane bigint, stamp bigint, \
                 parent bigint, amount bigint, zone text, title text, note text)";
    [table.into(), insert((0..LANES).map(|lane| Row::head(lane, 0)))]
}

/// An `INSERT` of these rows.
pub fn insert(rows: impl Iterator<Item = Row>) -> String {
    let note = note();
    let values = rows.map(|Row { id, stamp, amount, zone, title }| {
        let lane = lane_of(id);
        let zone = zone_literal(zone);
        let title = TITLES[title as usize];
        format!("({id}, {lane}, {stamp}, 0, {amount}, {zone}, '{title}', '{note}')")
    });
    format!("INSERT INTO items VALUES {}", values.collect::<Vec<_>>().join(", "))
}

impl Row {
    /// A lane's head, as the transaction `stamp` leaves it.
    pub fn head(lane: RowPartition, stamp: TransactionNumber) -> Row {
        Row { id: head_key(lane), stamp, amount: 0, zone: None, title: 0 }
    }
}

impl RowEdit {
    /// The lane that it changes.
    pub fn lane(&self) -> RowPartition {
        lane_of(*self.keys.start())
    }

    /// The statement or statements that do it.
    pub fn sql(&self) -> String {
        let first = self.keys.start();
        let last = self.keys.end();
        let keys = format!("WHERE id BETWEEN {first} AND {last}");
        let set = |assignment: String| format!("UPDATE items SET {assignment} {keys}");
        match self.change {
            EditKind::Put(..) => format!(
                "{} ON CONFLICT (id) DO UPDATE \
                 SET amount = EXCLUDED.amount, zone = EXCLUDED.zone, title = EXCLUDED.title",
                insert(self.new_rows().into_iter())
            ),
            EditKind::Add(more) => set(format!("amount = amount + {more}")),
            EditKind::Move(zone) => set(format!("zone = {}", zone_literal(zone))),
            EditKind::Retitle(title) => set(format!("title = '{}'", TITLES[title as usize])),
            EditKind::Rekey(key) => format!(
                "DELETE FROM items WHERE id = {key}; UPDATE items SET id = {key} WHERE id = {first}"
            ),
            EditKind::Delete => format!("DELETE FROM items {keys}"),
        }
    }

    /// Does it to the model, and returns how many rows the database should say that it touched.
    pub fn apply(&self, rows: &mut Rows) -> u64 {
        let mut update = |change: &dyn Fn(&mut Row)| {
            rows.range_mut(self.keys.clone()).map(|(_, row)| change(row)).count() as u64
        };
        match self.change {
            EditKind::Add(more) => update(&|row| row.amount += more),
            EditKind::Move(zone) => update(&|row| row.zone = zone),
            EditKind::Retitle(title) => update(&|row| row.title = title),
            EditKind::Put(..) => {
                rows.extend(self.new_rows().into_iter().map(|row| (row.id, row)));
                self.keys.clone().count() as u64
            }
            EditKind::Rekey(id) => {
                let displaced = rows.remove(&id);
                let moved = rows.remove(self.keys.start());
                rows.extend(moved.map(|row| (id, Row { id, ..row })));
                u64::from(displaced.is_some()) + u64::from(moved.is_some())
            }
            EditKind::Delete => {
                self.keys.clone().filter_map(|key| rows.remove(&key)).count() as u64
            }
        }
    }

    /// The rows of a `Put`. Some share an amount, so that sorts have ties to break.
    fn new_rows(&self) -> Vec<Row> {
        let EditKind::Put(amount, zone, title) = self.change else { return Vec::new() };
        let row = |id| {
            let zone = zone.map(|zone| ((u64::from(zone) + id % 5) % u64::from(ZONES)) as u8);
            Row { id, stamp: 0, amount: amount + id % 3, zone, title }
        };
        self.keys.clone().map(row).collect()
    }
}

fn zone_literal(zone: Option<u8>) -> String {
    zone.map_or("NULL".into(), |zone| format!("'{}'", zone_name(zone)))
}
