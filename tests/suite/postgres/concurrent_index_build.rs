//! Building an index while the table is written.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;

use anyhow::{Context, Result};
use rand::RngExt;
use snapdex_tests::{Cluster, wait_for};

use super::{create_index, with_items};

pub const ROWS: u64 = 300_000;
pub const WRITERS: u64 = 4;

#[test]
fn a_build_under_writes_shows_its_progress_and_misses_nothing() -> Result<()> {
    let (cluster, mut sql) = with_items(ROWS)?;
    let commits = AtomicU64::new(0);
    let is_built = AtomicBool::new(false);
    let cluster = &cluster;
    let commits = &commits;
    let is_built = &is_built;
    thread::scope(|scope| {
        let write = |number| scope.spawn(move || write(cluster, number, commits, is_built));
        let writers: Vec<_> = (0..WRITERS).map(write).collect();
        let builder = scope.spawn(move || create_index(&mut sql));

        let mut watcher = cluster.sql()?;
        let mut seen = Vec::new();
        while !builder.is_finished() {
            let progress = "SELECT tuples_done FROM pg_stat_progress_create_index";
            let done = watcher.value(progress).ok().and_then(|done| done.parse::<u64>().ok());
            seen.extend(done.filter(|&done| done > 0).map(|done| (done, commits.load(SeqCst))));
        }
        let goal = commits.load(SeqCst) + 100;
        let more = wait_for("more commits", || {
            (commits.load(SeqCst) >= goal).then_some(()).context("too few")
        });
        is_built.store(true, SeqCst);
        writers.into_iter().chain([builder]).try_for_each(|each| each.join().unwrap()).and(more)?;

        let [(first_rows, first_commits), .., (last_rows, last_commits)] = seen[..] else {
            panic!("no progress was shown")
        };
        assert!(first_rows < last_rows && first_commits < last_commits, "{seen:?}");
        cluster.verify("items")
    })
}

/// Each writer has its own keys, which lie all over the table.
pub fn write(
    cluster: &Cluster,
    number: u64,
    commits: &AtomicU64,
    is_built: &AtomicBool,
) -> Result<()> {
    let mut sql = cluster.sql()?;
    let mut random = rand::rng();
    while !is_built.load(SeqCst) {
        let [a, b, c] = [(); 3].map(|()| random.random_range(0..ROWS / WRITERS) * WRITERS + number);
        let end = if random.random_bool(0.2) { "ROLLBACK" } else { "COMMIT" };
        sql.run(&format!(
            "BEGIN; UPDATE items SET price = price + 1 WHERE id = {a};
             SAVEPOINT a; DELETE FROM items WHERE id IN ({a}, {c}); ROLLBACK TO a;
             DELETE FROM items WHERE id = {b};
             INSERT INTO items VALUES ({c}, 'new', 0) ON CONFLICT (id) DO UPDATE SET name = 'again'"
        ))?;
        sql.run(end)?;
        commits.fetch_add(1, SeqCst);
    }
    Ok(())
}
