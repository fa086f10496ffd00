//! Health tells the truth about PostgreSQL's own disk.

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, DiskBehavior, FaultShim, wait_for};

#[test]
fn health_is_not_green_while_postgres_has_no_room() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().postgres()).start()?;
    let store = &cluster.stores()[0].name;
    machines.set_disk(store, DiskBehavior::Low)?;
    let health = wait_for("health to name the disk", || {
        let health = cluster.http(0).get("/_cluster/health")?.ok()?;
        let problem = &health["problems"][0];
        ensure!(problem["kind"] == "disk" && problem["members"][0] == **store, "{health}");
        Ok(health)
    })?;
    assert_ne!(health["status"], "green");
    machines.set_disk(store, DiskBehavior::Sound)?;
    cluster.wait_for_green()
}
