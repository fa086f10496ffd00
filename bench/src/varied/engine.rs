//! The system under test, on one node: how its indexes are loaded and searched.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::future::try_join_all;
use serde_json::{Value, json};
use snapdex_larkspur::CopyRowSource;

use super::column::{Column, ValueDistribution};
use super::kinds::Request;
use super::schema::Schema;
use crate::core_assignment::CoreAssignment;
use crate::options::{Options, SystemName};
use crate::system::{ClusterTopology, OpenSearch, Snapdex, SystemUnderTest};

const SHAPE: ClusterTopology = ClusterTopology { nodes: 1, stores: 1, shards: 1, copies: 1 };
const COPY_SESSIONS: usize = 4;

pub enum Engine {
    Snapdex(Snapdex),
    OpenSearch(OpenSearch),
}

impl Engine {
    pub fn start(options: &Options, cores: &CoreAssignment) -> Result<Engine> {
        Ok(match options.system {
            SystemName::Snapdex => Engine::Snapdex(Snapdex::start(options, SHAPE, cores)?),
            SystemName::Opensearch => Engine::OpenSearch(OpenSearch::start(options, SHAPE, cores)?),
            SystemName::Postgres => bail!("varied has no SQL for PostgreSQL"),
        })
    }

    pub fn system(&self) -> &dyn SystemUnderTest {
        match self {
            Engine::Snapdex(snapdex) => snapdex,
            Engine::OpenSearch(opensearch) => opensearch,
        }
    }

    pub fn node_pid(&self) -> Result<u32> {
        self.system().processes()?.nodes.first().copied().context("there is no node")
    }

    /// Loads the table at `position`, and waits until its index is ready.
    pub async fn load(&self, schemas: &Arc<[Schema]>, position: usize) -> Result<()> {
        let schema = &schemas[position];
        let numbers = 0..schema.rows as i64;
        let schemas = schemas.clone();
        match self {
            Engine::Snapdex(snapdex) => load_table(snapdex, &schemas, position, 1).await,
            Engine::OpenSearch(opensearch) => {
                let actions = CopyRowSource::new(numbers, move |rows| {
                    rows.map(|row| schemas[position].bulk_index(row as u64, 0)).collect()
                });
                opensearch.wait_until_ready().await?;
                opensearch.build_index(schema.name(), tuned(schema), &actions).await.map(drop)
            }
        }
    }

    /// Searches with the result cache off.
    pub async fn search(&self, request: &Request) -> Result<Bytes> {
        let (http, parameters) = match self {
            Engine::Snapdex(snapdex) => (snapdex.http(), "timeout=5m"),
            Engine::OpenSearch(peer) => (peer.http(), "allow_partial_search_results=false"),
        };
        let path = format!("/{}/_search?request_cache=false&{parameters}", request.index);
        let answer = http.post(&path, request.body.to_string()).await;
        answer.with_context(|| format!("searching {} for {}", request.index, request.body))
    }
}

/// Loads the table at `position` into Snapdex, and indexes it.
pub async fn load_table(
    snapdex: &Snapdex,
    schemas: &Arc<[Schema]>,
    position: usize,
    copies: u16,
) -> Result<()> {
    let schema = &schemas[position];
    let schemas = schemas.clone();
    let sessions = try_join_all((0..COPY_SESSIONS).map(|_| snapdex.session())).await?;
    sessions[0].batch_execute(&schema.create_table()).await?;
    let rows =
        CopyRowSource::new(0..schema.rows as i64, move |rows| schemas[position].copy_text(rows));
    rows.copy(schema.name(), &sessions, drop).await?;
    let mut index = schema.index();
    index["settings"]["number_of_replicas"] = json!(copies - 1);
    snapdex.create_named_index(schema.name(), &index).await
}

/// The create-index body, with the settings that cost OpenSearch the least CPU per search.
fn tuned(schema: &Schema) -> Value {
    let mut body = schema.index();
    body["settings"]["index.search.concurrent_segment_search.mode"] = json!("none");
    tune(&mut body["mappings"], &schema.columns);
    body
}

fn tune(mapping: &mut Value, columns: &[Column]) {
    for column in columns {
        if let ValueDistribution::Children { members, .. } = &column.values {
            tune(&mut mapping["properties"][column.name], members);
        }
        // Its documentation advises keywords for ids. Eager global ordinals move the cost of
        // building them from searches to refreshes, which count as writes and are subtracted.
        if let ValueDistribution::Id { .. }
        | ValueDistribution::Keyword { .. }
        | ValueDistribution::Keywords { .. } = column.values
        {
            mapping["properties"][column.name] =
                json!({"type": "keyword", "eager_global_ordinals": true});
        }
    }
}
