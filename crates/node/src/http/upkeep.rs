//! What an operator can have the whole cluster do, by asking any one node.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use serde::Deserialize;
use serde_json::json;
use snapdex_protocol::to_database::Describe;
use snapdex_protocol::to_node::Report;
use snapdex_protocol::upkeep::{CLEANUP_ROUND, CleanUp, Vouch};
use snapdex_protocol::{Cluster, Member};
use snapdex_schema::ErrorKind;

use super::call::{Call, Reply};
use crate::node::Node;
use crate::search::Deadline;

/// How long a process that is up may take to answer, beyond the work that it was asked for.
const PATIENCE: Duration = Duration::from_secs(3);
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(30);

/// Has every process that answers remove what it can, and waits until they have or the time is up.
pub async fn clean_up(State(node): State<Arc<Node>>, mut call: Call) -> Reply {
    let deadline = Deadline::after(call.take_duration("timeout")?.or(Some(CLEANUP_TIMEOUT)));
    let resumes = call.take("resume").is_some_and(|value| value != "false");
    call.expect_no_more()?;
    let network = &node.coordinator.network;
    let mut through = match resumes {
        true => None,
        false => Some(deadline.database(node.coordinator.database.settle_horizon()).await?),
    };
    let (mut busy, mut absent) = (members(&node.directory.cluster()), Vec::new());
    loop {
        let request = CleanUp { through: through.take() };
        let replies = network.survey(&busy, &request, CLEANUP_ROUND + PATIENCE).await;
        absent.extend(busy.extract_if(.., |m| !replies.contains_key(&m.id())).map(|m| m.name));
        busy.retain(|member| !replies[&member.id()].done);
        if busy.is_empty() || deadline.has_passed() {
            let left: u64 = busy.iter().map(|m| replies[&m.id()].removable_versions).sum();
            let reply =
                json!({"done": busy.is_empty(), "removable_versions": left, "absent": absent});
            return call.reply(reply.to_string());
        }
    }
}

pub async fn set_cleanup(State(node): State<Arc<Node>>, mut call: Call) -> Reply {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Setting {
        automatic: bool,
    }

    let deadline = Deadline::after(call.take_duration("timeout")?);
    call.expect_no_more()?;
    let Setting { automatic } = serde_json::from_str(&call.body).map_err(|_| {
        ErrorKind::Invalid
            .because(r#"the body must be {"automatic": true} or {"automatic": false}"#)
    })?;
    deadline.database(node.coordinator.database.set_cleanup(automatic)).await?;
    call.reply(json!({"automatic": automatic}).to_string())
}

/// The word lasts as long as a process does, so it is not given when nobody is missing.
pub async fn vouch(State(node): State<Arc<Node>>, call: Call) -> Reply {
    call.expect_no_more()?;
    let network = &node.coordinator.network;
    let (cluster, report) = (&node.directory.cluster(), Report::default());
    let members = members(cluster);
    let (stores, nodes) = tokio::join!(
        network.survey(&cluster.stores, &Describe, PATIENCE),
        network.survey(&cluster.nodes, &report, PATIENCE)
    );
    if stores.len() + nodes.len() == members.len() {
        Err(ErrorKind::Invalid.because("every member answers, so there is no need to vouch"))?;
    }
    let told = network.survey(&members, &Vouch, PATIENCE).await;
    let names = |was_told| {
        let those = members.iter().filter(|member| told.contains_key(&member.id()) == was_told);
        those.map(|member| &member.name).collect::<Vec<_>>()
    };
    call.reply(json!({"vouched_for": names(true), "absent": names(false)}).to_string())
}

fn members(cluster: &Cluster) -> Vec<Member> {
    cluster.stores.iter().chain(&cluster.nodes).cloned().collect()
}
