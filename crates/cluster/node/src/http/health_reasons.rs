//! Says why health is not green. Most causes pass within a second, such as a replica that is a
//! little behind, so they must be in the same reply as the colour.

use std::collections::BTreeSet;

use snapdex_protocol::status::{ClusterStatus, Health, ReplicaStatus, ShardStatus};

/// One sentence for each cause. There is none exactly when health is green.
pub fn list(status: &ClusterStatus) -> BTreeSet<String> {
    let problems = status.problems.iter().filter(|problem| problem.health != Health::Green);
    let mut reasons: BTreeSet<_> = problems.map(|problem| problem.message.clone()).collect();
    let shards = status.indexes.iter().flat_map(|index| &index.shards);
    reasons.extend(shards.filter(|shard| shard.health != Health::Green).map(of_shard));
    let silent_stores = status.stores.iter().filter(|store| !store.up);
    reasons.extend(silent_stores.map(|store| format!("{} did not report in time.", store.name)));
    if status.health == Health::Green {
        reasons.clear();
    } else if reasons.is_empty() {
        reasons.insert("The copies of the cluster map or of the database are not in step.".into());
    }
    reasons
}

fn of_shard(shard: &ShardStatus) -> String {
    shard.replicas.iter().find_map(of_replica).unwrap_or_else(|| match &shard.leader {
        None => "A shard has no leader.".into(),
        Some(leader) => format!(
            "A shard that {leader} leads is changing its members or leader, or has a slow follower."
        ),
    })
}

fn of_replica(ReplicaStatus { node, lag, report }: &ReplicaStatus) -> Option<String> {
    let trouble = match report {
        None => "did not report in time",
        Some(report) if report.failed => "has failed",
        Some(report) if !report.ready || !report.group.voting => "is catching up",
        Some(_) if lag.is_some_and(|lag| lag > 0) => "is behind the database",
        Some(_) => return None,
    };
    Some(format!("A replica on {node} {trouble}."))
}
