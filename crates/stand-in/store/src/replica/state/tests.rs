use futures::FutureExt;
use snapdex_rows::{
    Column, ColumnType, Datum, OnConflict, RowSelection, Schema, TableView, Transaction,
};

use super::*;

const ROWS: usize = 2000;

fn apply(state: &ReplicatedState, operations: Vec<LogOperation>) {
    state.apply(state.log_index() + 1, &postcard::to_stdvec(&operations).unwrap()).unwrap();
}

fn restarted(state: &ReplicatedState) -> ReplicatedState {
    let mut file = Vec::new();
    let restored = ReplicatedState::default();
    state.checkpoint_input().write(&mut file).unwrap();
    restored.restore(LoadedCheckpoint::read(&mut &file[..]).unwrap());
    restored
}

/// The operations that stage and then commit a table of a few megabytes.
fn large_commit(writer: u64) -> (Vec<LogOperation>, LogOperation) {
    let columns = vec![Column::new("id", ColumnType::Text)];
    let mut transaction = Transaction::begin(&Database::new(), "a test");
    let fill = async {
        transaction.create_table(Schema { name: "t".into(), columns, key: 0 }).await?;
        let table = transaction.open("t").await?;
        for id in 0..ROWS {
            let row = table.schema().row(vec![Datum::Text(format!("{id:1000}"))])?;
            transaction.insert(&table, row, OnConflict::Fail).await?;
        }
        rows::Result::<()>::Ok(())
    };
    tokio::task::unconstrained(fill).now_or_never().unwrap().unwrap();
    let mut pieces = transaction.record().pieces;
    assert!(pieces.len() > 2);
    let last_piece = pieces.pop().unwrap();
    let stages = pieces.into_iter().map(|piece| LogOperation::Stage { writer, piece }).collect();
    (stages, LogOperation::Commit { writer, last_piece, for_feed: None })
}

fn pin(token: Token) -> LogOperation {
    let keep_alive = Duration::ZERO;
    let created = SystemTime::now();
    LogOperation::Pin { token, index: "t".into(), keep_alive, created }
}

fn count(state: &ReplicatedState, snapshot: &Snapshot) -> usize {
    let table = state.database().table("t").unwrap();
    TableView::committed(&table, snapshot).rows(RowSelection::All).count()
}

#[test]
fn a_checkpoint_in_the_midst_of_a_commit_keeps_its_pieces_and_the_pins() {
    let state = ReplicatedState::default();
    let token = Token::random().unwrap();
    let (stages, commit) = large_commit(1);
    apply(&state, vec![LogOperation::Incarnation { random: 0 }, pin(token)]);
    apply(&state, stages);
    let state = restarted(&state);
    assert!(state.database().table("t").is_none());

    apply(&state, vec![commit]);
    let state = restarted(&state);
    assert_eq!(count(&state, &state.database().snapshot("a test")), ROWS);
    assert_eq!(count(&state, &state.pins.lock()[&token].snapshot), 0);
    assert_eq!((state.feed.head().0, state.database().position().0), (2, 2));
    assert_eq!(
        (state.incarnation_start().incarnation, state.log_index()),
        (Incarnation::new(1, 0), 3)
    );
}

#[test]
fn a_checkpoint_keeps_the_rows_of_a_pin_that_is_released_while_it_is_written() {
    let state = ReplicatedState::default();
    let token = Token::random().unwrap();
    let (stages, commit) = large_commit(1);
    apply(&state, stages);
    apply(&state, vec![commit, pin(token)]);
    let mut transaction = Transaction::begin(&state.database(), "a test");
    let table = transaction.table("t").unwrap();
    let version = transaction.view(&table).rows(RowSelection::All).next().unwrap();
    transaction.delete(&table, &version).now_or_never().unwrap().unwrap();
    let last_piece = transaction.record().pieces.remove(0);
    apply(&state, vec![LogOperation::Commit { writer: 2, last_piece, for_feed: None }]);

    let input = state.checkpoint_input();
    let mut file = Vec::new();
    let restored = ReplicatedState::default();
    apply(&state, vec![LogOperation::Unpin(vec![token])]);
    state.database().clean(|| {});
    input.write(&mut file).unwrap();
    restored.restore(LoadedCheckpoint::read(&mut &file[..]).unwrap());
    restored.database().clean(|| {});
    assert_eq!(count(&restored, &restored.pins.lock()[&token].snapshot), ROWS);
    assert_eq!(count(&restored, &restored.database().snapshot("a test")), ROWS - 1);
}

