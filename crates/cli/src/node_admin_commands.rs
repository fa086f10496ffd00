//! `snapdex drain`, `remove`, `admit` and `settings`: changing which nodes hold the replicas.
//!
//! The cluster does the work, and continues even if the command is interrupted.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use indicatif::{BinaryBytes, HumanDuration};
use serde_json::{Value, json};
use snapdex_protocol::map::PlacementSettings;
use snapdex_protocol::status::{ClusterStatus, NodeState, ProblemKind};
use tokio::time::{Instant, sleep};

use crate::cluster_http_client::ClusterHttpClient;
use crate::cluster_location::ClusterLocation;
use crate::maintenance::read;
use crate::terminal::{count, say, spinner, warn};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Where no spinner can be drawn, progress is printed this often.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// Move everything off a node, and wait until it may be switched off
///
/// Searches and commits go on meanwhile. The node stays drained, even across restarts, until --undo.
#[derive(Args)]
pub struct DrainArguments {
    /// The node's name
    node: String,
    /// Let the node hold replicas again
    #[arg(long)]
    undo: bool,
    /// Return as soon as draining has begun
    #[arg(long, conflicts_with = "undo")]
    no_wait: bool,
    #[command(flatten)]
    location: ClusterLocation,
}

/// Remove a stopped or dead node from the cluster
///
/// Its replicas are recreated on other nodes at once. If there are too few nodes, its shards have
/// one replica less until a node is added. If the node is ever started again, it joins as a new
/// node.
#[derive(Args)]
pub struct RemoveArguments {
    /// The node's name
    node: String,
    /// Return without waiting for its replicas to be replaced
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    location: ClusterLocation,
}

/// Let nodes that have all moved, or all lost their folders, form their cluster again
///
/// Nodes at new addresses cannot be told from copies, so they wait for this. NEVER START THEM AT THEIR OLD ADDRESSES
/// AGAIN, or each set can follow another database. The command must reach each node directly.
#[derive(Args)]
pub struct AdmitArguments {
    /// The primary's snapdex.store, if the nodes know only a former primary's. Never name a deposed one
    #[arg(long, value_name = "ADDRESS")]
    database: Option<String>,
    #[command(flatten)]
    location: ClusterLocation,
}

/// Show or change when a silent node is replaced, and how fast replicas are copied
#[derive(Args)]
pub struct SettingsArguments {
    /// How long a node may be silent before its replicas are recreated elsewhere, such as 90s or 5m
    #[arg(long, value_name = "TIME", value_parser = parse_seconds)]
    replace_after: Option<u64>,
    /// The maximum that each node copies to or from its peers per second, such as 100MiB
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| parse_size::parse_size(text))]
    copy_rate: Option<u64>,
    #[command(flatten)]
    location: ClusterLocation,
}

pub async fn admit(AdmitArguments { database, location }: AdmitArguments) -> Result<()> {
    let client = location.client()?;
    let answers = client.post_to_each("/_admit", &json!({"database": database})).await;
    for (address, answer) in client.nodes.iter().zip(&answers) {
        match answer.as_ref().map(|it| it["admitted"] == true) {
            Ok(true) => say(format_args!("The node at {address} is admitted.")),
            Ok(false) => say(format_args!("The node at {address} is in its cluster already.")),
            Err(error) => warn(format_args!("the node at {address} was not admitted: {error:#}")),
        }
    }
    ensure!(answers.iter().any(Result::is_ok), "no node was admitted");
    Ok(())
}

pub async fn drain(DrainArguments { node, undo, no_wait, location }: DrainArguments) -> Result<()> {
    let client = location.client()?;
    let path = format!("/_nodes/{node}/drain");
    if undo {
        client.delete(&path).await?;
        say(format_args!("{node} may hold replicas again."));
        return Ok(());
    }
    client.put(&path, &Value::Null).await?;
    if no_wait {
        say(format_args!("{node} is being drained. `snapdex status` shows how far that has got."));
        return Ok(());
    }
    wait_until_empty(&client, &node, "Draining", (NodeState::Draining, Some(NodeState::Drained)))
        .await?;
    say(format_args!("{node} holds nothing, and may be switched off."));
    Ok(())
}

pub async fn remove(RemoveArguments { node, no_wait, location }: RemoveArguments) -> Result<()> {
    let client = location.client()?;
    client.delete(&format!("/_nodes/{node}")).await?;
    if no_wait {
        say(format_args!("{node} is being removed. `snapdex status` shows how far that has got."));
        return Ok(());
    }
    wait_until_empty(&client, &node, "Removing", (NodeState::Removing, None)).await?;
    say(format_args!("{node} has been removed."));
    Ok(())
}

pub async fn settings(arguments: SettingsArguments) -> Result<()> {
    let SettingsArguments { replace_after, copy_rate, location } = arguments;
    let wanted =
        json!({"replace_after_seconds": replace_after, "copy_bytes_per_second": copy_rate});
    let settings: PlacementSettings = read(location.client()?.put("/_placement", &wanted).await?)?;
    say(format_args!(
        "A node is replaced once it has been silent for {}.\nEach node copies at most {} a second.",
        HumanDuration(Duration::from_secs(settings.replace_after_seconds)),
        BinaryBytes(settings.copy_bytes_per_second)
    ));
    Ok(())
}

/// Waits while the node's state is `busy`, until it is `goal`. If `goal` is `None`, waits until the
/// node has left the roster.
async fn wait_until_empty(
    client: &ClusterHttpClient,
    name: &str,
    verb: &'static str,
    (busy, goal): (NodeState, Option<NodeState>),
) -> Result<()> {
    let spinner = spinner(verb);
    let mut next_progress = Instant::now() + PROGRESS_INTERVAL;
    loop {
        let status = client.get("/_status").await.and_then(read::<ClusterStatus>);
        let problems = status.iter().flat_map(|status| &status.problems);
        let obstacles = problems.filter(|problem| problem.kind == ProblemKind::Disk);
        let obstacles = String::from_iter(obstacles.map(|it| format!(" {}", it.message)));
        let progress = match status.and_then(|status| roster_state(status, name)) {
            Ok((state, _)) if state == goal => return Ok(()),
            Ok((state, left)) if state == Some(busy) => format!("{} to go", count(left, "replica")),
            Ok(_) => {
                bail!("{name} was drained, undrained or removed meanwhile; see `snapdex status`")
            }
            Err(error) => format!("{error:#}"),
        };
        spinner.set_message(format!("{verb} {name}: {progress}.{obstacles}"));
        if spinner.is_hidden() && Instant::now() >= next_progress {
            warn(spinner.message());
            next_progress += PROGRESS_INTERVAL;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// The node's state, if it is in the roster, and how many replicas it has.
fn roster_state(status: ClusterStatus, name: &str) -> Result<(Option<NodeState>, u64)> {
    ensure!(status.nodes.iter().any(|node| node.state.is_some()), "the roster is not known");
    let node = status.nodes.into_iter().find(|node| node.name == name);
    Ok(node.map_or((None, 0), |node| (node.state, node.replicas.unwrap_or(0))))
}

fn parse_seconds(text: &str) -> Result<u64> {
    Ok(snapdex_query::parse_duration(text)
        .ok()
        .context("expected a time such as 90s or 5m")?
        .as_secs())
}
