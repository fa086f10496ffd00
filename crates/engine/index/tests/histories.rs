//! A replica that meets a database which was restored from a backup.

#[allow(dead_code)]
mod common;

use std::sync::Arc;

use snapdex_index::{CatchUpError, Replica};
use snapdex_mvcc::{
    Change, ChangeBatch, Command, Commit, FeedBatch, FeedCursor, FeedEvent, FeedRecord,
    Incarnation, IncarnationNonce, OwnChanges, Position, Serial, Snapshot, Stamp, Writer,
};
use tempfile::TempDir;

use crate::common::{marks, open, read, row};

/// A place in the history that took over at position `since`. The first history has 0 for both.
fn cursor(since: u64, random: u64, position: u64) -> FeedCursor {
    FeedCursor {
        position: Position(position),
        nonce: IncarnationNonce { since: Position(since), random },
    }
}

fn snapshot(FeedCursor { position, nonce }: FeedCursor) -> Snapshot {
    Snapshot { nonce, ..Snapshot::at(position) }
}

fn empty(after: FeedCursor, through: FeedCursor) -> FeedBatch {
    FeedBatch { after, through, records: Vec::new() }
}

fn send(replica: &mut Replica, incarnation: Incarnation, change: Change) {
    let batch = ChangeBatch { incarnation, first: Serial(1), changes: vec![change] };
    replica.apply(replica.log_index() + 1, Some(batch));
}

/// An empty index that has followed the first history to position 10.
fn built(dir: &TempDir) -> Replica {
    let mut replica = open(dir.path(), Position(0)).unwrap();
    send(&mut replica, Incarnation::new(1, 0), Change::BackfillComplete(Snapshot::at(Position(0))));
    replica.feed(&empty(cursor(0, 0, 0), cursor(0, 0, 10))).unwrap();
    replica
}

#[test]
fn a_replica_that_is_past_the_fork_takes_nothing_of_the_other_history() {
    let dir = TempDir::new().unwrap();
    let mut replica = built(&dir);
    let restored = |position| cursor(8, 1, position);
    for after in [cursor(0, 0, 5), restored(8), restored(10)] {
        let batch = empty(after, restored(20));
        assert!(replica.feed(&batch).is_err());
        let mut state = replica.state();
        state.skip_empty_range(&batch);
        assert_eq!((replica.received(), state.position()), (Position(10), Position(10)));
    }
    assert!(matches!(replica.state().proves(&snapshot(restored(9))), Err(CatchUpError::Failed(_))));

    // It has missed nothing of its own history, which comes back.
    replica.feed(&empty(cursor(0, 0, 10), cursor(15, 2, 20))).unwrap();
    assert_eq!(replica.state().proves(&snapshot(cursor(15, 2, 20))), Ok(()));
}

#[test]
fn a_replica_that_followed_a_restore_does_not_answer_for_the_abandoned_history() {
    let dir = TempDir::new().unwrap();
    let mut replica = built(&dir);
    replica.feed(&empty(cursor(0, 0, 10), cursor(11, 1, 20))).unwrap();
    let job = replica.start_checkpoint().unwrap();
    replica.finish(job.run()).unwrap();
    let state = open(dir.path(), Position(0)).unwrap().state();
    assert_eq!(state.proves(&snapshot(cursor(0, 0, 10))), Ok(()));
    assert!(matches!(state.proves(&snapshot(cursor(0, 0, 11))), Err(CatchUpError::Failed(_))));
}

#[test]
fn a_forgotten_writer_is_not_taken_for_one_with_the_same_numbers() {
    for (forgotten_nonce, our_nonce) in [(1, 2), (2, 1)] {
        let dir = TempDir::new().unwrap();
        let mut replica = built(&dir);
        let [forgotten, ours] = [forgotten_nonce, our_nonce]
            .map(|nonce| Writer { incarnation: Incarnation::new(2, nonce), id: 1 });
        for (writer, label) in [(forgotten, "forgotten"), (ours, "ours")] {
            let stamp = Stamp { writer, command: Command(0) };
            send(&mut replica, writer.incarnation, Change::Version(stamp, row(1, label)));
        }
        let marks = marks(Some(Serial(1)));
        let rolled_back = Default::default();
        let own = OwnChanges {
            writer: ours,
            command: Command(1),
            rolled_back,
            rewinds: Vec::new(),
            marks,
        };
        let asked = Snapshot { own: Some(own.clone()), ..Snapshot::at(Position(10)) };
        let before_commit = read(&replica.state(), &asked);

        let commit = Commit { writer: ours, rolled_back: own.rolled_back, marks: own.marks };
        let record = FeedRecord { position: Position(11), event: FeedEvent::Commit(commit) };
        let records = vec![Arc::new(record)];
        replica.feed(&FeedBatch { records, ..empty(cursor(0, 0, 10), cursor(0, 0, 11)) }).unwrap();
        let after_commit = read(&replica.state(), &Snapshot::at(Position(11)));

        // The stream with the lower nonce is fenced, like that of a lower number.
        let expected = (ours > forgotten).then(|| vec![(1, "ours".into())]);
        assert_eq!([before_commit.ok(), after_commit.ok()], [expected.clone(), expected]);
    }
}
