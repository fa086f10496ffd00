//! A writer's searches take memory for one overlay, whatever their states and its keys.

#[expect(dead_code, reason = "the other tests use the rest")]
mod common;

use std::sync::Arc;

use snapdex_index::{Replica, ReplicaState};
use snapdex_mvcc::{
    Change, ChangeBatch, Command, FeedCursor, Incarnation, OwnChanges, Position, Serial, Snapshot,
    Stamp, Writer,
};
use snapdex_runtime::memory::{AllocationMeter, Allocator};
use snapdex_schema::{Key, KeyType, Mapping, PrimaryKey, Row};
use tempfile::TempDir;

use crate::common::{SHARD, marks};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const ROWS: usize = 5000;
const KEY_BYTES: usize = 1000;
const WRITER: Writer = Writer { incarnation: Incarnation(1), id: 1 };

/// A replica with one open writer, each of whose commands is one entry.
struct Edit {
    replica: Replica,
    commands: u32,
    changes: u64,
    _dir: TempDir,
}

impl Edit {
    fn begin() -> Edit {
        let dir = TempDir::new().unwrap();
        let mapping = Arc::new(Mapping::plain(PrimaryKey::single("url", KeyType::Text), []));
        let replica = Replica::open(dir.path(), SHARD, mapping, FeedCursor::default()).unwrap();
        let mut edit = Edit { replica, commands: 0, changes: 0, _dir: dir };
        edit.run(|_| vec![Change::BackfillComplete(Snapshot::at(Position(0)))]);
        edit
    }

    /// Returns the state after the command, and a snapshot that sees it.
    fn run(&mut self, changes: impl Fn(Stamp) -> Vec<Change>) -> (ReplicaState, Snapshot) {
        let changes = changes(Stamp { writer: WRITER, command: Command(self.commands) });
        let first = Serial(self.changes + 1);
        self.changes += changes.len() as u64;
        self.commands += 1;
        let batch = ChangeBatch { incarnation: WRITER.incarnation, first, changes };
        self.replica.apply(self.commands.into(), Some(batch));
        let own = OwnChanges {
            writer: WRITER,
            command: Command(self.commands),
            rolled_back: Default::default(),
            rewinds: Vec::new(),
            marks: marks(Some(Serial(self.changes))),
        };
        let snapshot = Snapshot { own: Some(own), ..Snapshot::at(Position(0)) };
        (self.replica.state().clone(), snapshot)
    }
}

fn key(number: usize) -> Key {
    Key::Text(format!("{number:0KEY_BYTES$}"))
}

fn insert(stamp: Stamp, numbers: std::ops::Range<usize>) -> Vec<Change> {
    numbers.map(|it| Change::Version(stamp, Row { key: key(it), values: Vec::new() })).collect()
}

/// How many rows a search sees, and how much memory it leaves behind.
fn search((state, snapshot): &(ReplicaState, Snapshot)) -> (usize, isize) {
    let meter = AllocationMeter::start();
    let rows: u64 = state.views(snapshot).unwrap().iter().map(|view| view.count()).sum();
    (rows as usize, meter.net_bytes())
}

#[test]
fn an_overlay_does_not_hold_the_text_of_inserted_keys() {
    let mut edit = Edit::begin();
    let (rows, kept_bytes) = search(&edit.run(|stamp| insert(stamp, 0..ROWS)));
    assert_eq!(rows, ROWS);
    assert!(kept_bytes < (ROWS * KEY_BYTES / 4) as isize, "it keeps {kept_bytes} bytes");
    let delete = |stamp| (0..10).map(|it| Change::SideRecord(stamp, key(it))).collect();
    assert_eq!(search(&edit.run(delete)).0, ROWS - 10);
    assert_eq!(search(&edit.run(|stamp| insert(stamp, 0..3))).0, ROWS - 7);
}

/// An overlay of its own would be freed again, and would leave the writer's as it was.
#[test]
fn a_search_of_an_older_state_takes_the_writers_overlay_back() {
    let mut edit = Edit::begin();
    let older = edit.run(|stamp| insert(stamp, 0..ROWS));
    edit.run(|stamp| insert(stamp, ROWS..2 * ROWS));
    let delete =
        |stamp| (ROWS / 2..2 * ROWS).map(|it| Change::SideRecord(stamp, key(it))).collect();
    let newer = edit.run(delete);
    for _ in 0..2 {
        assert_eq!(search(&newer).0, ROWS / 2);
        let (rows, kept_bytes) = search(&older);
        assert_eq!(rows, ROWS);
        assert!(kept_bytes < -((ROWS / 4 * KEY_BYTES) as isize), "it keeps {kept_bytes} bytes");
    }
}
