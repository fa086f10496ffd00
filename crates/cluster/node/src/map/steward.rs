//! The map's leader at work: it asks the nodes how they are, and changes the map accordingly.
//!
//! All that it remembers is for how long each node has been silent, and each copy has stood still. A
//! new leader starts counting again, which can only delay a replacement. No clock here bears on
//! safety: a node that is wrongly given up costs a needless copy.

use std::collections::HashMap;
use std::time::Duration;

use snapdex_protocol::MemberId;
use snapdex_protocol::map::{ClusterMap, Stage, Subject};
use snapdex_protocol::to_node::Report;
use tokio::time::{Instant, sleep, timeout};

use super::MapMember;
use super::stalls::Stalls;
use crate::placement::{self, Survey};

const PATIENCE: Duration = Duration::from_secs(1);
/// Rounds are this far apart while something is moving.
const BUSY_PAUSE: Duration = Duration::from_millis(100);
const IDLE_PAUSE: Duration = Duration::from_millis(900);
/// A move to a node that is silent for this long is called off. Its replica may be a voter by now, and
/// a group should not have a dead one for longer than it must.
const LAPSE: Duration = Duration::from_secs(10);
/// A round that took longer than this was held up here, which says nothing of the others.
const LONGEST_ROUND: Duration = Duration::from_millis(2500);

/// Looks after the map whenever this member leads. It ends when the group is removed.
pub async fn run(member: &MapMember, me: MemberId) {
    let mut status = member.group.status();
    while status.wait_for(|status| status.leader == Some(me)).await.is_ok() {
        lead(member).await;
        sleep(BUSY_PAUSE).await;
    }
}

async fn lead(member: &MapMember) {
    let mut survey = Survey::default();
    let mut silences = HashMap::new();
    let mut last_round = Instant::now();
    let mut maps = member.copy.subscribe();
    let report = Report::default();
    let mut stalls = Stalls::default();
    loop {
        let before = maps.borrow_and_update().clone();
        let nodes = before.nodes();
        let reports = member.network.survey(&nodes, &report, PATIENCE).await;
        survey = Survey::new(&reports, &survey);
        let passed =
            std::mem::replace(&mut last_round, Instant::now()).elapsed().min(LONGEST_ROUND);
        for node in stalls.update(&before, &reports, passed) {
            tracing::warn!(
                "copies to {} stand still, and are called off",
                member.network.name_of(node)
            );
        }
        survey.lapsed.extend(stalls.resting());
        let silence =
            |node| silences.get(&node).map_or(Duration::ZERO, |&so_far: &Duration| so_far + passed);
        let silent = nodes.iter().map(|node| node.id()).filter(|&node| !survey.is_up(node));
        silences = silent.map(|node| (node, silence(node))).collect();
        survey
            .lapsed
            .extend(silences.iter().filter(|(_, long)| **long >= LAPSE).map(|(&id, _)| id));

        // A node that has joined since the survey would be taken for one that is down.
        let steered = member.edit(|map| {
            if map.roster.keys().eq(before.roster.keys()) {
                note_absences(map, &silences);
                placement::steer(map, &survey);
            }
        });
        let Ok(((), after)) = steered.await else { return };
        tell(member, &before, &after);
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
        let name = &node.site.member.name;
        match (was_away, node.is_away) {
            (false, true) => tracing::warn!("{name} is away, so its replicas are to be replaced"),
            (true, false) => tracing::info!("{name} is back"),
            _ => {}
        }
    }
}

/// Logs each move that has entered a new stage.
fn tell(member: &MapMember, before: &ClusterMap, after: &ClusterMap) {
    for (&subject, each) in &after.moves {
        if before.stage(subject) == Some(each.stage) {
            continue;
        }
        let node = member.network.name_of(each.stage.guest());
        let subject = match subject {
            Subject::Map => "the map".into(),
            Subject::Shard(shard) => format!("shard {shard}"),
        };
        match each.stage {
            Stage::Copying { .. } => tracing::info!("{subject} is being copied to {node}"),
            Stage::Retiring(_) => tracing::info!("{subject} is leaving {node}"),
            Stage::Switching(_) => {}
        }
    }
}
