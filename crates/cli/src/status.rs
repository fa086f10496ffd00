//! `snapdex status`: prints the cluster's status, which any node can report, as tables.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use comfy_table::{Table, presets};
use indicatif::{BinaryBytes, HumanCount, HumanDuration};
use snapdex_protocol::failover::StandbyStatus;
use snapdex_protocol::status::{
    CleanupStatus, ClusterStatus, DatabaseStatus, GroupReport, Health, IndexStatus, MemberStatus,
    MoveStatus, NodeState, OpenSnapshot, ProblemKind, ReplicaStatus, ShardStatus,
};

use crate::cluster_location::ClusterLocation;
use crate::terminal::{count, say};

/// Show nodes, shards, leaders, lag, open snapshots, and live and dead versions
///
/// Lag is how many positions a replica is behind the feed. Live versions are those that a fresh
/// snapshot sees, and unresolved ones belong to open writers. The rest are dead: pinned if an open
/// snapshot may see them, and otherwise removable.
#[derive(Args)]
pub struct Arguments {
    /// Print JSON, for scripts
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    location: ClusterLocation,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let status = arguments.location.client()?.get("/_status").await?;
    if arguments.json {
        say(format_args!("{status:#}"));
    } else {
        let status = serde_json::from_value(status)
            .context("the node's answer is not understood; is it of this release?")?;
        say(describe(&status));
    }
    Ok(())
}

fn describe(status: &ClusterStatus) -> String {
    let feed = match status.position {
        Some(position) => format!("The feed is at position {position}."),
        None => "The database has no leader.".into(),
    };
    let mut sections =
        vec![format!("Cluster {} is {}. {feed}", status.cluster, colour(status.health))];
    sections.extend(status.problems.iter().map(|problem| problem.message.clone()));
    sections.push(members(status));
    sections.extend(database(&status.database));
    sections.extend(status.replication.last_failover.iter().map(ToString::to_string));
    sections.extend(status.replication.standbys.iter().map(standby));
    sections.extend(status.stores.iter().chain(&status.nodes).filter_map(damage));
    sections.extend(moves(status));
    sections.extend(status.indexes.iter().map(index));
    sections.push(snapshots(&status.snapshots));
    sections.extend(status.cleanup.iter().map(describe_cleanup));
    if status.lock_waits > 0 {
        sections.push(format!("Waiting for a lock: {}.", count(status.lock_waits, "transaction")));
    }
    sections.join("\n\n")
}

fn database(status: &DatabaseStatus) -> Option<String> {
    let DatabaseStatus { epoch, holder, has_lost_commits, standbys, absent_standbys } = status;
    let mut text = format!("Epoch {epoch} was granted to the database at {}.", holder.join(", "));
    if *has_lost_commits {
        text += " Its log ended before its predecessor's, so that one's last commits may be lost.";
    }
    if !standbys.is_empty() {
        text += &format!(" Enrolled standbys: {}.", standbys.join(", "));
    }
    if !absent_standbys.is_empty() {
        text += &format!(
            " Absent standbys: {}. If one is gone for good, run `snapdex forget ADDRESS`.",
            absent_standbys.join(", ")
        );
    }
    (!holder.is_empty()).then_some(text)
}

fn standby(
    StandbyStatus { address, lag_bytes, lag_seconds, obstacle, .. }: &StandbyStatus,
) -> String {
    let mut text = match obstacle {
        None => format!("The standby at {address} could take over without a rebuild."),
        Some(obstacle) => {
            format!("The standby at {address} is not ready to take over: {obstacle}.")
        }
    };
    if let Some((bytes, seconds)) = lag_bytes.zip(*lag_seconds) {
        text += &format!(" Its lag is {} of WAL, and {seconds} s.", BinaryBytes(bytes));
    }
    text
}

fn members(status: &ClusterStatus) -> String {
    let row = |member: &MemberStatus, group: &str, rest: Vec<String>| {
        let part = member.group.as_ref().map(|report| format!("{} of the {group}", part(report)));
        let first = [member.name.clone(), member.address.clone(), state(status, member)];
        first.into_iter().chain([part.unwrap_or_default()]).chain(rest).collect()
    };
    let stores = status.stores.iter().map(|store| {
        let counts = store.versions.into_iter().flat_map(|v| [v.live, v.pinned, v.removable]);
        row(store, "database", counts.map(|count| HumanCount(count).to_string()).collect())
    });
    let nodes = status.nodes.iter().map(|node| {
        let replicas = node.replicas.map(|count| count.to_string());
        row(node, "map", [replicas, node.zone.clone()].map(Option::unwrap_or_default).into())
    });
    let stores = table("store,peer address,state,part,live,pinned,removable", stores);
    format!("{stores}\n\n{}", table("node,peer address,state,part,replicas,zone", nodes))
}

