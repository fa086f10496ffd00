//! Diagnosing problems between members: which are down, which links are broken, and which are slow.
//!
//! One process cannot distinguish a dead peer from a broken link, but all of them together can. If
//! any process reaches a member, that member is running, so a process that cannot reach it has a
//! broken link.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use snapdex_protocol::failure_detector::{PeerHealthReport, median};
use snapdex_protocol::fitness::LeaderFitness;
use snapdex_protocol::status::{
    ClusterProblem, ClusterStatus, Health, MemberStatus, ProblemKind, RejoinObstacle,
};
use snapdex_protocol::{MemberId, Network};

use crate::leaderless_groups;

/// The problems that the members' `reports` show, in a cluster whose `status` is otherwise complete.
pub fn diagnose(
    status: &ClusterStatus,
    reports: &HashMap<MemberId, PeerHealthReport>,
    network: &Network,
) -> Vec<ClusterProblem> {
    // A node that holds nothing may be switched off, or cut off, without harm.
    let members = status.stores.iter().chain(&status.nodes);
    let members: Vec<_> = members.filter(|member| member.replicas != Some(0)).collect();
    let is_running = |member: &&MemberStatus| {
        let id = MemberId::of(&member.name);
        member.up
            || member.disk.is_some()
            || reports.values().any(|report| report.reachable.contains(&id))
    };
    let (running, down): (Vec<_>, Vec<_>) = members.into_iter().partition(is_running);
    let absence = |member: &MemberStatus| {
        if network.is_foreign(MemberId::of(&member.name)) {
            is_replaced(member)
        } else {
            is_down(status, member)
        }
    };
    let mut problems: Vec<_> = down.into_iter().map(absence).collect();
    problems.extend(broken_links(&running, reports));
    problems.extend(slow_members(status, &status.stores, reports));
    problems.extend(slow_members(status, &status.nodes, reports));
    problems.extend(status.stores.iter().chain(&status.nodes).filter_map(bad_disk));
    problems.extend(waiting_stores(status));
    problems
}

/// One problem for each obstacle that some stores report.
fn waiting_stores(status: &ClusterStatus) -> impl Iterator<Item = ClusterProblem> {
    // Health is red anyway if a rival history leaves the database without a leader.
    let obstacles = [
        (RejoinObstacle::MajorityLost, Health::Red),
        (RejoinObstacle::MayHoldMissingCommits, Health::Red),
        (RejoinObstacle::CommitsMissing, Health::Red),
        (RejoinObstacle::RivalHistories, Health::Yellow),
    ];
    obstacles.into_iter().filter_map(|(obstacle, health)| {
        let reports_it = |store: &&MemberStatus| {
            store.group.as_ref().is_some_and(|group| group.obstacle == Some(obstacle))
        };
        let stores = status.stores.iter().filter(reports_it);
        let members: Vec<_> = stores.map(|store| store.name.clone()).collect();
        let message = format!("Waiting: {}. {}", members.join(", "), obstacle.advice_for_stores());
        (!members.is_empty()).then_some(ClusterProblem {
            kind: ProblemKind::History,
            members,
            health,
            message,
        })
    })
}

fn is_down(status: &ClusterStatus, member: &MemberStatus) -> ClusterProblem {
    let name = &member.name;
    let mut message = format!("{name} is down, or cut off from all the others. Start it again.");
    if status.nodes.iter().any(|node| node.name == *name) {
        message += &format!(" If it is gone for good, run `snapdex remove {name}`.");
    }
    if leaderless_groups::await_a_silent_member(status) {
        message += " If it cannot come back, and the others wait for it although their disks are \
                    intact, run `snapdex vouch`.";
    }
    // The health of its groups already shows how serious this is.
    let health = Health::Green;
    ClusterProblem { kind: ProblemKind::Down, members: vec![name.clone()], health, message }
}

fn is_replaced(member: &MemberStatus) -> ClusterProblem {
    let MemberStatus { name, address, .. } = member;
    let message = format!(
        "The {name} at {address} belongs to another cluster of the same name. Check its address and \
         its folder."
    );
    let members = vec![name.clone()];
    ClusterProblem { kind: ProblemKind::Down, members, health: Health::Green, message }
}

