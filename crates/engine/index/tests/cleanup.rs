//! What cleanup leaves on disk and in memory, and that a crash in the middle of it loses nothing.

mod common;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::fs;
use std::ops::Range;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use snapdex_index::{
    BackgroundJob, CatchUpError, MergeRoom, Replica, ReplicaSizeThresholds, ReplicaStats,
};
use snapdex_mvcc::{
    Change, ChangeBatch, Command, Commit, FeedEvent, FeedRecord, Horizon, Incarnation, Position,
    Serial, Snapshot, Stamp, Writer,
};
use snapdex_schema::Key;
use tempfile::TempDir;

use crate::common::{batch, marks, open, read, row, settle};

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Counts the heap by thread. A test runs its replica, and the replica's jobs, on its own.
struct CountingAllocator;

thread_local!(static HEAP_BYTES: Cell<isize> = const { Cell::new(0) });

// SAFETY: it only passes each call on to the system's allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HEAP_BYTES.set(HEAP_BYTES.get() + layout.size() as isize);
        // SAFETY: the caller meets this function's requirementss are the ones that this needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        HEAP_BYTES.set(HEAP_BYTES.get() - layout.size() as isize);
        // SAFETY: as above.
        unsafe { System.dealloc(memory, layout) }
    }
}

/// A replica, and the little of a database that these tests need.
struct TestShard {
    replica: Replica,
    dir: TempDir,
    pins: Vec<Snapshot>,
    heap_bytes_before: isize,
}

impl TestShard {
    fn built(rows: i64) -> Self {
        let dir = TempDir::new().unwrap();
        let heap_bytes_before = HEAP_BYTES.get();
        let replica =
            open(dir.path(), Position(0)).unwrap().with_limits(ReplicaSizeThresholds::default());
        let mut shard = TestShard { replica, dir, pins: Vec::new(), heap_bytes_before };
        shard.send((0..rows).map(|key| Change::Backfill(row(key, &label(key, 0)))));
        shard.send([Change::BackfillComplete(shard.now())]);
        settle(&mut shard.replica);
        shard
    }

    fn send(&mut self, changes: impl IntoIterator<Item = Change>) {
        let first = Serial(self.replica.stream().1.0 + 1);
        let changes = Vec::from_iter(changes);
        let batch = ChangeBatch { incarnation: Incarnation(1), first, changes };
        self.replica.apply(self.replica.log_index() + 1, Some(batch));
    }

    fn record(&mut self, event: FeedEvent) {
        let after = self.replica.received();
        let position = Position(self.replica.received().0 + 1);
        let records = vec![Arc::new(FeedRecord { position, event })];
        self.replica.feed(&batch(after, position, records)).unwrap();
    }

    /// Commits an update of these keys.
    fn update(&mut self, keys: Range<i64>, round: u32) {
        let writer = Writer { incarnation: Incarnation(1), id: self.replica.log_index() };
        let stamp = Stamp { writer, command: Command(0) };
        self.send(keys.flat_map(|key| {
            let version = Change::Version(stamp, row(key, &label(key, round)));
            [Change::SideRecord(stamp, Key::Int(key)), version]
        }));
        let marks = marks(Some(self.replica.stream().1));
        self.record(FeedEvent::Commit(Commit { writer, rolled_back: Default::default(), marks }));
    }

    fn now(&self) -> Snapshot {
        Snapshot::at(self.replica.received())
    }

    fn move_horizon(&mut self) {
        let horizon = Horizon::new(self.replica.received(), self.pins.iter().map(Snapshot::span));
        self.record(FeedEvent::Horizon(horizon));
    }

    /// What a node does every few seconds.
    fn tick(&mut self) {
        self.move_horizon();
        let checkpoint = self.replica.start_checkpoint().unwrap();
        self.run(checkpoint);
        while let Some(job) = self.replica.start_merge() {
            self.run(job);
        }
    }

    fn run(&mut self, job: BackgroundJob) {
        self.replica.finish(job.run()).unwrap();
    }

    fn stats(&self) -> ReplicaStats {
        self.replica.state().stats()
    }

    fn heap_bytes(&self) -> f64 {
        (HEAP_BYTES.get() - self.heap_bytes_before) as f64
    }

    /// Of every file in its folder, whether or not a checkpoint names it.
    fn disk_bytes(&self) -> f64 {
        let folder = self.replica.checkpoint().files[0].parent().unwrap().to_owned();
        let files = fs::read_dir(folder).unwrap();
        files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() as f64
    }

