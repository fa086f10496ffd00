//! The maintenance endpoints, by which an operator asks any node to act on the whole cluster.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use serde::Deserialize;
use serde_json::json;
use snapdex_protocol::maintenance::{AcceptLoss, ListAbandoned, VouchForSurvivors};
use snapdex_protocol::record::{Standing, Testify};
use snapdex_protocol::status::{NodeReport, RejoinObstacle, StoreReport};
use snapdex_protocol::to_database::GetStoreReport;
use snapdex_protocol::to_node::GetNodeReport;
use snapdex_protocol::{Cluster, Member, MemberId, Network};
use snapdex_schema::{Error, ErrorKind};

use super::database::adopt_server;
use super::request::{HandlerResult, HttpRequest};
use crate::node::Node;
use crate::search::Deadline;

/// How long a process that is up may take to answer.
const TIMEOUT: Duration = Duration::from_secs(3);
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(30);

/// Has every process that answers remove what it can, and waits until they have or the time is up.
pub async fn clean_up(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let deadline = Deadline::after(call.take_duration("timeout")?.or(Some(CLEANUP_TIMEOUT)));
    let resumes = call.take("resume").is_some_and(|value| value != "false");
    call.expect_no_more()?;
    let mut through = match resumes {
        true => None,
        false => Some(deadline.database(node.coordinator.database.settle_horizon()).await?),
    };
    // A member that missed one round may not have heard of the cleanup at all.
    let mut absent = BTreeSet::new();
    loop {
        let round = node.cleanup.get_with(through.take()).await?;
        absent.extend(round.absent.iter().cloned());
        if round.is_done || deadline.has_passed() {
            let reply = json!({
                "done": round.is_done,
                "removable_versions": round.removable_versions,
                "absent": absent,
                "stuck": round.stuck,
            });
            return call.reply(reply.to_string());
        }
    }
}

