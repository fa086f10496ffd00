//! The endpoints by which an operator chooses which database the cluster follows.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use serde::Deserialize;
use serde_json::json;
use snapdex_protocol::failover::ConfirmEpoch;
use snapdex_protocol::record::{
    Adopt, ChangeEnrolment, Detach, DetachOnlyPrimary, Epoch, SERVER_UNREACHED, testimony_at,
};
use snapdex_protocol::{Cluster, Network};
use snapdex_schema::{Error, ErrorKind, Result};
use tokio::time::timeout;

use super::request::{HandlerResult, HttpRequest};
use crate::map::call_leader;
use crate::node::Node;

const TIMEOUT: Duration = Duration::from_secs(40);
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ServerBody {
    address: String,
    #[serde(default)]
    accept_loss: bool,
    #[serde(default)]
    only_primary: bool,
}

fn read_body(call: &HttpRequest) -> Result<ServerBody> {
    call.expect_no_more()?;
    serde_json::from_str(&call.body).map_err(|_| {
        ErrorKind::Invalid.because(r#"the body must name the database: {"address": "HOST:PORT"}"#)
    })
}

pub async fn adopt(State(node): State<Arc<Node>>, call: HttpRequest) -> HandlerResult {
    let ServerBody { address, accept_loss, .. } = read_body(&call)?;
    let epoch = adopt_server(&node, address, accept_loss).await?;
    call.reply(json!({"epoch": epoch.number}).to_string())
}

pub async fn adopt_server(node: &Node, address: String, accepts_loss: bool) -> Result<Epoch> {
    let adopt = Adopt { address, accepts_loss, asked_by: None };
    timeout(TIMEOUT, call_leader(&node.discovery, &adopt)).await.map_err(|_| leaderless())?
}

pub async fn forget(State(node): State<Arc<Node>>, call: HttpRequest) -> HandlerResult {
    let ServerBody { address, .. } = read_body(&call)?;
    let forget = ChangeEnrolment::Forget(address.clone());
    let forgetting = timeout(TIMEOUT, call_leader(&node.discovery, &forget));
    node.discovery.map.offer_hint(forgetting.await.map_err(|_| leaderless())??);
    call.reply(json!({"forgotten": address}).to_string())
}

fn leaderless() -> Error {
    ErrorKind::Unavailable
        .because("the cluster's map has no leader; `snapdex status` says what it waits for")
}

/// It does not need the map, since a server is detached when the map cannot grant it the epoch.
pub async fn detach(State(node): State<Arc<Node>>, call: HttpRequest) -> HandlerResult {
    let ServerBody { address, only_primary, .. } = read_body(&call)?;
    let cluster = node.discovery.network.cluster();
    let testimony = testimony_at(cluster, &address)
        .await
        .map_err(|it| ErrorKind::Invalid.because(format!("{SERVER_UNREACHED} {address}: {it}")))?;
    // A server keeps its epoch while the map is down, and then takes no writes.
    if let Some(epoch) = testimony.standing.epoch()
        && is_confirmed(&node, epoch).await
    {
        Err(ErrorKind::Invalid.because(format!(
            "the database at {address} holds the epoch, and the map is up; to write a table without \
             its index, call snapdex.suspend_index"
        )))?;
    }
    let mut member = testimony.process.member;
    member.address.clone_from(&address);
    let (identity, nodes, stores) = (Default::default(), Vec::new(), vec![member.clone()]);
    let client = Network::new(&Cluster { identity, nodes, stores, ..cluster.clone() });
    let boot = testimony.process.boot;
    let reply = match only_primary {
        true => timeout(TIMEOUT, client.call(member.id(), &DetachOnlyPrimary(boot))).await,
        false => timeout(TIMEOUT, client.call(member.id(), &Detach(boot))).await,
    };
    let silent = |error: String| {
        ErrorKind::Unavailable
            .because(format!("the database at {address} has not replied: {error}"))
    };
    reply.map_err(|it| silent(it.to_string()))?.map_err(|it| silent(it.to_string()))??;
    call.reply(json!({"detached": address}).to_string())
}

async fn is_confirmed(node: &Node, epoch: Epoch) -> bool {
    let nodes = node.discovery.map.get().nodes();
    let request = ConfirmEpoch(epoch);
    let answers = node.discovery.network.call_all(&nodes, &request, CONFIRM_TIMEOUT).await;
    answers.into_values().any(|is_current| is_current)
}