    /// Checks that `snapshot` sees each of `rows` rows as one round left it.
    fn assert_sees(&self, snapshot: &Snapshot, rows: i64, round: impl Fn(i64) -> u32) {
        let expected: Vec<_> = (0..rows).map(|key| (key, label(key, round(key)))).collect();
        assert!(read(&self.replica.state(), snapshot).unwrap() == expected, "at {snapshot:?}");
    }
}

fn label(key: i64, round: u32) -> String {
    format!("{round:02} {key:06}")
}

#[test]
fn a_pin_costs_one_more_version_a_row_and_gives_it_all_back() {
    const ROWS: i64 = 20_000;
    let mut shard = TestShard::built(ROWS);
    let fresh_disk = shard.disk_bytes();
    let fresh_heap = shard.heap_bytes();
    shard.pins.push(shard.now());

    for round in 1..=20 {
        for key in (0..ROWS).step_by(5) {
            shard.update(key..key + 5, round);
            if key % 6000 == 0 {
                shard.tick();
            }
        }
        shard.tick();
        let versions = shard.stats().live_versions + shard.stats().dead_versions;
        assert!(versions as f64 <= 2.5 * ROWS as f64, "{versions} versions in round {round}");
        assert!(shard.heap_bytes() <= 16.0 * versions as f64, "{} bytes", shard.heap_bytes());
        shard.assert_sees(&shard.pins[0], ROWS, |_| 0);
        shard.assert_sees(&shard.now(), ROWS, |_| round);
    }
    settle(&mut shard.replica);
    let ReplicaStats { live_versions, pinned_versions, removable_versions, .. } = shard.stats();
    assert_eq!([live_versions, pinned_versions, removable_versions], [ROWS as u64, ROWS as u64, 0]);
    println!("heap while pinned {}", shard.heap_bytes());
    assert!(shard.disk_bytes() <= 2.2 * fresh_disk, "{} of {fresh_disk}", shard.disk_bytes());

    let pin = shard.pins.remove(0);
    shard.move_horizon();
    settle(&mut shard.replica);
    let ReplicaStats { dead_versions, side_records, orphaned_side_records, .. } = shard.stats();
    assert_eq!([dead_versions, side_records, orphaned_side_records], [0; 3]);
    assert_eq!(read(&shard.replica.state(), &pin), Err(CatchUpError::Closed));
    let disk = shard.disk_bytes();
    let heap = shard.heap_bytes();
    println!("disk {disk} against {fresh_disk}, heap {heap} against {fresh_heap}");
    assert!(disk <= 1.2 * fresh_disk);
    // Memory is the heap and the segments, which are mapped.
    assert!(heap + shard.stats().disk_bytes as f64 <= 1.2 * (fresh_heap + fresh_disk));
}

#[test]
fn side_records_that_were_checkpointed_leave_the_disk_when_their_writer_aborts() {
    const ROWS: i64 = 20_000;
    let mut shard = TestShard::built(ROWS);
    let fresh = shard.disk_bytes();

    // The new row keeps the segment that the side records are saved with from being deleted.
    let writer = Writer { incarnation: Incarnation(1), id: u64::MAX };
    let stamp = Stamp { writer, command: Command(0) };
    shard.send((1..ROWS).map(|key| Change::SideRecord(stamp, Key::Int(key))));
    shard.update(0..1, 1);
    let checkpoint = shard.replica.start_checkpoint().unwrap();
    shard.run(checkpoint);
    let while_open = shard.disk_bytes();
    assert!(while_open > fresh + 3.0 * ROWS as f64, "{while_open} against {fresh}");

    shard.send([Change::Abort(writer)]);
    let checkpoint = shard.replica.start_checkpoint().unwrap();
    shard.run(checkpoint);
    assert!(shard.disk_bytes() < fresh + ROWS as f64, "{} against {fresh}", shard.disk_bytes());
    shard.assert_sees(&shard.now(), ROWS, |key| u32::from(key == 0));
}

