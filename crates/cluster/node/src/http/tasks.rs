//! `_tasks`: listing and cancelling the searches that are running on any node.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::State;
use axum::http::StatusCode;
use serde_json::{Map, Value, json};
use snapdex_protocol::{Channel, Member};
use snapdex_query::{check_pattern, fits};
use snapdex_schema::{ErrorKind, Result};

use super::request::{HandlerResult, HttpRequest, error_json, invalid};
use crate::diagnosis::{ListSearches, RunningSearch};
use crate::node::Node;

const ACTION: &str = "indices:data/read/search";
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);

/// Each node that was asked, with its tasks if it answered.
struct NodeTasks(Vec<(Member, Option<Vec<RunningSearch>>)>);

pub async fn list(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let grouping = call.take("group_by");
    let wants_sources = call.take_flag("detailed")?.unwrap_or(false);
    let found = NodeTasks::gather(&node, &mut call, wants_sources, false).await?;
    let mut response = match grouping.as_deref() {
        None | Some("nodes") => found.by_node(),
        Some("parents") => json!({"tasks": Map::from_iter(found.all())}),
        Some("none") => json!({"tasks": Value::from_iter(found.all().map(|(_, task)| task))}),
        Some(_) => Err(invalid("[group_by] is nodes, parents or none"))?,
    };
    found.add_failures(&mut response);
    call.reply(response.to_string())
}

pub async fn get(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let found = NodeTasks::gather(&node, &mut call, true, false).await?;
    match found.all().next() {
        Some((_, task)) => call.reply(json!({"completed": false, "task": task}).to_string()),
        None => found.not_found(&call),
    }
}

pub async fn cancel(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let found = NodeTasks::gather(&node, &mut call, false, true).await?;
    if call.name.is_some() && found.all().next().is_none() {
        return found.not_found(&call);
    }
    let mut response = found.by_node();
    found.add_failures(&mut response);
    call.reply(response.to_string())
}

impl NodeTasks {
    /// Asks for the tasks that the request's path and parameters select.
    async fn gather(
        node: &Node,
        call: &mut HttpRequest,
        wants_sources: bool,
        cancels: bool,
    ) -> Result<NodeTasks> {
        let network = node.coordinator.network.on(Channel::Search);
        let mut members = network.nodes();
        let timeout = call.take_duration("timeout")?.unwrap_or(DEFAULT_TIMEOUT);
        if let Some(actions) = call.take("actions") {
            check_pattern(&actions)?;
            members.retain(|_| actions.split(',').any(|pattern| fits(pattern, ACTION)));
        }
        if let Some(names) = call.take("nodes") {
            check_pattern(&names)?;
            let selects = |pattern, name: &str| match pattern {
                "_all" => true,
                "_local" => name == node.name,
                _ => fits(pattern, name),
            };
            members.retain(|member| names.split(',').any(|it| selects(it, &member.name)));
        }
        call.expect_no_more()?;
        let mut id = None;
        if let Some(task) = &call.name {
            let parts = task.rsplit_once(':').and_then(|(name, id)| Some((name, id.parse().ok()?)));
            let (name, number) = parts.ok_or_else(|| invalid("a task's id is NODE:NUMBER"))?;
            members.retain(|member| member.name == name);
            id = Some(number);
        }
        let request = ListSearches { id, wants_sources, cancels };
        let mut replies = network.call_all(&members, &request, timeout).await;
        let with_reply = |member: Member| {
            let reply = replies.remove(&member.id());
            (member, reply)
        };
        Ok(NodeTasks(members.into_iter().map(with_reply).collect()))
    }

    fn all(&self) -> impl Iterator<Item = (String, Value)> {
        self.answered().flat_map(|(member, tasks)| tasks.iter().map(|task| task_json(member, task)))
    }

    fn answered(&self) -> impl Iterator<Item = (&Member, &Vec<RunningSearch>)> {
        self.0.iter().filter_map(|(member, tasks)| Some((member, tasks.as_ref()?)))
    }

    fn silent(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter(|(_, tasks)| tasks.is_none()).map(|(member, _)| member.name.as_str())
    }

    fn by_node(&self) -> Value {
        let busy = self.answered().filter(|(_, tasks)| !tasks.is_empty());
        let nodes = busy.map(|(member, tasks)| {
            let Member { name, address } = member;
            let tasks = Map::from_iter(tasks.iter().map(|task| task_json(member, task)));
            (name.clone(), json!({"name": name, "transport_address": address, "tasks": tasks}))
        });
        json!({"nodes": Map::from_iter(nodes)})
    }

    fn add_failures(&self, response: &mut Value) {
        let failure = |name| {
            let reason = format!("{name} did not answer");
            json!({"type": "failed_node_exception", "reason": reason, "node_id": name})
        };
        if self.silent().next().is_some() {
            response["node_failures"] = self.silent().map(failure).collect();
        }
    }

    fn not_found(&self, call: &HttpRequest) -> HandlerResult {
        if let Some(name) = self.silent().next() {
            Err(ErrorKind::Unavailable.because(format!("{name} did not answer; try again")))?;
        }
        let reason = format!("task [{}] is not running", call.name.as_deref().unwrap_or_default());
        let status = StatusCode::NOT_FOUND;
        call.reply_with(
            status,
            error_json("resource_not_found_exception", &reason, status.as_u16()),
        )
    }
}

/// A task's id, and its description.
fn task_json(member: &Member, search: &RunningSearch) -> (String, Value) {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let mut task = json!({
        "node": member.name,
        "id": search.id,
        "type": search.origin.name(),
        "action": ACTION,
        "status": {"phase": search.stage.name()},
        "start_time_in_millis": now.saturating_sub(search.age).as_millis() as u64,
        "running_time_in_nanos": search.age.as_nanos() as u64,
        "cancellable": true,
        "cancelled": search.is_cancelled,
        "headers": {},
    });
    if let Some(source) = &search.source {
        task["description"] = format!("indices[{}], source[{source}]", search.indexes).into();
    }
    (format!("{}:{}", member.name, search.id), task)
}
