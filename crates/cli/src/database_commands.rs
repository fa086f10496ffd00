//! `snapdex adopt`, `detach` and `forget`: how an operator says which database the cluster follows.

use anyhow::Result;
use clap::Args;
use reqwest::Method;
use serde_json::json;
use snapdex_protocol::record::SERVER_UNREACHED;

use crate::cluster_http_client::LEADER_PROBE;
use crate::cluster_location::ClusterLocation;
use crate::terminal::say;

/// Have the cluster follow the database at an address, which has moved or is new
///
/// The cluster follows one database at a time, and cannot tell one that has moved from a copy. This
/// command enrols the database at ADDRESS and grants it the epoch. The database that had the epoch
/// can then no longer change an index, and its standbys are dropped. No node has to be restarted, but
/// every voter of the map must be up.
///
/// It is refused if that database lacks commits that the cluster has recorded.
#[derive(Args)]
pub struct AdoptArguments {
    /// Where members reach it: its address in --stores or snapdex.store. Any one store will do
    #[arg(value_name = "ADDRESS")]
    address: String,
    /// Adopt it even if it lacks commits, as a restored backup or a new database does. THOSE COMMITS
    /// ARE GIVEN UP, and the indexes are rebuilt from its tables
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    location: ClusterLocation,
}

/// Let a PostgreSQL server that cannot get the epoch take writes without its indexes
///
/// A server without the epoch refuses writes to indexed tables. This command marks its indexes as
/// stale, so that it takes them. A server that is still waiting for the map goes on claiming the
/// epoch, and its indexes are rebuilt once it has that. One that the map has refused, such as a copy,
/// runs apart until `snapdex adopt`, and no search sees its writes. A primary that knows that it has
/// been replaced cannot be detached.
#[derive(Args)]
pub struct DetachArguments {
    /// Where members reach it: its address in snapdex.store
    #[arg(value_name = "ADDRESS")]
    address: String,
    /// State that every other primary is stopped or fenced. This is needed unless the server is the
    /// only one that is enrolled. IF IT IS UNTRUE, COMMITS ARE LOST
    #[arg(long)]
    only_primary: bool,
    #[command(flatten)]
    location: ClusterLocation,
}

/// End the enrolment of a standby or a second connector that is gone for good
///
/// A standby stays enrolled however long it is away, so its promotion would replace the primary. Run
/// this before you put one to another use. To enrol it again, clone it anew.
#[derive(Args)]
pub struct ForgetArguments {
    /// Its address in snapdex.store, as `snapdex status` lists it
    #[arg(value_name = "ADDRESS")]
    address: String,
    #[command(flatten)]
    location: ClusterLocation,
}

pub async fn forget(ForgetArguments { address, location }: ForgetArguments) -> Result<()> {
    let body = json!({"address": address}).to_string();
    location.client()?.send_once(LEADER_PROBE, Method::POST, "/_database/forget", &body).await?;
    say(format_args!("The standby at {address} is no longer enrolled."));
    Ok(())
}

pub async fn adopt(
    AdoptArguments { address, accept_loss, location }: AdoptArguments,
) -> Result<()> {
    let body = json!({"address": address, "accept_loss": accept_loss});
    let client = location.client()?;
    let reply =
        client.send_once(LEADER_PROBE, Method::POST, "/_database/adopt", &body.to_string()).await?;
    say(format_args!("The database at {address} holds epoch {}.", reply["epoch"]));
    Ok(())
}

pub async fn detach(
    DetachArguments { address, only_primary, location }: DetachArguments,
) -> Result<()> {
    let body = json!({"address": address, "only_primary": only_primary}).to_string();
    let mut client = location.client()?;
    while let Err(error) =
        client.send_once("/_status", Method::POST, "/_database/detach", &body).await
    {
        // Only a node that has sent the server nothing may be passed over.
        if !error.to_string().starts_with(SERVER_UNREACHED) {
            return Err(error);
        }
        client.leave_out_favourite();
        client.get("/_status").await.map_err(|_| error)?;
    }
    say(format_args!("The database at {address} takes writes, and its indexes are stale."));
    Ok(())
}