#[test]
fn steady_updates_leave_live_segments_mostly_live() {
    const ROWS: i64 = 30_000;
    let mut shard = TestShard::built(ROWS);
    let rng = &mut StdRng::seed_from_u64(1);
    let mut rounds = vec![0; ROWS as usize];
    let mut pinned = Vec::new();
    let stepped_over = |shard: &TestShard| {
        let views = shard.replica.state().views(&shard.now()).unwrap();
        1.0 - ROWS as f64 / views.iter().map(|view| f64::from(view.part().len())).sum::<f64>()
    };
    for round in 1..=60 {
        if round % 15 == 0 {
            shard.pins.push(shard.now());
            pinned.push(rounds.clone());
        }
        for key in (0..rng.random_range(10..1500)).map(|_| rng.random_range(0..ROWS)) {
            shard.update(key..key + 1, round);
            rounds[key as usize] = round;
        }
        shard.tick();
        assert!(stepped_over(&shard) <= 0.2);
    }
    settle(&mut shard.replica);
    assert!(stepped_over(&shard) <= 0.03);
    for (pin, rounds) in shard.pins.iter().zip(&pinned) {
        shard.assert_sees(pin, ROWS, |key| rounds[key as usize]);
    }
}

#[test]
fn a_request_under_steady_writes_rewrites_a_large_segment_once() {
    let mut shard = TestShard::built(10_000);
    let largest = |shard: &TestShard| {
        let views = shard.replica.state().views(&shard.now()).unwrap();
        views.iter().map(|view| view.part().len()).max().unwrap()
    };
    shard.update(0..10, 1);
    shard.tick();
    assert_eq!(largest(&shard), 10_000);

    shard.replica.request_cleanup();
    for first in [10, 20] {
        shard.update(first..first + 10, 1);
        shard.tick();
        assert_eq!(largest(&shard), 9980);
    }
}

#[test]
fn a_request_ends_although_writes_make_more_work_than_merges_can_do() {
    let mut shard = TestShard::built(10_000);
    shard.update(0..10, 1);
    shard.tick();

    shard.replica.request_cleanup();
    for first in (10..100).step_by(10) {
        // Each new segment is mostly waste, and there is time for only one job.
        (1..4).for_each(|round| shard.update(first..first + 10, round));
        let checkpoint = shard.replica.start_checkpoint().unwrap();
        shard.run(checkpoint);
        shard.move_horizon();
        shard.replica.start_merge().into_iter().for_each(|job| shard.run(job));
    }
    assert!(!shard.replica.is_cleaning());
}

/// With room, the first would be merged with the new versions, and the second would take them
/// along.
#[test]
fn cleanup_goes_on_where_there_is_no_room_for_a_merge() {
    const ROWS: i64 = 10_000;
    for (updated, room_share) in [(7000, 0.5), (2200, 0.9)] {
        let mut shard = TestShard::built(ROWS);
        let room_bytes = (room_share * shard.disk_bytes()) as u64;
        shard.replica.set_room(MergeRoom { merge_bytes: room_bytes, cleanup_bytes: room_bytes });
        shard.update(0..updated, 1);
        shard.tick();
        settle(&mut shard.replica);
        assert_eq!(shard.stats().removable_versions, 0, "after {updated} updates");
        shard.assert_sees(&shard.now(), ROWS, |key| u32::from(key < updated));
    }
}

#[test]
fn a_crash_at_any_step_of_a_cleanup_changes_no_answer() {
    const ROWS: i64 = 100;
    // Each job is started, run and taken in: the merge, the checkpoint, and then the discard.
    for steps in 0..=9 {
        let mut shard = TestShard::built(ROWS);
        shard.update(0..30, 1);
        shard.pins.push(shard.now());
        shard.update(20..60, 2);
        shard.move_horizon();
        let checkpoint = shard.replica.start_checkpoint().unwrap();
        shard.run(checkpoint);

        let starts = [Replica::start_merge, Replica::start_checkpoint, Replica::start_merge];
        for (start, taken) in starts.into_iter().zip([0, 3, 6]).filter(|&(_, taken)| taken < steps)
        {
            let job = start(&mut shard.replica).unwrap();
            match steps - taken {
                1 => drop(job),
                2 => drop(job.run()),
                _ => shard.run(job),
            }
        }
        shard.replica = open(shard.dir.path(), Position(0)).unwrap();
        for _before_and_after_it_is_done_again in 0..2 {
            shard.assert_sees(&shard.pins[0], ROWS, |key| u32::from(key < 30));
            let round = |key| if (20..60).contains(&key) { 2 } else { u32::from(key < 30) };
            shard.assert_sees(&shard.now(), ROWS, round);
            assert_eq!(shard.stats().pinned_versions, 40);
            settle(&mut shard.replica);
        }
        assert_eq!(shard.stats().removable_versions, 0);
    }
}