fn bad_disk(member: &MemberStatus) -> Option<ClusterProblem> {
    let name = &member.name;
    let reason = member.disk.as_ref()?.reason.as_ref()?;
    Some(ClusterProblem {
        kind: ProblemKind::Disk,
        members: vec![name.clone()],
        health: if member.replicas == Some(0) { Health::Green } else { Health::Yellow },
        message: format!("The disk of {name} needs help: {reason}."),
    })
}

/// One problem for each member that has broken links, beginning with the one that has most. That is
/// usually where the fault is.
fn broken_links(
    running: &[&MemberStatus],
    reports: &HashMap<MemberId, PeerHealthReport>,
) -> Vec<ClusterProblem> {
    // A process whose disk has failed may answer for that disk and nothing else.
    let has_sound_disk = |member: &&&MemberStatus| bad_disk(member).is_none();
    let names: HashMap<_, _> = (running.iter().filter(has_sound_disk))
        .map(|member| (MemberId::of(&member.name), member.name.as_str()))
        .collect();
    let mut broken = BTreeMap::<&str, BTreeSet<&str>>::new();
    for (from, report) in reports {
        for to in &report.unreachable {
            if let (Some(from), Some(to)) = (names.get(from), names.get(to)) {
                broken.entry(from).or_default().insert(to);
                broken.entry(to).or_default().insert(from);
            }
        }
    }
    // If only one link is broken, blame its node, because the store reaches the other nodes.
    let is_node = |name| running.iter().any(|it| it.name == name && it.replicas.is_some());
    let mut problems = Vec::new();
    while let Some((&name, _)) =
        broken.iter().max_by_key(|(name, others)| (others.len(), is_node(**name)))
    {
        let others = Vec::from_iter(broken.remove(name).unwrap_or_default());
        broken.retain(|_, theirs| {
            theirs.remove(name);
            !theirs.is_empty()
        });
        problems.push(ClusterProblem {
            kind: ProblemKind::BrokenLink,
            members: [name].iter().chain(&others).map(|name| name.to_string()).collect(),
            health: Health::Yellow,
            message: format!(
                "{name} is running, but its link with {} is broken. Check the network and the \
                 firewalls between them, in both directions.",
                others.join(", ")
            ),
        });
    }
    problems
}

/// Those of `members`, which are all of one kind, that are much slower than most of them.
fn slow_members(
    status: &ClusterStatus,
    members: &[MemberStatus],
    reports: &HashMap<MemberId, PeerHealthReport>,
) -> Vec<ClusterProblem> {
    let measured = members.iter().filter_map(|member| {
        let fitness = reports.get(&MemberId::of(&member.name))?.fitness;
        (fitness.unreachable_groups == 0).then_some((member, fitness))
    });
    let usual_disk = median(measured.clone().map(|(_, fitness)| fitness.disk_latency));
    let usual_network = median(measured.clone().map(|(_, fitness)| fitness.network_latency));
    let usual = LeaderFitness {
        disk_latency: usual_disk,
        network_latency: usual_network,
        ..LeaderFitness::default()
    };
    let millis = |latency: Duration| format!("{:.1} ms", latency.as_secs_f64() * 1000.0);

    let slow = measured.filter(|(_, fitness)| fitness.is_much_slower_than(&usual));
    let describe = |(member, fitness): (&MemberStatus, LeaderFitness)| {
        let name = &member.name;
        let is_disk = fitness.disk_latency.saturating_sub(usual_disk)
            > fitness.network_latency.saturating_sub(usual_network);
        let (what, latency, usual, part) = match is_disk {
            true => ("a write to its log takes", fitness.disk_latency, usual_disk, "disk"),
            false => ("its round trips take", fitness.network_latency, usual_network, "network"),
        };
        let mut shards = status.indexes.iter().flat_map(|index| &index.shards);
        let leads_database = status.stores.iter().any(|store| {
            store.name == *name && store.group.as_ref().is_some_and(|group| group.leading)
        });
        // A slow follower costs commits nothing, and may simply be far away.
        let (health, effect) =
            match leads_database || shards.any(|shard| shard.leader.as_ref() == Some(name)) {
                true => (Health::Yellow, "Commits wait for it until another member takes over."),
                false => (Health::Green, "Commits do not wait for it while the others are up."),
            };
        let message = format!(
            "{name} is slow: {what} {}, against {} for the others. {effect} Check its {part} and \
             its load.",
            millis(latency),
            millis(usual)
        );
        ClusterProblem { kind: ProblemKind::Slow, members: vec![name.clone()], health, message }
    };
    slow.map(describe).collect()
}
