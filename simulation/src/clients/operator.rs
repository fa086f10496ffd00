//! What an operator does: make the table and its index, ask for cleanups, and watch the health.

use std::net::SocketAddrV4;
use std::time::Duration;

use rand::random_range;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::SharedClientState;
use super::requests::{AllowedError, ClientResult, Session, connect};
use crate::event_log::{count, fail, tell};
use crate::model::RowValue;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(3);
const MISUSE_INTERVAL: Duration = Duration::from_millis(300);
const LATE_DROP_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl SharedClientState {
    pub async fn make_table(&self) {
        let table =
            "CREATE TABLE items (id bigint PRIMARY KEY, shelf bigint, turn bigint, title text)";
        let row = |(key, RowValue { shelf, turn }): (&i64, &RowValue)| {
            format!("({key}, {shelf}, {}, 'item')", turn.0)
        };
        let rows: Vec<_> = self.first_rows.iter().map(row).collect();
        self.create(&format!("{table}; INSERT INTO items VALUES {}", rows.join(", "))).await;
    }

    pub async fn ensure_index(&self) {
        self.create(&self.create_index()).await;
    }

    /// Now and then asks for a cleanup, which also makes checkpoints, or builds the index again.
    pub(super) async fn tend(&self, session: &mut Session) -> ClientResult<()> {
        let mapping = self.http(Method::GET, self.any_node(), "/items/_mapping", Value::Null).await;
        if let Err(AllowedError::NoIndex) = mapping {
            tell!("the operator builds the index");
            return self.sql(session, &self.create_index()).await.map(|_| count("builds"));
        }
        match random_range(0..60) {
            0 => self.drop_index(session).await,
            1 => {
                tell!("the operator rebuilds the index");
                self.sql(session, "SELECT snapdex.rebuild_index('items')")
                    .await
                    .map(|_| count("builds"))
            }
            2..12 => {
                tell!("the operator asks for a cleanup");
                let cleaned = self.http(Method::POST, self.any_node(), "/_cleanup", Value::Null);
                cleaned.await.map(|_| count("cleanups"))
            }
            _ => Ok(()),
        }
    }

    /// Drops the index, in a session of its own.
    pub async fn drop_index_aside(&self) {
        if let Err(refusal) = self.drop_index(&mut Session::default()).await {
            tell!("the operator is refused: {refusal}");
        }
    }

    async fn drop_index(&self, session: &mut Session) -> ClientResult<()> {
        tell!("the operator drops the index");
        self.unanswered_drops.update(|drops| drops + 1);
        let outcome = self.sql(session, "SELECT snapdex.drop_index('items')").await;
        if !matches!(outcome, Err(AllowedError::Silence(_))) {
            self.unanswered_drops.update(|drops| drops - 1);
        }
        outcome.map(drop)
    }

    /// A drop whose client has died may still be on its way, and commit after the index was last
    /// seen. This builds the index again, at most once for each such drop. It never returns.
    pub async fn build_after_late_drops(&self) {
        while self.unanswered_drops.get() > 0 {
            sleep(LATE_DROP_CHECK_INTERVAL).await;
            let mapping = self.http(Method::GET, self.any_node(), "/items/_mapping", Value::Null);
            if let Ok(Err(AllowedError::NoIndex)) = timeout(HEALTH_TIMEOUT, mapping).await {
                tell!("a drop has committed late, so the operator builds the index");
                count("late drops");
                self.unanswered_drops.update(|drops| drops - 1);
                self.ensure_index().await;
            }
        }
        std::future::pending().await
    }

    /// Asks once. It may well be refused, as when too few nodes would be left.
    pub async fn change_roster(&self, method: Method, path: &str, body: Value) {
        let request = format!("{method} {path}");
        match self.http(method, self.any_node(), path, body).await {
            Ok(_) => {
                tell!("the operator has done {request}");
                count("changes to the roster");
            }
            Err(refusal) => tell!("the operator is refused {request}: {refusal}"),
        }
    }

    /// Accepts the loss that a restore has caused whenever that is asked for, until health is green.
    pub async fn accept_restore(&self) {
        self.insist(async |_| {
            let status = self.http(Method::GET, self.any_node(), "/_status", Value::Null).await?;
            if status["problems"].to_string().contains("snapdex accept-loss") {
                tell!("the operator accepts the loss");
                self.http(Method::POST, self.any_node(), "/_accept_loss", Value::Null).await?;
                count("losses accepted");
            }
            match status["health"] == "green" {
                true => Ok(()),
                false => Err(AllowedError::Later("health is not green after the restore".into())),
            }
        })
        .await;
        self.may_lack_commits.set(false);
    }

    pub async fn wait_for_session(&self) {
        self.insist(async |session| self.sql(session, "SELECT 1").await.map(drop)).await;
    }

    /// Has the cluster follow the database with a store at `address`.
    pub async fn adopt(&self, address: &str, accept_loss: bool) {
        let body = json!({"address": address, "accept_loss": accept_loss});
        self.insist(async |_| {
            tell!("the operator adopts {body}");
            self.http(Method::POST, self.any_node(), "/_database/adopt", body.clone()).await?;
            Ok(())
        })
        .await;
    }

    /// Keeps trying to change the rows and the index through stores that the cluster does not follow.
    pub async fn misuse(&self, strays: &[SocketAddrV4]) {
        let attempt = async || {
            let (_, (client, _connection)) = connect(strays).await.ok()?;
            count("sessions of strays");
            // This may work, if their copy of the table has no index.
            let _ = client.simple_query("UPDATE items SET turn = 1000000000").await;
            client.simple_query("SELECT snapdex.rebuild_index('items')").await.ok()
        };
        while !matches!(timeout(HEALTH_TIMEOUT, attempt()).await, Ok(Some(_))) {
            sleep(MISUSE_INTERVAL).await;
        }
        fail("promise 1: a database without the epoch has built an index");
    }

    pub async fn is_green(&self) -> bool {
        let health = self.http(Method::GET, self.any_node(), "/_cluster/health", Value::Null);
        matches!(timeout(HEALTH_TIMEOUT, health).await, Ok(Ok(it)) if it["status"] == "green")
    }

    pub async fn status(&self, node: SocketAddrV4) -> Value {
        self.http(Method::GET, node, "/_status", Value::Null).await.unwrap_or_default()
    }

    pub async fn turn_green(&self) {
        self.insist(async |_| {
            let status = self.http(Method::GET, self.any_node(), "/_status", Value::Null).await?;
            if status["health"] == "green" && status["settled"] == true {
                return Ok(());
            }
            sleep(Duration::from_secs(1)).await;
            Err(AllowedError::Later(format!("the cluster is not green and settled: {status}")))
        })
        .await;
    }

    pub(super) async fn create(&self, statement: &str) {
        self.insist(async |session| match self.sql(session, statement).await {
            Ok(_) | Err(AllowedError::Exists) => Ok(()),
            Err(refusal) => Err(refusal),
        })
        .await;
    }

    fn create_index(&self) -> String {
        let long = json!({"type": "long"});
        let body = json!({
            "settings": {"number_of_shards": self.shards, "routing_column": "shelf"},
            "mappings": {"properties": {"shelf": long, "turn": long, "title": {"type": "text"}}},
        });
        format!("SELECT snapdex.create_index('items', '{body}')")
    }
}
