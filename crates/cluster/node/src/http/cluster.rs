//! The endpoints that describe the cluster: version, health, status and metrics.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Extension, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};
use snapdex_protocol::status::{ClusterStatus, Health, MemberStatus};
use snapdex_protocol::to_node::GetNodeReport;
use snapdex_schema::ErrorKind;
use tokio::time::sleep;

use super::health_reasons;
use super::indexes::METADATA_PARAMETERS;
use super::request::{Caller, HandlerResult, HttpRequest};
use crate::metrics::{encode, render_cluster};
use crate::node::Node;
use crate::search::Deadline;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(30);
const HEALTH_INTERVAL: Duration = Duration::from_millis(50);

/// Clients read `version` to learn which dialect to speak. Typed clients require all its members,
/// so it has those of an OpenSearch 3.0 that knows nothing of its build.
///
/// It is also what clients and load balancers ping, so a starved node gives it the status 503.
pub async fn welcome(State(node): State<Arc<Node>>, call: HttpRequest) -> HandlerResult {
    let cluster = &node.coordinator.network.cluster().name;
    let welcome = json!({
        "name": node.name,
        "cluster_name": cluster,
        "cluster_uuid": cluster,
        "version": {
            "distribution": "opensearch",
            "number": "3.0.0",
            "build_type": "unknown",
            "build_hash": "unknown",
            "build_date": "unknown",
            "build_snapshot": false,
            "lucene_version": "10.1.0",
            "minimum_wire_compatibility_version": "3.0.0",
            "minimum_index_compatibility_version": "3.0.0",
            "snapdex": env!("CARGO_PKG_VERSION"),
        },
        "tagline": "Exactly what the database would say",
    });
    let is_starved = node.coordinator.is_starved();
    let code = if is_starved { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::OK };
    call.reply_with(code, welcome.to_string())
}

pub async fn health(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let deadline = Deadline::after(call.take_duration("timeout")?.or(Some(HEALTH_TIMEOUT)));
    let wanted = match call.take("wait_for_status") {
        Some(name) => serde_json::from_value(name.into())
            .map_err(|_| ErrorKind::Invalid.because("[wait_for_status] is green, yellow or red"))?,
        None => Health::Red,
    };
    let wants_no_moves =
        call.take("wait_for_no_relocating_shards").is_some_and(|flag| flag != "false");
    call.ignore(&METADATA_PARAMETERS);
    call.expect_no_more()?;
    // Anybody may wait here, so a long list of repeated parameters must not keep its memory.
    call.parameters.shrink_to_fit();
    let is_acceptable =
        |status: &ClusterStatus| status.health >= wanted && (status.settled || !wants_no_moves);
    let status = loop {
        let status = node.cluster_status().await?;
        if is_acceptable(&status) || deadline.has_passed() {
            break status;
        }
        sleep(HEALTH_INTERVAL).await;
    };
    let timed_out = !is_acceptable(&status);
    let code = if timed_out { StatusCode::REQUEST_TIMEOUT } else { StatusCode::OK };
    call.reply_with(code, health_json(&status, timed_out).to_string())
}

fn health_json(status: &ClusterStatus, timed_out: bool) -> Value {
    let nodes = status.nodes.iter().filter(|node| node.up).count();
    let shards = || status.indexes.iter().flat_map(|index| &index.shards);
    let reports = || shards().flat_map(|shard| &shard.replicas).map(|replica| &replica.report);
    let replicas = reports().count();
    let open = reports().flatten().count();
    let active = reports().flatten().filter(|report| report.ready && report.group.voting).count();
    let active_percent =
        if replicas == 0 { 100.0 } else { 100.0 * active as f64 / replicas as f64 };
    let disk_problem = |member: &MemberStatus| {
        Some(format!("{}: {}", member.name, member.disk.as_ref()?.reason.as_ref()?))
    };
    let disk_problems: Vec<_> =
        status.stores.iter().chain(&status.nodes).filter_map(disk_problem).collect();
    json!({
        "cluster_name": status.cluster,
        "status": status.health,
        "timed_out": timed_out,
        "number_of_nodes": nodes,
        "number_of_data_nodes": nodes,
        "active_primary_shards": shards().filter(|shard| shard.leader.is_some()).count(),
        "active_shards": active,
        "relocating_shards": status.moves.iter().filter(|each| each.index.is_some()).count(),
        "initializing_shards": open - active,
        "unassigned_shards": replicas - open,
        // Typed clients require these. Snapdex has no such queues.
        "delayed_unassigned_shards": 0,
        "number_of_pending_tasks": 0,
        "number_of_in_flight_fetch": 0,
        "task_max_waiting_in_queue_millis": 0,
        "active_shards_percent_as_number": active_percent,
        "disk_problems": disk_problems,
        "problems": status.problems,
        "reasons": health_reasons::list(status),
    })
}

pub async fn status(State(node): State<Arc<Node>>, call: HttpRequest) -> HandlerResult {
    call.expect_no_more()?;
    let status = node.cluster_status().await?;
    call.reply(json!(*status).to_string())
}

pub async fn metrics(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Caller>,
) -> Response {
    let public = match caller {
        Caller::Admin => None,
        _ => Some(node.metrics.public_indexes.current(&node.coordinator.database).await),
    };
    let shows_rows = |generation| public.as_ref().is_none_or(|it| it.contains(&generation));
    let report = node.clone().report(GetNodeReport::default()).await;
    let cleanup = node.shards.cleanup.borrow().clone();
    let caches = node.coordinator.cache_report();
    node.metrics.set_memory("requests", node.coordinator.request_memory.reserved_bytes());
    node.metrics.set_memory("execution", node.coordinator.execution_memory().reserved_bytes());
    node.metrics.busy_merge_slots.set(node.shards.job_pools.merges.busy() as i64);
    let (map, disk) = (node.coordinator.map.borrow().clone(), node.shards.disk.report());
    let mut registry =
        node.metrics.registry(&map, &report.replicas, shows_rows, &cleanup, caches, &disk);
    node.searches.by_index.register(&mut registry, &map);
    prometheus_response(encode(&registry))
}

pub async fn cluster_metrics(State(node): State<Arc<Node>>) -> HandlerResult {
    Ok(prometheus_response(render_cluster(&*node.cluster_status().await?)))
}

pub async fn store_metrics(State(node): State<Arc<Node>>) -> HandlerResult {
    Ok(prometheus_response(node.store_metrics.get().await?.to_string()))
}

fn prometheus_response(text: String) -> Response {
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text).into_response()
}
