//! Keeping searches from missing the commits of a promoted server.
//!
//! A standby can be promoted while its old primary lives on, and nothing that a connector can read on
//! the old one need show it. So the writers are stopped instead. The indexed tables' triggers refuse
//! every write on a timeline that has not been *accepted*, and a connector accepts one only when:
//!
//! - it has been granted an epoch with a floor in this server's log, or
//! - it lacks the map's floor, and has [deposed](snapdex_link::Claimant::depose_holder) the holder.
//!
//! Either way, the map has a later epoch than any connector of the old server holds, and a floor that
//! the old server lacks. Nodes confirm the epoch for each search without a token. So none that begins
//! after the new server's first write is answered from the old one.
//!
//! `COMMIT PREPARED` fires no trigger, and DDL only one that few roles may create.
//! [`OtherHosts`](crate::hosts::OtherHosts) deals with those.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use crate::check::STANDBYS;
use crate::login::Session;
use crate::tenure::Tenure;

/// An attempt to give a busy table its trigger holds its writers up for 100 ms.
const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// A table that is being restored has yet to be prepared, and must be left to get its dump's trigger.
const UNFENCED_LEAVES: &str = "
    SELECT leaf FROM snapdex.indexes i, snapdex.unfenced_leaves(relation) leaf
    WHERE prepared = (SELECT md5(string_agg(membership, ',' ORDER BY member)) FROM snapdex.members(relation))";

/// Whether the server takes writes to indexed tables.
pub async fn is_accepted(session: &Session) -> Result<bool> {
    Ok(session.query_one("SELECT snapdex.is_timeline_accepted()", &[]).await?.get(0))
}

/// Lets it take them. No connector of another server may be able to supply a fresh snapshot.
pub async fn accept(session: &Session) -> Result<()> {
    Ok(session.batch_execute("SELECT snapdex.accept_timeline()").await?)
}

/// Fences DDL too, once the server is known to have a standby. Not before, since only a superuser can
/// restore a dump that has an event trigger.
pub async fn fence_ddl(tenure: &Tenure) -> Result<()> {
    let Tenure { shared_session: session, other_hosts, .. } = tenure;
    let is_wanted = !other_hosts.is_old_primary_fenced;
    while is_wanted
        && !other_hosts.may_take_over_unnoticed()
        && !session.query_one(&format!("SELECT {STANDBYS} > 0"), &[]).await?.get::<_, bool>(0)
    {
        sleep(RETRY_PAUSE).await;
    }
    Ok(session.execute("SELECT snapdex.set_ddl_fence($1)", &[&is_wanted]).await.map(drop)?)
}

/// Gives the trigger for `TRUNCATE` to the tables that an earlier release has prepared. It returns
/// when all have it.
pub async fn fence_prepared_tables(tenure: &Tenure) -> Result<()> {
    let session = tenure.server.connect().await?;
    session.batch_execute("SET lock_timeout = '100ms'").await?;
    loop {
        let mut is_done = true;
        for row in session.query(UNFENCED_LEAVES, &[]).await? {
            let leaf: u32 = row.get(0);
            // The table may be busy or gone, which must not stop the connector.
            is_done &=
                session.execute("SELECT snapdex.fence_leaf($1::oid)", &[&leaf]).await.is_ok();
        }
        if is_done {
            return Ok(());
        }
        sleep(RETRY_PAUSE).await;
    }
}