#[test]
fn a_new_incarnation_does_not_inherit_the_pieces_of_a_writer_with_the_same_id() {
    let state = ReplicatedState::default();
    apply(&state, large_commit(1).0);
    let commit = LogOperation::Commit { writer: 1, last_piece: Bytes::new(), for_feed: None };
    apply(&state, vec![LogOperation::Incarnation { random: 0 }, commit]);
    assert!(state.database().table("t").is_none());
}

/// A state with a table `t` of one text column, and no rows.
fn with_table() -> ReplicatedState {
    let state = ReplicatedState::default();
    let columns = vec![Column::new("id", ColumnType::Text)];
    let mut transaction = Transaction::begin(&state.database(), "a test");
    let schema = Schema { name: "t".into(), columns, key: 0 };
    transaction.create_table(schema).now_or_never().unwrap().unwrap();
    let last_piece = transaction.record().pieces.remove(0);
    apply(&state, vec![LogOperation::Commit { writer: 0, last_piece, for_feed: None }]);
    state
}

/// Commits `rows` new rows, at once or with a `gap`.
fn insert(state: &ReplicatedState, writer: u64, rows: usize, gap: Option<u32>) -> LogOperation {
    let mut transaction = Transaction::begin(&state.database(), "a test");
    let table = transaction.table("t").unwrap();
    for id in 0..rows {
        let row = table.schema().row(vec![Datum::Text(format!("{writer} {id}"))]).unwrap();
        transaction.insert(&table, row, OnConflict::Fail).now_or_never().unwrap().unwrap();
    }
    let last_piece = transaction.record().pieces.remove(0);
    let for_feed = Some(Commit {
        writer: snapdex_mvcc::Writer { incarnation: Incarnation(1), id: writer },
        rolled_back: Default::default(),
        marks: Default::default(),
    });
    match gap {
        Some(gap) => LogOperation::CommitLater { writer, last_piece, for_feed, gap },
        None => LogOperation::Commit { writer, last_piece, for_feed },
    }
}

/// The position, how many rows it sees, and how many records the feed has.
fn present(state: &ReplicatedState) -> (u64, usize, usize) {
    let snapshot = state.database().snapshot("a test");
    (snapshot.position().0, count(state, &snapshot), state.feed.records_after(Position(0)))
}

#[test]
fn small_commits_go_ahead_of_a_large_one_which_then_appears_all_at_once() {
    let state = with_table();
    apply(&state, vec![insert(&state, 1, 100, Some(10))]);
    state.write_rows(50).unwrap();
    apply(&state, vec![insert(&state, 2, 1, None)]);
    assert_eq!(present(&state), (2, 1, 1));

    let mut written = Box::pin(state.has_written(1));
    assert_eq!(written.as_mut().now_or_never(), None);
    state.write_rows(1000).unwrap();
    assert_eq!(written.now_or_never(), Some(Position(11)));
    assert_eq!(present(&state), (2, 1, 1));

    let before = state.database().snapshot("a test");
    apply(&state, vec![LogOperation::Publish(Position(11)), insert(&state, 3, 1, None)]);
    assert_eq!(present(&state), (12, 102, 3));
    assert_eq!(count(&state, &before), 1);
    assert!(state.staged.lock().is_empty());
}

