//! Making OpenSearch's index, and loading it as its guide to indexing speed says.
//!
//! The load goes to one copy, with no refresh and no fsync. The other copies are then made from its
//! files. The build is over when all are green and durable, which is what Snapdex's promises.
//! Afterwards each is merged to one segment, as the best start for searching; that is timed apart.

use std::fmt::Write;
use std::time::Instant;

use anyhow::{Result, ensure};
use hyper::Method;
use serde_json::{Value, json};
use snapdex_larkspur::CopyRowSource;

use super::OpenSearch;
use crate::system::http::HttpClient;
use crate::system::table::Table;

/// Enough to keep a node's write threads busy.
const REQUESTS_AT_ONCE: usize = 8;

/// Ids are looked up and counted but never compared, which OpenSearch does faster with keywords.
const ID_SUFFIX: &str = "_id";

impl OpenSearch {
    /// Builds the index, and returns figures for the report.
    pub(super) async fn build(&self, table: &Table) -> Result<Value> {
        let body = self.indexing.apply_to(tuned(table.index.clone()));
        let described = table.clone();
        let actions = table.rows.clone().map(move |rows| actions(&described, &rows));
        self.build_index(table.name, body, &actions).await
    }

    /// Builds any index from its create-index body, and from rows in the form of bulk actions.
    pub async fn build_index(
        &self,
        index: &str,
        mut body: Value,
        actions: &CopyRowSource,
    ) -> Result<Value> {
        let ask = async |method, path: &str, body| {
            self.http.ask(method, &format!("/{index}{path}"), body).await
        };
        let serving = json!({
            "number_of_replicas": body["settings"]["number_of_replicas"],
            "index.refresh_interval": "1s",
            "index.translog.durability": "request",
            "index.translog.flush_threshold_size": null,
        });
        body["settings"]["number_of_replicas"] = json!(0);
        body["settings"]["index.refresh_interval"] = json!(-1);
        body["settings"]["index.translog.durability"] = json!("async");
        body["settings"]["index.translog.flush_threshold_size"] = json!("4gb");

        let began = Instant::now();
        ask(Method::PUT, "", body).await?;
        actions.distribute(0..REQUESTS_AT_ONCE, |_, actions| self.bulk(index, actions)).await?;
        ask(Method::POST, "/_flush", Value::Null).await?;
        ask(Method::PUT, "/_settings", serving).await?;
        self.wait_for_green(index).await?;
        ask(Method::POST, "/_refresh", Value::Null).await?;
        let build_seconds = began.elapsed().as_secs_f64();
        println!("OpenSearch built {index} in {build_seconds:.1} s");

        for path in ["/_forcemerge?max_num_segments=1", "/_refresh", "/_flush?force=true"] {
            ask(Method::POST, path, Value::Null).await?;
        }
        let merge_seconds = began.elapsed().as_secs_f64() - build_seconds;
        Ok(json!({"build_seconds": build_seconds, "force_merge_seconds": merge_seconds}))
    }

    pub async fn bulk(&self, index: &str, actions: String) -> Result<()> {
        send(&self.http, index, actions).await
    }
}

/// Sends a bulk request, and fails unless every action in it succeeds.
pub async fn send(http: &HttpClient, index: &str, actions: String) -> Result<()> {
    let path = format!("/{index}/_bulk?filter_path=errors,items.*.error");
    let outcome: Value = serde_json::from_slice(&http.post(&path, actions).await?)?;
    ensure!(outcome["errors"] == false, "a bulk request failed: {}", outcome["items"][0]);
    Ok(())
}

/// A create-index body, with what suits OpenSearch best. `journal/peers.md` has the trials.
fn tuned(mut body: Value) -> Value {
    let fields = body["mappings"]["properties"].as_object_mut().into_iter().flatten();
    for (name, field) in fields {
        if name.ends_with(ID_SUFFIX) {
            field["type"] = json!("keyword");
        }
        if field["type"] == "keyword" {
            field["eager_global_ordinals"] = json!(true);
        }
    }
    body
}

/// The bulk actions that index these rows of `COPY`'s text, in which nothing is escaped.
fn actions(table: &Table, rows: &str) -> String {
    let fields = table.index["mappings"]["properties"].as_object().into_iter().flatten();
    let fields: Vec<_> = fields.map(|(name, field)| (name, field["type"].as_str())).collect();
    let mut actions = String::with_capacity(rows.len() * 3);
    for row in rows.lines() {
        let mut cells = row.split('\t');
        _ = writeln!(actions, r#"{{"index":{{"_id":{}}}}}"#, json!(cells.next()));
        for (place, (&(name, kind), cell)) in fields.iter().zip(cells).enumerate() {
            let array = cell.strip_prefix('{').and_then(|cell| cell.strip_suffix('}'));
            _ = write!(actions, r#"{}"{name}":"#, if place == 0 { '{' } else { ',' });
            _ = match (kind, array) {
                (Some("long" | "integer"), _) => write!(actions, "{cell}"),
                (Some("keyword"), Some(array)) => {
                    write!(actions, "{}", Value::from_iter(array.split_terminator(',')))
                }
                _ => write!(actions, "{}", json!(cell)),
            };
        }
        actions.push_str("}\n");
    }
    actions
}
