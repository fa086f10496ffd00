//! Many threads at once.

use std::sync::mpsc;

use snapdex_larkspur::Random;
use tokio::sync::oneshot;

use super::*;

/// Stands for a store's log.
fn apply_on_one_thread(
    database: Database,
) -> mpsc::Sender<(CommitRecord, oneshot::Sender<Position>)> {
    let (log, records) = mpsc::channel::<(CommitRecord, oneshot::Sender<Position>)>();
    std::thread::spawn(move || {
        for (record, receipt) in records {
            let _ = receipt.send(database.apply(&record).unwrap());
        }
    });
    log
}

/// Moves money between random accounts from many tasks, and returns how many were deadlocked.
async fn transfer(database: &Database, accounts: u64, tasks: u64, each: u64) -> u64 {
    let log = apply_on_one_thread(database.clone());
    let mut workers = tokio::task::JoinSet::new();
    for seed in 0..tasks {
        let database = database.clone();
        let log = log.clone();
        let mut random = Random::new(seed);
        workers.spawn(async move {
            let mut deadlocks = 0;
            for _ in 0..each {
                let [from, to] = [(); 2].map(|()| random.below(accounts) as i64);
                let mut transaction = begin(&database);
                assert_eq!(add(&mut transaction, from, -7).await, Ok(1));
                tokio::task::yield_now().await;
                match add(&mut transaction, to, 7).await {
                    Ok(_) => {
                        let (receipt, applied) = oneshot::channel();
                        log.send((transaction.record(), receipt)).unwrap();
                        applied.await.unwrap();
                    }
                    Err(error) if error.state == SqlState::DEADLOCK_DETECTED => deadlocks += 1,
                    Err(error) => panic!("{error}"),
                }
            }
            deadlocks
        });
    }
    workers.join_all().await.into_iter().sum()
}

fn accounts(count: i64) -> Database {
    database(&(0..count).map(|id| (id, 0)).collect::<Vec<_>>())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn every_snapshot_balances_while_transfers_collide() {
    let database = accounts(12);
    let audit = async {
        loop {
            assert_eq!(select(&mut begin(&database)).iter().map(|row| row.1).sum::<i64>(), 0);
            tokio::task::yield_now().await;
        }
    };
    let deadlocks = tokio::select! {
        deadlocks = transfer(&database, 12, 16, 1000) => deadlocks,
        () = audit => unreachable!(),
    };
    assert!(deadlocks > 0, "the transfers should have collided");
    assert_eq!(database.position().0, 1 + 16_000 - deadlocks);
}
