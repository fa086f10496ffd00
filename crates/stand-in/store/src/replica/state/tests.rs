use std::collections::BTreeSet;

use futures::FutureExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use snapdex_mvcc::Commit;
use snapdex_rows::{
    Column, ColumnType, Datum, OnConflict, RowSelection, Schema, TableView, Transaction,
};

use super::*;
use crate::replica::large_commits::Spacing;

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

#[test]
fn the_barrier_of_a_build_is_no_reason_to_keep_a_log_that_lacks_commits() {
    let state = with_table();
    let needed = state.log_index();
    apply(&state, vec![LogOperation::NoteLoss { since: 0 }]);
    let barrier = LogOperation::Commit { writer: 1, last_piece: Bytes::new(), for_feed: None };
    apply(&state, vec![barrier]);
    let applied = state.log_index();
    assert_eq!(state.completeness(), Completeness::LacksCommits { applied, needed });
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
    commit(writer, &transaction, gap.map(|gap| Spacing { gap, leaves_spare: false }))
}

/// The same for a commit whose gap is its number of rows, and that leaves spare positions.
fn insert_with_spare(state: &ReplicatedState, writer: u64, rows: u32) -> LogOperation {
    let mut operation = insert(state, writer, rows as usize, Some(rows));
    if let LogOperation::CommitLarge { spacing, .. } = &mut operation {
        spacing.leaves_spare = true;
    }
    operation
}