fn state(status: &ClusterStatus, member: &MemberStatus) -> String {
    let roster_state = match member.state {
        None | Some(NodeState::Serving) => "",
        Some(NodeState::Draining) => ", draining",
        Some(NodeState::Drained) => ", drained",
        Some(NodeState::Away) => ", away",
        Some(NodeState::Removing) => ", removing",
    };
    let has = |kind| {
        let mut problems = status.problems.iter().filter(|problem| problem.kind == kind);
        problems.any(|problem| problem.members.first() == Some(&member.name))
    };
    let condition = match member.up {
        _ if has(ProblemKind::BrokenLink) => "partly cut off",
        true if has(ProblemKind::Slow) => "slow",
        true => "up",
        false => "down",
    };
    format!("{condition}{roster_state}")
}

fn moves(status: &ClusterStatus) -> Option<String> {
    let row = |MoveStatus { index, shard, stage, from, to }: &MoveStatus| {
        let shard =
            index.as_ref().zip(*shard).map(|(index, shard)| format!("{index}, shard {shard}"));
        let [from, to] = [from, to].map(|node| node.clone().unwrap_or_default());
        vec![shard.unwrap_or("the map".into()), stage.clone(), from, to]
    };
    let moves = || table("replica of,stage,from,to", status.moves.iter().map(row));
    (!status.moves.is_empty()).then(|| format!("Moves\n{}", moves()))
}

/// The latest damage that a member has found in its files.
fn damage(member: &MemberStatus) -> Option<String> {
    let damage = member.disk.as_ref()?.last_damage.as_ref()?;
    Some(format!("Since it started, {} found that {damage}.", member.name))
}

fn index(index: &IndexStatus) -> String {
    let live = |shard: &ShardStatus| {
        let reports = shard.replicas.iter().filter_map(|replica| replica.report.as_ref());
        reports.max_by_key(|report| report.position).map(|report| report.live_versions)
    };
    let rows = match index.shards.iter().map(live).sum::<Option<u64>>() {
        Some(rows) => count(rows, "live version"),
        None => "some with no replica up".into(),
    };
    let shards = count(index.shards.len() as u64, "shard");
    let replicas = index
        .shards
        .iter()
        .flat_map(|shard| shard.replicas.iter().map(move |replica| replica_row(shard, replica)));
    let header =
        "shard,health,node,part,lag,live,pinned,removable,unresolved,side records,segments,disk";
    let name = &index.name;
    let generation = index.generation;
    let build = index.build.map_or(String::new(), |it| {
        format!(
            ", being built: {:.0}% read, {}",
            (it.scanned * 100.0).floor(),
            count(it.rows, "row")
        )
    });
    format!(
        "Index {name} (generation {generation}): {shards}, {rows}{build}\n{}",
        table(header, replicas)
    )
}

fn replica_row(shard: &ShardStatus, replica: &ReplicaStatus) -> Vec<String> {
    let mut row = vec![shard.number.to_string(), colour(shard.health).into(), replica.node.clone()];
    let Some(report) = &replica.report else {
        row.push("away".into());
        return row;
    };
    let phase = match (report.failed, report.ready) {
        (true, _) => ", failed",
        (false, false) => ", building",
        (false, true) => "",
    };
    row.push(format!("{}{phase}", part(&report.group)));
    row.push(replica.lag.map_or("?".into(), |lag| HumanCount(lag).to_string()));
    let counts = [
        report.live_versions,
        report.pinned_versions,
        report.removable_versions,
        report.unresolved_versions,
        report.side_records,
        report.segments,
    ];
    row.extend(counts.map(|count| HumanCount(count).to_string()));
    row.push(BinaryBytes(report.disk_bytes).to_string());
    row
}

fn snapshots(snapshots: &[OpenSnapshot]) -> String {
    if snapshots.is_empty() {
        return "No snapshot is open.".into();
    }
    let row = |snapshot: &OpenSnapshot| {
        let age = HumanDuration(Duration::from_secs(snapshot.age_seconds));
        vec![snapshot.position.to_string(), age.to_string(), snapshot.holder.clone()]
    };
    format!("Open snapshots\n{}", table("position,age,held by", snapshots.iter().map(row)))
}

/// Describes whether cleanup is on, and which snapshot holds it back.
pub fn describe_cleanup(cleanup: &CleanupStatus) -> String {
    let mode = if cleanup.automatic { "on" } else { "off" };
    let held = match &cleanup.held_by {
        Some(OpenSnapshot { position, holder, age_seconds }) => format!(
            "It is held back by {holder}, at position {position} and open for {}.",
            HumanDuration(Duration::from_secs(*age_seconds))
        ),
        None => "No snapshot holds it back.".into(),
    };
    format!("Cleanup is {mode}, with its horizon at position {}. {held}", cleanup.horizon)
}

pub fn table(header: &str, rows: impl Iterator<Item = Vec<String>>) -> String {
    let header = header.split(',').map(str::to_uppercase);
    Table::new().load_style(presets::NOTHING).set_header(header).add_rows(rows).trim_fmt()
}

fn part(report: &GroupReport) -> &'static str {
    match report {
        GroupReport { leading: true, .. } => "leader",
        GroupReport { voting: true, .. } => "follower",
        GroupReport { .. } => "non-voter",
    }
}

fn colour(health: Health) -> &'static str {
    match health {
        Health::Green => "green",
        Health::Yellow => "yellow",
        Health::Red => "red",
    }
}
