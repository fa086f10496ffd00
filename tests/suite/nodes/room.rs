//! A replica is copied only to a disk that has room for it.

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, FaultShim, wait_for};

use crate::command_line::printed;
use crate::sample_table::{self, reprice};
use crate::status::replicas;

/// The reserve of the shim's disks, so that they are healthy and have nothing to spare.
const RESERVE_MIB: i64 = 50;

#[test]
fn a_dead_node_is_not_replaced_until_the_others_have_room() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().nodes(4).stores(1)).start()?;
    let set_free =
        |free| cluster.nodes().iter().try_for_each(|node| machines.set_free(&node.name, free));
    sample_table::create(&cluster, 2)?;
    let lost = wait_for("the rows to be sealed", || {
        let status = cluster.status()?;
        let replicas = Vec::from_iter(replicas(&status));
        ensure!(replicas.iter().all(|it| it["report"]["disk_bytes"].as_u64() > Some(0)));
        Ok(replicas.iter().filter(|it| it["node"] == "node-4").count())
    })?;
    ensure!(lost > 0);
    set_free(RESERVE_MIB)?;
    printed(cluster.command(&["settings", "--replace-after", "2s"])?)?;
    cluster.kill("node-4")?;
    let expect_left = |left, is_short_of_room| {
        wait_for("the moves to end", || {
            let status = cluster.status()?;
            ensure!(
                status["settled"] == true && status["nodes"][3]["replicas"] == left,
                "{status}"
            );
            let problems = status["problems"].to_string();
            ensure!(problems.contains("has room for it") == is_short_of_room, "{problems}");
            Ok(())
        })
    };
    expect_left(lost, true)?;
    reprice(&cluster, 1)?;

    set_free(900)?;
    expect_left(0, false)
}

/// A shard gives up no sound replica while another takes no changes.
#[test]
fn a_drain_ends_beside_a_node_whose_disk_stays_full() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster =
        machines.host(Cluster::options().nodes(5).stores(1)).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let status = cluster.status()?;
    let holders = Vec::from_iter(replicas(&status).filter_map(|it| it["node"].as_str()));
    let (full, drained) = (holders[0], holders[1]);
    machines.set_free(full, RESERVE_MIB / 4)?;
    sample_table::wait_for_disk(&cluster, full, "low")?;
    printed(cluster.command(&["settings", "--replace-after", "3s"])?)?;
    wait_for("a drain", || printed(cluster.command(&["drain", drained, "--no-wait"])?))?;
    reprice(&cluster, 1)?;
    wait_for("both nodes to lose their replicas", || {
        let status = cluster.status()?;
        ensure!(
            replicas(&status).all(|it| it["node"] != full && it["node"] != drained),
            "{status}"
        );
        Ok(())
    })?;
    wait_for("a search", || sample_table::expect_prices(&cluster.http(0), 1))
}