pub async fn set_cleanup(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct CleanupSetting {
        automatic: bool,
    }

    let deadline = Deadline::after(call.take_duration("timeout")?);
    call.expect_no_more()?;
    let CleanupSetting { automatic } = serde_json::from_str(&call.body).map_err(|_| {
        ErrorKind::Invalid
            .because(r#"the body must be {"automatic": true} or {"automatic": false}"#)
    })?;
    deadline.database(node.coordinator.database.set_cleanup(automatic)).await?;
    call.reply(json!({"automatic": automatic}).to_string())
}

/// The declaration lasts until each process restarts, so it is refused unless something is waited for.
pub async fn vouch(State(node): State<Arc<Node>>, call: HttpRequest) -> HandlerResult {
    call.expect_no_more()?;
    let network = &node.coordinator.network;
    let cluster = &node.discovery.cluster();
    let report = GetNodeReport::default();
    let members = members(cluster);
    let (stores, nodes) = tokio::join!(
        network.call_all(&cluster.stores, &GetStoreReport, TIMEOUT),
        network.call_all(&cluster.nodes, &report, TIMEOUT)
    );
    if stores.len() + nodes.len() == members.len() && is_every_group_led(&stores, &nodes) {
        let reason =
            "every member answers and every group has a leader, so there is no need to vouch";
        Err(ErrorKind::Invalid.because(reason))?;
    }
    let told = network.call_all(&members, &VouchForSurvivors, TIMEOUT).await;
    let names = |was_told| {
        let those = members.iter().filter(|member| told.contains_key(&member.id()) == was_told);
        those.map(|member| &member.name).collect::<Vec<_>>()
    };
    call.reply(json!({"vouched_for": names(true), "absent": names(false)}).to_string())
}

/// A process may answer although its member of some group does not, and that group then waits.
fn is_every_group_led(
    stores: &HashMap<MemberId, StoreReport>,
    nodes: &HashMap<MemberId, NodeReport>,
) -> bool {
    let replicas = || nodes.values().flat_map(|node| &node.replicas);
    let led: HashSet<_> = replicas().filter(|it| it.group.leading).map(|it| it.shard).collect();
    stores.values().any(|store| store.group.leading)
        && nodes.values().flat_map(|node| &node.map).any(|group| group.leading)
        && replicas().all(|replica| led.contains(&replica.shard))
}

/// Lets the stores go on with the most advanced log that is left. It is refused unless they are
/// waiting for that, and while it would make a store give up what may be the missing commits.
pub async fn accept_loss(State(node): State<Arc<Node>>, call: HttpRequest) -> HandlerResult {
    call.expect_no_more()?;
    let network = &node.coordinator.network;
    let stores = node.discovery.cluster().stores;
    let reports = network.call_all(&stores, &GetStoreReport, TIMEOUT).await;
    let obstacle = RejoinObstacle::MayHoldMissingCommits;
    let holds_commits = |store: &&Member| {
        reports.get(&store.id()).is_some_and(|report| report.group.obstacle == Some(obstacle))
    };
    if let Some(Member { name, .. }) = stores.iter().find(holds_commits) {
        let advice = obstacle.advice_for_stores();
        Err(ErrorKind::Invalid.because(format!("this would give up the log of {name}. {advice}")))?;
    }
    let reporter = |obstacle| reports.values().find(|it| it.group.obstacle == Some(obstacle));
    if let Some(leader) = reporter(RejoinObstacle::CommitsMissing) {
        // A store that is still starting has not yet compared its log with the leader's.
        let follows = |it: &StoreReport| it.group.voting && it.group.term == leader.group.term;
        let is_unknown = |store: &&Member| !reports.get(&store.id()).is_some_and(follows);
        if let Some(Member { name, .. }) = stores.iter().find(is_unknown) {
            Err(ErrorKind::Invalid.because(format!(
                "{name} may have the missing commits, since it is down or has not caught up. Try \
                 again once it has. If its folder is lost, start it with an empty one"
            )))?;
        }
    } else if reporter(RejoinObstacle::MajorityLost).is_none() {
        let testimonies = network.call_all(&stores, &Testify, TIMEOUT).await.into_values();
        let behind = testimonies.filter(|it| it.standing == Standing::LacksFloor).last();
        let nothing =
            || ErrorKind::Invalid.because("no store is waiting for a loss to be accepted");
        let Member { name, address } = behind.ok_or_else(nothing)?.process.member;
        adopt_server(&node, address, true).await?;
        return call.reply(json!({"accepted_by": [name]}).to_string());
    }
    for store in stores.iter().filter(|store| reports.contains_key(&store.id())) {
        expect_no_abandoned_commits(network, store).await?;
    }
    let told = network.call_all(&stores, &AcceptLoss, TIMEOUT).await;
    let told = stores.iter().filter(|store| told.contains_key(&store.id()));
    let names: Vec<_> = told.map(|store| &store.name).collect();
    call.reply(json!({"accepted_by": names}).to_string())
}

async fn expect_no_abandoned_commits(network: &Network, store: &Member) -> Result<(), Error> {
    let name = &store.name;
    let listed = network.call_all(std::slice::from_ref(store), &ListAbandoned, TIMEOUT).await;
    let listed = listed.into_values().next().unwrap_or(Err("it does not answer".into()));
    let refusal = match listed.as_deref() {
        Ok([]) => return Ok(()),
        Ok([.., folder]) => format!(
            "{name} has set aside {folder}, which may have the missing commits. To get them back, \
             stop {name}, move log and checkpoint out of its folder, move those in {folder} into \
             their place, and start it. To give them up, move {folder} out of abandoned/. Then run \
             this command again",
            folder = folder.display()
        ),
        Err(error) => format!("{name} may have set aside the missing commits, but {error}"),
    };
    Err(ErrorKind::Invalid.because(refusal))
}

fn members(cluster: &Cluster) -> Vec<Member> {
    cluster.stores.iter().chain(&cluster.nodes).cloned().collect()
}
