//! An operator's word that nodes which have all moved, or lost their folders, are the cluster.
//!
//! Such a node asks only the members that it was configured with, since the addresses in a copy's map are
//! its original's. After a failover the configured store is no longer the primary. So admission also
//! refers the node to the primary, which stands in for the configured stores until the map has a holder.

use futures::future::join_all;
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::record::{Standing, Testimony, testimony_at};
use snapdex_schema::{ErrorKind, Result};

/// Admits this node, and returns whether it was outside its cluster. `database` is the primary's address,
/// if the operator has given one.
pub async fn admit(discovery: &NodeDiscovery, database: Option<&str>) -> Result<bool> {
    let network = &discovery.network;
    let identity = &network.cluster().identity;
    let id = identity.id();
    if id.is_some() && discovery.map.get().record.holder_in(id).is_some() {
        return Ok(false);
    }
    let primary = match database {
        Some(address) => Some(primary_at(discovery, address).await?),
        // It has found its cluster already, and its map says which server that follows.
        None if identity.awaits_admission() => None,
        None => recorded_primary(discovery).await?,
    };
    let is_referred = primary.is_some();
    if let Some(Testimony { process, peers, .. }) = primary {
        network.refer_to([process.member].into_iter().chain(peers).collect());
    }
    identity.admit();
    Ok(id.is_none() || is_referred)
}

/// The holder in this node's saved map, unless a configured store will do.
async fn recorded_primary(discovery: &NodeDiscovery) -> Result<Option<Testimony>> {
    let told = discovery.network.cluster().stores.iter();
    if join_all(told.map(|it| primary_at(discovery, &it.address))).await.iter().any(Result::is_ok) {
        return Ok(None);
    }
    let map = discovery.map.get();
    let seats = map.record.holder.iter().flat_map(|holder| &holder.seats);
    let answers = join_all(seats.map(|it| primary_at(discovery, &it.member.address))).await;
    // Its address may since have passed to another cluster's database.
    let is_ours = |it: &Testimony| {
        it.cluster.zip(map.record.cluster).is_none_or(|(its, ours)| its.continues(ours))
    };
    let unreached = "no primary answers where this node looks for its database. Start it, or give \
        its address with `snapdex admit --database ADDRESS`";
    let found = answers.into_iter().flatten().find(is_ours);
    found.map(Some).ok_or_else(|| ErrorKind::Invalid.because(unreached))
}

async fn primary_at(discovery: &NodeDiscovery, address: &str) -> Result<Testimony> {
    let testimony = testimony_at(discovery.network.cluster(), address).await.map_err(|_| {
        ErrorKind::Invalid.because(format!(
            "no database of this cluster's name and secret answers at {address}; give the address \
             that it has in snapdex.store, and not that of its SQL port"
        ))
    })?;
    if matches!(testimony.standing, Standing::Standby { .. }) {
        let reason = format!("the database at {address} is a standby; give its primary's address");
        return Err(ErrorKind::Invalid.because(reason));
    }
    Ok(testimony)
}
