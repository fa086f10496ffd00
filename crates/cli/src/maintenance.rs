//! `snapdex cleanup`, `pins`, `vouch` and `accept-loss`: the few things that an operator may have to do
//! by hand.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use indicatif::HumanDuration;
use reqwest::Method;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use snapdex_protocol::status::{ClusterStatus, PinStatus};

use crate::cluster_http_client::ClusterHttpClient;
use crate::cluster_location::ClusterLocation;
use crate::status::{describe_cleanup, table};
use crate::terminal::{count, say, spinner, warn};

/// Remove now every version that no snapshot can see, or turn automatic cleanup off or on
///
/// Cleanup normally runs automatically, when it is worth its cost. This command makes every store
/// and node clean up completely now, even while automatic cleanup is off, and waits until they are
/// done. Versions that open snapshots can see are kept.
#[derive(Args)]
pub struct CleanupArguments {
    /// Turn automatic cleanup off, until --on. Dead versions then accumulate
    // This saves the work of removing dead versions. The saving has not been measured by itself:
    // all seals and merges took 18 µs per updated version. It is off because dead versions then
    // fill the disk and the memory. Turn it on briefly, to study dead versions or to put that work
    // off. See journal/cleanup-policy.md.
    #[arg(long, conflicts_with = "on")]
    off: bool,
    /// Turn automatic cleanup on
    #[arg(long)]
    on: bool,
    #[command(flatten)]
    location: ClusterLocation,
}

/// List the pinned snapshots, or release one
///
/// A pin keeps the versions that it sees, in every index and table, until it expires. Its id is
/// enough to release it, but is not its token and cannot be searched with.
#[derive(Args)]
pub struct PinsArguments {
    /// Release this pin. Searches with its token then get 404
    #[arg(long, value_name = "ID")]
    release: Option<u64>,
    /// Print JSON, for scripts
    #[arg(long, conflicts_with = "release")]
    json: bool,
    #[command(flatten)]
    location: ClusterLocation,
}

/// Unsafe recovery: continue without a permanently lost member, at the risk of losing commits
///
/// Members that restart together wait to hear from all the others, because any one of them might be
/// the only one with the newest commits. This command tells every reachable store and node to stop
/// waiting for the unreachable ones. A majority of each Raft group must still be up. The cluster's map
/// also stops waiting for a database or a standby that is silent.
///
/// You are declaring that no surviving member's folder has been emptied or restored from an older
/// copy. If one has, ACKNOWLEDGED COMMITS CAN BE LOST FOR GOOD, with no warning. If the missing
/// member can be started at all, start it instead.
///
/// The declaration covers the processes that are running now, and only this outage.
#[derive(Args)]
pub struct VouchArguments {
    #[command(flatten)]
    location: ClusterLocation,
}

/// Unsafe recovery: continue after most stores have lost their folders, without what only they had
///
/// When most of the stores come back with empty folders or older copies, the latest commits may be
/// on no disk. The database then stays stopped. This command has it go on from the most advanced
/// log that is left. ANY LATER COMMITS ARE LOST FOR GOOD. If you still have a newer folder of any
/// store, put that back instead.
///
/// It covers only the loss that the stores have found by now.
#[derive(Args)]
pub struct AcceptLossArguments {
    #[command(flatten)]
    location: ClusterLocation,
}

#[derive(Deserialize)]
struct AcceptLossReply {
    accepted_by: Vec<String>,
}

#[derive(Deserialize)]
struct CleanupReply {
    done: bool,
    removable_versions: u64,
    absent: Vec<String>,
    stuck: Vec<String>,
}

#[derive(Deserialize)]
struct VouchReply {
    vouched_for: Vec<String>,
    absent: Vec<String>,
}

pub async fn cleanup(CleanupArguments { off, on, location }: CleanupArguments) -> Result<()> {
    let client = location.client()?;
    if off || on {
        set_cleanup(&client, on).await?;
        say(if on { "Cleanup is on." } else { "Cleanup is off, until `snapdex cleanup --on`." });
        return Ok(());
    }
    let spinner = spinner("Cleaning up");
    let mut path = "/_cleanup";
    let CleanupReply { absent, stuck, .. } = loop {
        let cleaned: CleanupReply = read(client.post(path, &Value::Null).await?)?;
        if cleaned.done {
            break cleaned;
        }
        path = "/_cleanup?resume=true";
        spinner.set_message(format!("{} to go", count(cleaned.removable_versions, "version")));
    };
    drop(spinner);
    if !absent.is_empty() {
        warn(format_args!("Not cleaned, because they did not answer: {}.", absent.join(", ")));
    }
    if !stuck.is_empty() {
        warn(format_args!(
            "Not fully cleaned, because they lack disk space or cannot catch up: {}. Run `snapdex \
             status` to see why.",
            stuck.join(", ")
        ));
    }
    let status: ClusterStatus = read(client.get("/_status").await?)?;
    say("All that could be removed has gone.");
    status.cleanup.iter().for_each(|cleanup| say(describe_cleanup(cleanup)));
    Ok(())
}

pub async fn set_cleanup(client: &ClusterHttpClient, automatic: bool) -> Result<()> {
    let body = json!({"automatic": automatic}).to_string();
    client.send_once("/_pins", Method::PUT, "/_cleanup", &body).await.map(drop)
}

pub async fn pins(PinsArguments { release, json, location }: PinsArguments) -> Result<()> {
    let client = location.client()?;
    if let Some(id) = release {
        client.send_once("/_pins", Method::DELETE, &format!("/_pins/{id}"), "").await?;
        say(format_args!("Released pin {id}."));
        return Ok(());
    }
    let mut answer = client.get("/_pins").await?;
    if json {
        say(format_args!("{answer:#}"));
    } else {
        say(describe_pins(&read::<Vec<_>>(answer["pins"].take())?));
    }
    Ok(())
}

pub async fn vouch(VouchArguments { location }: VouchArguments) -> Result<()> {
    let reply = location.client()?.send_once("/_status", Method::POST, "/_vouch", "").await?;
    let vouched: VouchReply = read(reply)?;
    say(format_args!("Vouched for {}.", vouched.vouched_for.join(", ")));
    if !vouched.absent.is_empty() {
        say(format_args!("They will stop waiting for {}.", vouched.absent.join(", ")));
    }
    Ok(())
}

pub async fn accept_loss(AcceptLossArguments { location }: AcceptLossArguments) -> Result<()> {
    let reply = location.client()?.send_once("/_status", Method::POST, "/_accept_loss", "").await?;
    let AcceptLossReply { accepted_by } = read(reply)?;
    say(format_args!("Told {} to go on with the commits that are left.", accepted_by.join(", ")));
    Ok(())
}

fn describe_pins(pins: &[PinStatus]) -> String {
    if pins.is_empty() {
        return "No snapshot is pinned.".into();
    }
    let time = |seconds| HumanDuration(Duration::from_secs(seconds)).to_string();
    let row = |pin: &PinStatus| {
        let age = time(pin.age_seconds);
        let left = time(pin.expires_in_seconds);
        vec![pin.id.to_string(), pin.index.clone(), pin.position.to_string(), age, left]
    };
    table("id,index,position,age,expires in", pins.iter().map(row))
}

pub fn read<T: DeserializeOwned>(answer: Value) -> Result<T> {
    serde_json::from_value(answer)
        .context("the node's answer is not understood; is it of this release?")
}