fn commit(writer: u64, transaction: &Transaction, spacing: Option<Spacing>) -> LogOperation {
    let last_piece = transaction.record().pieces.pop().unwrap_or_default();
    let for_feed = Some(Commit {
        writer: snapdex_mvcc::Writer { incarnation: Incarnation(1), id: writer },
        rolled_back: Default::default(),
        marks: Default::default(),
    });
    match spacing {
        Some(spacing) => LogOperation::CommitLarge { writer, last_piece, for_feed, spacing },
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

/// The writer and the position of each reservation.
fn reserved(state: &ReplicatedState) -> Vec<(u64, u64)> {
    state.reservations.lock().iter().map(|it| (it.writer, it.position.0)).collect()
}

/// Publishes as the leader does, and returns how many steps of writing that took.
fn steps_to_publish(state: &ReplicatedState, writer: u64) -> usize {
    let log = |operation| {
        if let LogOperation::Publish(through) = operation {
            let is_late = |it: &PendingCommit| it.position().0 <= through.0 && !it.is_written();
            assert!(!state.pending.lock().iter().any(is_late), "this would stop all commits");
        }
        apply(state, vec![operation]);
        std::future::ready(Result::<(), ()>::Ok(()))
    };
    let mut published = Box::pin(state.publish(writer, log));
    let mut steps = 0;
    while published.as_mut().now_or_never().is_none() {
        state.write_rows(10).unwrap();
        steps += 1;
    }
    steps
}

#[test]
fn bulk_commits_go_ahead_of_a_much_larger_one_and_do_not_starve_it() {
    let state = with_table();
    apply(&state, vec![insert_with_spare(&state, 1, 2000)]);
    for done in 1..=10 {
        let writer = 1 + done as u64;
        apply(&state, vec![insert(&state, writer, 100, Some(100))]);
        assert_eq!(steps_to_publish(&state, writer), 11);
        assert_eq!(present(&state), (1 + 100 * done as u64, 100 * done, done));
    }
    assert_eq!(steps_to_publish(&state, 1), 201 - 10 * 11);
    assert_eq!(present(&state), (18_001, 3000, 11));
}

#[test]
fn a_large_commit_is_not_published_before_those_that_went_ahead_are_written() {
    let state = with_table();
    apply(&state, vec![insert_with_spare(&state, 1, 1000)]);
    state.write_rows(2000).unwrap();
    let writers = std::cell::Cell::new(1);
    // Another commit gets into the log just before each of the large one's operations.
    let log = |operation| {
        writers.set(writers.get() + 1);
        apply(&state, vec![insert(&state, writers.get(), 100, Some(100)), operation]);
        std::future::ready(Result::<(), ()>::Ok(()))
    };
    let mut published = Box::pin(state.publish(1, log));
    assert_eq!(published.as_mut().now_or_never(), None);
    assert_eq!(reserved(&state), [(2, 101), (1, 9001)]);
    state.write_rows(2000).unwrap();
    assert_eq!(published.now_or_never(), Some(Ok(())));
    assert_eq!((present(&state), reserved(&state)), ((9001, 1100, 2), vec![(3, 9101)]));
}

/// These positions are part of the log's format.
#[test]
fn only_much_smaller_commits_go_ahead_and_they_leave_the_gap_to_small_ones() {
    let state = with_table();
    apply(&state, vec![insert_with_spare(&state, 1, 100)]);
    apply(&state, vec![insert(&state, 2, 1, Some(26)), insert_with_spare(&state, 3, 20)]);
    let state = restarted(&state);
    apply(&state, vec![insert(&state, 4, 1, Some(5)), insert(&state, 5, 1, Some(6))]);
    assert_eq!(reserved(&state), [(4, 6), (3, 41), (5, 47), (1, 901), (2, 927)]);

    (6..=36).for_each(|writer| apply(&state, vec![insert(&state, writer, 1, Some(25))]));
    assert!(reserved(&state).ends_with(&[(35, 797), (1, 901), (2, 927), (36, 952)]));
}

#[test]
fn an_earlier_release_s_log_and_checkpoint_give_the_positions_that_they_gave() {
    let state = with_table();
    let later = |writer, gap| LogOperation::CommitLater {
        writer,
        last_piece: Bytes::new(),
        for_feed: None,
        gap,
    };
    apply(&state, vec![later(1, 10_000), later(2, 10)]);
    assert_eq!(reserved(&state), [(1, 10_001), (2, 10_011)]);

    let CheckpointInput { tables, mut metadata, pieces, .. } = state.checkpoint_input();
    metadata.spare_ends.clear();
    metadata.last_irreplaceable_entry = None;
    let mut metadata = postcard::to_stdvec(&metadata).unwrap();
    assert_eq!(metadata.split_off(metadata.len() - 2), [0, 0]);
    let mut file = Vec::new();
    tables.write(&[vec![metadata.into()], pieces].concat(), &mut file).unwrap();
    state.restore(LoadedCheckpoint::read(&mut &file[..]).unwrap());
    assert_eq!(*state.last_irreplaceable_entry.lock(), state.log_index());
    apply(&state, vec![insert(&state, 3, 1, Some(10))]);
    assert_eq!(reserved(&state), [(1, 10_001), (2, 10_011), (3, 10_021)]);
}

fn keys(state: &ReplicatedState, snapshot: &Snapshot) -> BTreeSet<u32> {
    let table = state.database().table("t").unwrap();
    let rows = TableView::committed(&table, snapshot).rows(RowSelection::All);
    let key = |version: rows::Version| match version.row.get(0) {
        Datum::Text(key) => key.parse().unwrap(),
        other => panic!("{other:?} is not a key"),
    };
    rows.map(key).collect()
}

/// A transaction that deletes those of `keys` that exist, and inserts the others.
fn toggle(state: &ReplicatedState, keys: &BTreeSet<u32>) -> Transaction {
    let mut transaction = Transaction::begin(&state.database(), "a test");
    let table = transaction.table("t").unwrap();
    let change = async {
        for key in keys {
            let row = table.schema().row(vec![Datum::Text(key.to_string())])?;
            let found = transaction.view(&table).get(&row.key(0)).next();
            match found {
                Some(version) => transaction.delete(&table, &version).await?,
                None => _ = transaction.insert(&table, row, OnConflict::Fail).await?,
            }
        }
        rows::Result::<()>::Ok(())
    };
    tokio::task::unconstrained(change).now_or_never().unwrap().unwrap();
    transaction
}

/// One store writes rows at a random speed, one never before it must, and one also restarts.
#[test]
fn in_any_log_all_stores_have_one_feed_and_each_snapshot_sees_the_commits_before_it() {
    let mut went_ahead = 0;
    for seed in 0..20 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut stores = [with_table(), with_table(), with_table()];
        let mut locked = BTreeMap::<u64, BTreeSet<u32>>::new();
        let mut expected = BTreeSet::new();
        let mut records = 0;
        let mut snapshots = Vec::new();
        for writer in 1..150 {
            let before = reserved(&stores[0]);
            let some_position = Position(before.choose(random).map_or(0, |(_, at)| *at));
            let operation = match random.random_range(0..40) {
                0 => {
                    records += 1;
                    LogOperation::Incarnation { random: writer }
                }
                1..3 => LogOperation::WithdrawSpare(some_position),
                3..5 => LogOperation::Publish(some_position),
                5..12 => LogOperation::Publish(Position(before.first().map_or(0, |(_, at)| *at))),
                _ => {
                    let gap = *[1, 1, 2, 2, 3, 12, 60].choose(random).unwrap();
                    let free = (0..200).filter(|key| !locked.values().any(|it| it.contains(key)));
                    let keys = BTreeSet::from_iter(free.sample(random, gap as usize));
                    let spacing = Spacing { gap, leaves_spare: random.random_bool(0.8) };
                    let transaction = toggle(&stores[0], &keys);
                    locked.insert(writer, keys);
                    commit(writer, &transaction, (gap > 1).then_some(spacing))
                }
            };
            let entry = postcard::to_stdvec(&[operation][..]).unwrap();
            stores.iter().for_each(|store| store.apply(store.log_index() + 1, &entry).unwrap());
            for store in [&stores[0], &stores[2]] {
                store.write_rows(random.random_range(0..10)).unwrap();
                store.database().clean(|| {});
            }
            if random.random_bool(0.2) {
                stores[2] = restarted(&stores[2]);
            }

            let after = reserved(&stores[0]);
            assert!(after.is_sorted_by(|a, b| a.1 < b.1), "seed {seed}");
            went_ahead += after.iter().rev().skip(1).filter(|(it, _)| *it == writer).count();
            for (_, keys) in locked.extract_if(.., |it, _| after.iter().all(|(w, _)| w != it)) {
                expected = &expected ^ &keys;
                records += 1;
            }
            let feed = |store: &ReplicatedState| postcard::to_stdvec(&store.feed.image()).unwrap();
            for store in &stores {
                assert_eq!(reserved(store), after, "seed {seed}");
                assert_eq!(feed(store), feed(&stores[0]), "seed {seed}");
                assert_eq!(keys(store, &store.database().snapshot("now")), expected, "seed {seed}");
            }
            if random.random_bool(0.2) {
                snapshots.push((stores[0].database().snapshot("old"), expected.clone(), records));
            }
        }
        for (snapshot, expected, earlier_records) in snapshots {
            assert_eq!(keys(&stores[0], &snapshot), expected, "seed {seed}");
            let later_records = stores[0].feed.records_after(Position(snapshot.position().0));
            assert_eq!(earlier_records + later_records, records, "seed {seed}");
        }
    }
    assert!(went_ahead > 200, "only {went_ahead} commits went ahead of another");
}
