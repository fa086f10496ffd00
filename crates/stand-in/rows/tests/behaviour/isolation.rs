//! What concurrent transactions see of one another, and when they wait.

use super::OnConflict::{Fail, Lock, Skip};
use super::*;

/// A database with rows 1 and 2, and three READ COMMITTED transactions.
fn three() -> (Database, [Transaction; 3]) {
    let database = database(&[(1, 10), (2, 20)]);
    let transactions = [(); 3].map(|()| begin(&database));
    (database, transactions)
}

#[test]
fn writes_are_private_until_they_commit() {
    let (database, [mut writer, mut reader, _]) = three();
    let mut report = repeatable(&database);
    now(add(&mut writer, 1, 1)).unwrap();
    assert_eq!(select(&mut writer), [(1, 11), (2, 20)]);
    assert_eq!(select(&mut reader), [(1, 10), (2, 20)]);
    writer.commit().unwrap();
    assert_eq!(select(&mut reader), [(1, 11), (2, 20)]);
    assert_eq!(select(&mut report), [(1, 10), (2, 20)]);
}

#[test]
fn a_statement_does_not_see_its_own_writes() {
    let (_database, [mut writer, ..]) = three();
    now(add(&mut writer, 1, 1)).unwrap();
    now(add(&mut writer, 1, 1)).unwrap();
    let view = writer.view(&writer.table("t").unwrap());
    assert_eq!(sorted(view.rows(RowSelection::All)), [(1, 11), (2, 20)]);
    assert_eq!(sorted(view.get(&Key::Int(1))), [(1, 11)]);
}

#[test]
fn read_committed_follows_a_row_to_its_new_key() {
    let (database, [mut first, mut second, _]) = three();
    now(rekey(&mut first, 1, 5)).unwrap();
    now(rekey(&mut first, 5, 6)).unwrap();
    now(insert(&mut first, (1, 99), Fail)).unwrap();
    let waiting = blocked(add(&mut second, 1, 1));
    first.commit().unwrap();
    assert_eq!(now(waiting), Ok(1));
    second.commit().unwrap();
    assert_eq!(select(&mut begin(&database)), [(1, 99), (2, 20), (6, 11)]);
}

#[test]
fn only_a_transaction_that_waited_has_a_lock_wait() {
    let (_database, [mut first, mut second, _]) = three();
    now(add(&mut first, 1, 1)).unwrap();
    now(add(&mut second, 2, 1)).unwrap();
    assert!(second.lock_wait().is_zero());

    let waiting = blocked(add(&mut second, 1, 1));
    let began = std::time::Instant::now();
    first.commit().unwrap();
    let least = began.elapsed();
    assert_eq!(now(waiting), Ok(1));
    assert!(second.lock_wait() >= least);
}

#[test]
fn a_deleted_and_reinserted_key_is_another_row() {
    let (_database, [mut first, mut second, _]) = three();
    now(delete(&mut first, 1)).unwrap();
    now(insert(&mut first, (1, 99), Fail)).unwrap();
    let waiting = blocked(add(&mut second, 1, 1));
    first.commit().unwrap();
    assert_eq!(now(waiting), Ok(0));
}

#[test]
fn repeatable_read_refuses_a_lost_update_wherever_it_stands_in_the_queue() {
    let (database, [mut first, mut second, _]) = three();
    let mut third = repeatable(&database);
    now(add(&mut first, 1, 1)).unwrap();
    let ahead = blocked(add(&mut second, 1, 1));
    let behind = blocked(add(&mut third, 1, 1));
    first.commit().unwrap();
    assert_eq!(state(now(behind)), "40001");
    assert_eq!(now(ahead), Ok(1));
}

#[test]
fn repeatable_read_goes_on_if_the_other_aborts() {
    let (database, [mut first, ..]) = three();
    let mut second = repeatable(&database);
    now(delete(&mut first, 1)).unwrap();
    let waiting = blocked(add(&mut second, 1, 1));
    drop(first);
    assert_eq!(now(waiting), Ok(1));
}

#[test]
fn repeatable_read_can_see_one_key_twice() {
    let (database, [mut other, ..]) = three();
    let mut old = repeatable(&database);
    now(delete(&mut other, 1)).unwrap();
    other.commit().unwrap();
    now(insert(&mut old, (1, 99), Fail)).unwrap();
    assert_eq!(select(&mut old), [(1, 10), (1, 99), (2, 20)]);
    old.commit().unwrap();
    assert_eq!(select(&mut begin(&database)), [(1, 99), (2, 20)]);
}

