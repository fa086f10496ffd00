//! Runs the workload for separate hosts (`check-hosts`) on a single machine.

use std::cell::Cell;

use anyhow::Result;
use snapdex_tests::hosts::{self, ClientEvent, EventCounts, Settings};
use snapdex_tests::{Cluster, Process, binary};

/// Checks a cluster that meets `mishap` in the middle of the load.
fn check_through(mishap: impl Fn(&Cluster) -> Result<()>) -> Result<EventCounts> {
    let cluster = Cluster::start()?.requiring_credentials()?;
    let folder = tempfile::tempdir()?;
    let addresses = |all: Vec<&Process>| all.iter().map(|one| one.address.clone()).collect();
    let settings = Settings {
        sql: addresses(cluster.stores()),
        http: addresses(cluster.nodes()),
        secret_file: cluster.secret_file(),
        snapdex: binary().into(),
        table: "ledger".into(),
        shards: 4,
        writers: 4,
        record: folder.path().join("record.txt"),
    };
    let goal = Cell::new(None);
    hosts::check(&settings, |counts| {
        let acknowledged = counts.of(ClientEvent::Acknowledged);
        if goal.get().is_none() && acknowledged >= 100 {
            mishap(&cluster).unwrap();
            goal.set(Some(acknowledged + 100));
        }
        goal.get().is_some_and(|goal| acknowledged >= goal)
    })
}

#[test]
fn the_check_passes_a_cluster_that_is_killed() -> Result<()> {
    let counts = check_through(|cluster| {
        let leader = cluster.store_leader()?;
        cluster.kill(&leader)?;
        cluster.restart(&leader)
    })?;
    assert_eq!(counts.of(ClientEvent::Violation), 0);
    Ok(())
}

#[test]
fn the_check_fails_a_cluster_that_loses_rows() -> Result<()> {
    let losing = "DELETE FROM ledger WHERE id > 2000 AND id < 2020";
    let counts = check_through(|cluster| cluster.sql()?.run(losing).map(drop))?;
    assert!(counts.of(ClientEvent::Violation) > 0);
    Ok(())
}
