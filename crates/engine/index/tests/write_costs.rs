//! What a replica's work costs must not depend on how often a writer has changed the same row, nor on
//! how many segments its rows are in.

#[expect(dead_code, reason = "the other tests use the rest")]
mod common;

use std::sync::Arc;

use snapdex_mvcc::{
    Change, ChangeBatch, Command, Commit, FeedEvent, FeedRecord, Incarnation, Position, Serial,
    Snapshot, Stamp, Writer,
};
use snapdex_schema::Key;
use tempfile::TempDir;

use crate::common::{batch, marks, open, row};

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

/// What the commit of a writer that deletes every row costs, if they are in so many segments.
fn ticks_to_commit(segments: i64) -> u64 {
    let dir = TempDir::new().unwrap();
    let mut replica = open(dir.path(), Position(0)).unwrap();
    let writer = Writer { incarnation: Incarnation(1), id: 1 };
    let keys = 0..i64::from(UPDATES);
    let backfills = (0..segments).map(|segment| {
        let keys = keys.clone().skip(segment as usize).step_by(segments as usize);
        Vec::from_iter(keys.map(|key| Change::Backfill(row(key, "a"))))
    });
    let stamp = Stamp { writer, command: Command(0) };
    let deletions = keys.clone().map(|key| Change::SideRecord(stamp, Key::Int(key)));
    let complete = Change::BackfillComplete(Snapshot::at(Position(0)));
    for changes in backfills.chain([vec![complete], deletions.collect()]) {
        let first = Serial(replica.stream().1.0 + 1);
        let batch = ChangeBatch { incarnation: writer.incarnation, first, changes };
        replica.apply(replica.log_index() + 1, Some(batch));
        let checkpoint = replica.start_checkpoint().unwrap();
        replica.finish(checkpoint.run()).unwrap();
    }
    assert!(replica.state().stats().segments >= segments as u64);

    let marks = marks(Some(replica.stream().1));
    let event = FeedEvent::Commit(Commit { writer, rolled_back: Default::default(), marks });
    let record = Arc::new(FeedRecord { position: Position(1), event });
    let before = cpu_ticks();
    replica.feed(&batch(Position(0), Position(1), vec![record])).unwrap();
    let ticks = cpu_ticks() - before;
    assert_eq!((replica.failure(), replica.state().stats().live_versions), (None, 0));
    ticks
}

/// Looking each key up in each segment would cost a hundred times as much.
#[test]
fn a_commit_costs_no_more_when_its_rows_are_in_many_segments() {
    let (one, many) = (ticks_to_commit(1), ticks_to_commit(400));
    assert!(many <= 10 * (one + 5), "{many} ticks against {one}");
}
