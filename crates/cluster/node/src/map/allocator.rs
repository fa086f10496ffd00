//! The allocator: the loop in which the map's leader polls the nodes, and moves replicas
//! accordingly.
//!
//! Its only state is how long each node has been silent and each copy has been stalled. A new
//! leader starts counting again, which can only delay a replacement. No timer here affects safety:
//! replacing a node by mistake costs only an unnecessary copy.

use std::collections::HashMap;
use std::time::Duration;

use snapdex_protocol::MemberId;
use snapdex_protocol::maintenance::CheckDisk;
use snapdex_protocol::map::{ClusterMap, MoveStage, ReplicaGroup};
use snapdex_protocol::to_node::GetNodeReport;
use tokio::time::{Instant, sleep, timeout};

use super::MapGroupMember;
use super::stalled_copies::StalledCopies;
use crate::placement::{self, NodeReports};

const TIMEOUT: Duration = Duration::from_secs(1);
/// Rounds are this far apart while something is moving.
const BUSY_PAUSE: Duration = Duration::from_millis(100);
const IDLE_PAUSE: Duration = Duration::from_millis(900);
/// A move to a node that has been silent for this long is cancelled. Its replica may be a voter by
/// now, and a group should not keep a dead voter for longer than necessary.
const MOVE_CANCEL_SILENCE: Duration = Duration::from_secs(10);
/// A longer round means that this process was delayed, so the excess does not count as silence.
const MAX_ROUND: Duration = Duration::from_millis(2500);

/// Runs the allocator whenever this member leads. It returns when the group is removed.
pub async fn run(member: &MapGroupMember, me: MemberId) {
    let mut status = member.group.status();
    while status.wait_for(|status| status.leader == Some(me)).await.is_ok() {
        if member.confirm().await.is_ok() {
            lead(member).await;
        }
        sleep(BUSY_PAUSE).await;
    }
}

async fn lead(member: &MapGroupMember) {
    let mut node_reports = NodeReports::default();
    let mut silences = HashMap::new();
    let mut last_round = Instant::now();
    let mut maps = member.copy.subscribe();
    let report = GetNodeReport::default();
    let mut stalls = StalledCopies::default();
    loop {
        let before = maps.borrow_and_update().clone();
        let nodes = before.nodes();
        let (mut reports, disks, is_witnessed) = tokio::join!(
            member.network.call_all(&nodes, &report, TIMEOUT),
            member.network.call_all(&nodes, &CheckDisk, TIMEOUT),
            member.is_move_witnessed(before.clone())
        );
        // A node with an old disk may still be in an earlier group, whose membership is not ours.
        for report in reports.values_mut() {
            report.map.take_if(|_| report.map_group_nonce != Some(member.first.group_nonce));
        }
        node_reports = NodeReports::new(&reports, &disks, &node_reports);
        node_reports.witnessed_move =
            before.moves.get(&ReplicaGroup::Map).copied().filter(|_| is_witnessed);
        let passed = std::mem::replace(&mut last_round, Instant::now()).elapsed().min(MAX_ROUND);
        for node in stalls.update(&before, &reports, passed) {
            tracing::warn!(
                "copies to {} have stalled, and are cancelled",
                member.network.name_of(node)
            );
        }
        node_reports.avoided.extend(stalls.excluded());
        let silence =
            |node| silences.get(&node).map_or(Duration::ZERO, |&so_far: &Duration| so_far + passed);
        let silent = nodes.iter().map(|node| node.id()).filter(|&node| !node_reports.is_up(node));
        silences = silent.map(|node| (node, silence(node))).collect();
        node_reports.avoided.extend(
            silences.iter().filter(|(_, long)| **long >= MOVE_CANCEL_SILENCE).map(|(&id, _)| id),
        );

        // A node that has joined since the poll would be mistaken for one that is down.
        let steered = member.edit(|map| {
            if map.roster.keys().eq(before.roster.keys()) {
                note_absences(map, &silences);
                placement::update_placement(map, &node_reports);
            }
        });
        let Ok(((), after)) = steered.await else { return };
        log_moves(member, &before, &after);
        sleep(BUSY_PAUSE).await;
        if after.moves.is_empty() {
            let _ = timeout(IDLE_PAUSE, maps.changed()).await;
        }
    }
}

fn note_absences(map: &mut ClusterMap, silences: &HashMap<MemberId, Duration>) {
    let limit = Duration::from_secs(map.settings.replace_after_seconds);
    for (id, node) in &mut map.roster {
        let was_away = node.is_away;
        node.is_away = silences.get(id).is_some_and(|&silence| was_away || silence >= limit);
        let name = &node.info.member.name;
        match (was_away, node.is_away) {
            (false, true) => tracing::warn!("{name} is away, so its replicas are to be replaced"),
            (true, false) => tracing::info!("{name} is back"),
            _ => {}
        }
    }
}

/// Logs each move that has entered a new stage.
fn log_moves(member: &MapGroupMember, before: &ClusterMap, after: &ClusterMap) {
    for (&replica_group, each) in &after.moves {
        if before.stage(replica_group) == Some(each.stage) {
            continue;
        }
        let node = member.network.name_of(each.stage.moving_node());
        let replica_group = match replica_group {
            ReplicaGroup::Map => "the map".into(),
            ReplicaGroup::Shard(shard) => format!("shard {shard}"),
        };
        match each.stage {
            MoveStage::Copying { .. } => {
                tracing::info!("{replica_group} is being copied to {node}")
            }
            MoveStage::Retiring(_) => tracing::info!("{replica_group} is leaving {node}"),
            MoveStage::Switching(_) => {}
        }
    }
}
