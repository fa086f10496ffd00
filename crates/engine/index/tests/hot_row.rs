//! What a replica's work costs must not depend on how often a writer has changed the same row.

#[expect(dead_code, reason = "the other tests use the rest")]
mod common;

use snapdex_mvcc::{Change, ChangeBatch, Command, Incarnation, Position, Serial, Stamp, Writer};
use snapdex_schema::Key;
use tempfile::TempDir;

use crate::common::{open, row};

const UPDATES: u32 = 100_000;

/// The clock ticks that this thread has computed for. Other load on the machine does not count.
fn cpu_ticks() -> u64 {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    stat.rsplit_once(')').unwrap().1.split_whitespace().nth(11).unwrap().parse().unwrap()
}

fn ticks_to_update(key_of: impl Fn(u32) -> i64) -> u64 {
    let dir = TempDir::new().unwrap();
    let mut replica = open(dir.path(), Position(0)).unwrap();
    let incarnation = Incarnation(1);
    let update = |number| {
        let stamp = Stamp { writer: Writer { incarnation, id: 1 }, command: Command(number) };
        let key = key_of(number);
        [Change::SideRecord(stamp, Key::Int(key)), Change::Version(stamp, row(key, "a"))]
    };
    // The part needs a live row, or no key would be looked up in it.
    let changes = [Change::Backfill(row(0, "a"))].into_iter().chain((0..UPDATES).flat_map(update));
    let batch = ChangeBatch { incarnation, first: Serial(1), changes: changes.collect() };
    let before = cpu_ticks();
    replica.apply(1, Some(batch));
    assert_eq!(replica.state().stats().side_records, u64::from(UPDATES));
    cpu_ticks() - before
}

/// Visiting the row's earlier versions at each update would cost a thousand times as much.
#[test]
fn updating_one_row_many_times_costs_no_more_than_updating_many_rows() {
    let many_rows = ticks_to_update(i64::from);
    let one_row = ticks_to_update(|_| 0);
    assert!(one_row <= 30 * (many_rows + 5), "{one_row} ticks against {many_rows}");
}
