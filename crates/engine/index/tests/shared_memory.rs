//! However many replicas a node has, together they keep within its shares of memory.

#[expect(dead_code, reason = "the other tests use the rest")]
mod common;

use std::sync::Arc;

use snapdex_index::{Replica, ReplicaMemory};
use snapdex_mvcc::{
    Change, ChangeBatch, Command, Commit, FeedEvent, FeedRecord, Incarnation, Position, Serial,
    Snapshot, Stamp, Writer,
};
use snapdex_runtime::memory::MemoryShare;
use tempfile::TempDir;

use crate::common::{batch, marks, open, read, row};

const SHARE_BYTES: usize = 256 << 10;
const INCARNATION: Incarnation = Incarnation(1);
const ROWS: u64 = 10_000;

fn node_memory() -> ReplicaMemory {
    let [tails, waiting_entries, queued_feed, segments] =
        [(); 4].map(|()| MemoryShare::new(SHARE_BYTES));
    ReplicaMemory { tails, waiting_entries, queued_feed, segments }
}

fn open_in(dir: &TempDir, memory: &ReplicaMemory) -> Replica {
    let mut replica = open(dir.path(), Position(0)).unwrap();
    replica.share_memory(memory);
    replica
}

fn writer(id: u64) -> Writer {
    Writer { incarnation: INCARNATION, id }
}

/// An empty backfill, and then one row from each writer.
fn only_entry() -> Option<ChangeBatch> {
    let insert = |id| {
        Change::Version(Stamp { writer: writer(id), command: Command(0) }, row(id as i64, "a"))
    };
    let backfill = [Change::BackfillComplete(Snapshot::at(Position(0)))];
    let changes = backfill.into_iter().chain((1..=ROWS).map(insert)).collect();
    Some(ChangeBatch { incarnation: INCARNATION, first: Serial(1), changes })
}

/// Gives it the commits of those writers, for as long as it takes them.
fn feed(replica: &mut Replica) {
    while replica.takes_feed() && replica.received().0 < ROWS {
        let position = Position(replica.received().0 + 1);
        let event = FeedEvent::Commit(Commit {
            writer: writer(position.0),
            rolled_back: Default::default(),
            marks: marks(Some(Serial(position.0 + 1))),
        });
        let records = vec![Arc::new(FeedRecord { position, event })];
        replica.feed(&batch(replica.received(), position, records)).unwrap();
    }
}

fn checkpoint(replica: &mut Replica) {
    let job = replica.start_checkpoint().unwrap();
    replica.finish(job.run()).unwrap();
}

fn catch_up(replica: &mut Replica, memory: &ReplicaMemory) {
    replica.apply(1, only_entry());
    while replica.is_assembling() {
        assert!(replica.is_backlogged() && memory.tails.used_bytes() < 2 * SHARE_BYTES);
        checkpoint(replica);
        replica.continue_assembly();
    }
    feed(replica);
    let rows = read(&replica.state(), &Snapshot::at(Position(ROWS))).unwrap();
    assert!(rows.iter().map(|(key, _)| *key as u64).eq(1..=ROWS));
}

#[test]
fn replicas_that_get_no_changes_stop_taking_the_feed_and_catch_up_later() {
    let memory = node_memory();
    let dirs = [(); 8].map(|()| TempDir::new().unwrap());
    let mut replicas = dirs.each_ref().map(|dir| open_in(dir, &memory));
    replicas.iter_mut().for_each(feed);
    let queued_bytes = memory.queued_feed.used_bytes();
    assert!((SHARE_BYTES..2 * SHARE_BYTES).contains(&queued_bytes), "{queued_bytes}");

    checkpoint(&mut replicas[0]);
    replicas[0] = open_in(&dirs[0], &memory);
    assert_eq!(memory.queued_feed.used_bytes(), queued_bytes);

    for mut replica in replicas {
        catch_up(&mut replica, &memory);
    }
    assert_eq!(memory.queued_feed.used_bytes(), 0);
}

#[test]
fn an_entry_that_overfills_the_tails_is_applied_in_steps_across_a_restart() {
    let memory = node_memory();
    let [dir, other_dir] = [(); 2].map(|()| TempDir::new().unwrap());
    let other = open_in(&other_dir, &memory);
    let mut replica = open_in(&dir, &memory);
    replica.apply(1, only_entry());
    assert!(replica.log_index() == 0 && !other.takes_entries());
    checkpoint(&mut replica);

    replica = open_in(&dir, &memory);
    assert!(replica.state().stats().unresolved_versions > 0 && other.takes_entries());
    catch_up(&mut replica, &memory);
}