#[test]
fn a_unique_check_waits_for_a_writer_but_not_for_a_mere_lock() {
    let (_database, [mut first, mut second, mut third]) = three();
    now(lock(&mut first, 1)).unwrap();
    assert_eq!(state(now(insert(&mut second, (1, 0), Fail))), "23505");
    now(delete(&mut first, 1)).unwrap();
    now(insert(&mut first, (3, 30), Fail)).unwrap();
    let freed = blocked(insert(&mut second, (1, 0), Fail));
    let taken = blocked(rekey(&mut third, 2, 3));
    first.commit().unwrap();
    assert_eq!(now(freed), Ok(None));
    assert_eq!(state(now(taken)), "23505");
}

#[test]
fn an_upsert_meets_rows_beyond_its_snapshot_only_under_read_committed() {
    let (database, [mut first, mut second, _]) = three();
    let mut old = repeatable(&database);
    now(insert(&mut first, (3, 30), Fail)).unwrap();
    let waiting = blocked(insert(&mut second, (3, 0), Lock));
    first.commit().unwrap();
    assert_eq!(now(waiting), Ok(Some((3, 30))));
    assert_eq!(now(insert(&mut old, (1, 0), Skip)), Ok(Some((1, 10))));
    assert_eq!(state(now(insert(&mut old, (3, 0), Skip))), "40001");
}

#[test]
fn an_upsert_inserts_if_the_row_goes_while_it_waits() {
    let (_database, [mut first, mut second, _]) = three();
    now(lock(&mut first, 1)).unwrap();
    let waiting = blocked(insert(&mut second, (1, 0), Lock));
    now(delete(&mut first, 1)).unwrap();
    first.commit().unwrap();
    assert_eq!(now(waiting), Ok(None));
}

#[test]
fn an_upsert_cannot_affect_a_row_twice() {
    let (_database, [mut writer, ..]) = three();
    now(insert(&mut writer, (3, 0), Lock)).unwrap();
    let table = writer.table("t").unwrap();
    assert_eq!(state(now(writer.insert(&table, row((3, 1)), Lock))), "21000");
    assert_eq!(now(insert(&mut writer, (3, 1), Lock)), Ok(Some((3, 0))));
}

#[test]
fn the_waiter_that_closes_a_cycle_is_its_victim() {
    let (_database, [mut first, mut second, mut third]) = three();
    now(add(&mut first, 1, 1)).unwrap();
    now(add(&mut second, 2, 1)).unwrap();
    now(insert(&mut third, (3, 0), Fail)).unwrap();
    let _for_second = blocked(add(&mut first, 2, 1));
    let for_third = blocked(insert(&mut second, (3, 0), Fail));
    assert_eq!(state(now(add(&mut third, 1, 1))), "40P01");
    drop(third);
    assert_eq!(now(for_third), Ok(None));
}

#[test]
fn a_rollback_frees_only_the_locks_taken_since_its_savepoint() {
    let (_database, [mut first, mut second, _]) = three();
    now(lock(&mut first, 1)).unwrap();
    let savepoint = first.savepoint();
    now(add(&mut first, 1, 1)).unwrap();
    now(add(&mut first, 2, 1)).unwrap();
    let waiting = blocked(add(&mut second, 2, 1));
    first.roll_back_to(savepoint);
    assert_eq!(now(waiting), Ok(1));
    drop(blocked(add(&mut second, 1, 1)));
    assert!(!first.has_changes());
}

#[test]
fn a_cancelled_wait_passes_on_a_lock_that_came_too_late() {
    let (_database, [mut first, mut second, mut third]) = three();
    now(lock(&mut first, 1)).unwrap();
    let cancelled = blocked(add(&mut second, 1, 1));
    let waiting = blocked(add(&mut third, 1, 1));
    drop(first);
    drop(cancelled);
    assert_eq!(now(waiting), Ok(1));
}

#[test]
fn the_register_lists_exactly_the_snapshots_in_use() {
    let (database, [mut idle, ..]) = three();
    let report = repeatable(&database);
    select(&mut idle);
    assert_eq!(database.oldest_snapshots(9).len(), 2);
    idle.end_statement();
    assert_eq!(database.oldest_snapshots(9).len(), 1);
    drop(report);
    assert!(database.oldest_snapshots(9).is_empty());
}
