//! The places where the database, or a copy of it, can run. A *site* has a folder and addresses for each
//! store. The first is where `dev` started it, and the last is only ever used for staging.

use anyhow::Result;

use crate::{Cluster, Process};

/// How many sites the database moves between.
pub const HOMES: usize = 3;
/// The site that it never moves to.
pub const STAGING: usize = HOMES;
/// From a port of one site to the same port of the next.
const SITE_PORTS: u16 = 10;

/// Lists the stores of the other sites. They have the founders' names and flags, and do not run yet.
pub fn add_to(cluster: &mut Cluster) -> Result<()> {
    let founders = Vec::from_iter(cluster.stores().into_iter().cloned());
    for site in 1..=STAGING {
        let moved = |port: u16| format!("127.0.0.1:{}", port + SITE_PORTS * site as u16);
        let member = |it: &Process| Ok(format!("{}={}", it.name, moved(it.peer_port()?)));
        let members = founders.iter().map(member).collect::<Result<Vec<_>>>()?.join(",");
        for mut store in founders.clone() {
            store.name = format!("{}@{site}", store.name);
            store.dir = cluster.dir().join(&store.name);
            store.address = moved(store.port()?);
            store.set_flag("--dir", &store.dir.clone().to_string_lossy())?;
            store.set_flag("--sql", &store.address.clone())?;
            store.set_flag("--stores", &members)?;
            // It gets a machine of its own from the fault shim.
            store.command.splice(..0, ["env".into(), format!("SNAPDEX_MACHINE={}", store.name)]);
            cluster.processes.push(store);
        }
    }
    cluster.choose_stores(&Vec::from_iter(&founders));
    Ok(())
}

/// The stores of one site.
pub fn stores(cluster: &Cluster, site: usize) -> Vec<&Process> {
    let stores = cluster.processes().iter().filter(|it| it.role == crate::Role::Store);
    stores.filter(|store| of(store) == site).collect()
}

/// The site of a store.
pub fn of(store: &Process) -> usize {
    store.name.split_once('@').and_then(|(_, site)| site.parse().ok()).unwrap_or(0)
}