#[test]
fn other_commits_go_on_while_a_build_waits_for_the_large_ones() {
    let state = with_table();
    apply(&state, vec![insert(&state, 1, 100, Some(10)), insert(&state, 2, 100, Some(10))]);
    let log = |operation| {
        apply(&state, vec![operation]);
        std::future::ready(Result::<(), ()>::Ok(()))
    };
    let mut published = Box::pin(state.publish_queued(log));
    for small_commits in 1..=2 {
        assert_eq!(published.as_mut().now_or_never(), None);
        apply(&state, vec![insert(&state, 2 + small_commits as u64, 1, None)]);
        assert_eq!(present(&state).1, small_commits);
        // This writes the rows of one large commit.
        state.write_rows(1000).unwrap();
    }
    assert_eq!(published.now_or_never(), Some(Ok(())));
    assert_eq!(present(&state).1, 202);
    assert_eq!(state.last_large_commit(), None);
}

#[test]
fn a_large_commit_takes_effect_when_its_gap_is_used_up_or_its_leader_is_gone() {
    let state = with_table();
    apply(&state, vec![insert(&state, 1, 100, Some(2)), insert(&state, 2, 200, Some(10))]);
    apply(&state, vec![insert(&state, 3, 1, None), insert(&state, 4, 1, None)]);
    assert_eq!(present(&state), (4, 102, 3));
    apply(&state, vec![LogOperation::Publish(Position(3))]);
    assert_eq!(present(&state), (4, 102, 3));

    apply(&state, vec![LogOperation::Incarnation { random: 0 }]);
    assert_eq!(present(&state), (14, 302, 5));
    assert_eq!(state.cleanup().last_change, Position(13));
}

/// If the log is from a backup, a replica may have been given other commits within the gap.
#[test]
fn the_gap_before_an_inherited_large_commit_belongs_to_the_new_incarnation() {
    let state = with_table();
    apply(&state, vec![insert(&state, 1, 100, Some(10))]);
    apply(
        &state,
        vec![LogOperation::IncarnationAbove { random: 7, above: Incarnation::new(4, 9) }],
    );
    let IncarnationStart { incarnation, nonce, .. } = state.incarnation_start();
    assert_eq!((incarnation, nonce.since), (Incarnation::new(5, 7), Position(2)));
    assert_eq!((state.feed.head(), restarted(&state).feed.end().nonce), (Position(12), nonce));
}

#[test]
fn a_checkpoint_keeps_a_large_commit_however_much_of_it_was_written() {
    for written in [0, 50, 1000] {
        let state = with_table();
        apply(&state, vec![insert(&state, 1, 100, Some(10)), insert(&state, 2, 1, None)]);
        state.write_rows(written).unwrap();
        state.database().clean(|| {});
        let state = restarted(&state);
        assert_eq!(present(&state), (2, 1, 1));
        apply(&state, vec![LogOperation::Publish(Position(11))]);
        assert_eq!(present(&state), (11, 101, 2));
        assert_eq!(state.database().version_counts().live, 101);
    }
}

#[test]
fn a_large_commit_that_creates_its_table_lets_others_go_ahead_and_survives_a_restart() {
    let state = ReplicatedState::default();
    let (stages, LogOperation::Commit { writer, last_piece, for_feed }) = large_commit(1) else {
        panic!("it is a commit");
    };
    apply(&state, stages);
    apply(&state, vec![LogOperation::CommitLater { writer, last_piece, for_feed, gap: 10 }]);
    state.write_rows(100).unwrap();
    let other = LogOperation::Commit { writer: 2, last_piece: Bytes::new(), for_feed: None };
    apply(&state, vec![other]);
    for state in [restarted(&state), state] {
        assert!(state.database().table("t").is_none());
        apply(&state, vec![LogOperation::Publish(Position(10))]);
        assert_eq!(count(&state, &state.database().snapshot("a test")), ROWS);
    }
}
