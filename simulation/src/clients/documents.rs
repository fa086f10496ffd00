//! Bulk writes to a table of long texts, and short ones to another. The model knows neither.

use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;

use super::SharedClientState;
use super::requests::Session;

/// The size of an ordinary document's text.
pub const DOCUMENT_BYTES: u64 = 4000;
const ROWS_PER_INSERT: usize = 500;
const NOTE_INTERVAL: Duration = Duration::from_millis(200);

impl SharedClientState {
    /// Makes both tables, and the index of the short writes.
    pub async fn make_documents(&self, rows: u64) {
        self.create("CREATE TABLE notes (id bigint PRIMARY KEY, turn bigint)").await;
        self.create("INSERT INTO notes VALUES (1, 0)").await;
        self.create(&create_index("notes", 3)).await;
        self.create("CREATE TABLE documents (id bigint PRIMARY KEY, turn bigint, body text)").await;
        for first in (0..rows).step_by(ROWS_PER_INSERT) {
            let last = rows.min(first + ROWS_PER_INSERT as u64) - 1;
            self.create(&format!(
                "INSERT INTO documents SELECT g, 0, repeat('a', {DOCUMENT_BYTES}) \
                 FROM generate_series({first}, {last}) g"
            ))
            .await;
        }
        self.turn_green().await;
    }

    pub async fn index_documents(&self, shards: u16) -> Result<(), String> {
        self.run_once(&create_index("documents", shards)).await
    }

    pub async fn update_documents(&self) -> Result<(), String> {
        self.run_once("UPDATE documents SET turn = turn + 1").await
    }

    pub async fn write_large_document(&self, bytes: u64) -> Result<(), String> {
        let id = rand::random_range(0..100);
        self.run_once(&format!("UPDATE documents SET body = repeat('b', {bytes}) WHERE id = {id}"))
            .await
    }

    /// Makes short commits in one session, until one fails.
    pub async fn write_notes(&self) -> String {
        let mut session = Session::default();
        loop {
            if let Err(refusal) = self.sql(&mut session, "UPDATE notes SET turn = turn + 1").await {
                return refusal.to_string();
            }
            sleep(NOTE_INTERVAL).await;
        }
    }

    async fn run_once(&self, statement: &str) -> Result<(), String> {
        let outcome = self.sql(&mut Session::default(), statement).await;
        outcome.map(drop).map_err(|refusal| refusal.to_string())
    }
}

/// The texts are stored and not indexed, so that they cost the simulation little.
fn create_index(table: &str, shards: u16) -> String {
    let mut properties = json!({"turn": {"type": "long"}});
    if table == "documents" {
        properties["body"] = json!({"type": "text", "index": false});
    }
    let body =
        json!({"settings": {"number_of_shards": shards}, "mappings": {"properties": properties}});
    format!("SELECT snapdex.create_index('{table}', '{body}')")
}
