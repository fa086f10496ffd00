//! The read-only clients. They read at a fresh snapshot, in a long transaction, or at a pin.

use std::net::SocketAddrV4;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{random_bool, random_range};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::SharedClientState;
use super::requests::{AllowedError, ClientResult, Session};
use crate::event_log::{count, fail};
use crate::model::{CommitCounts, Rows, expect_same};

const MAX_PINS: usize = 2;
/// Long enough for horizons to pass, and for what they free to be removed.
const MAX_REPORT_PAUSE_MS: u64 = 3000;

#[derive(Clone)]
pub struct PinnedSnapshot {
    token: String,
    since: CommitCounts,
    /// What it showed the first time.
    rows: Option<Rows>,
}

impl SharedClientState {
    pub(super) async fn search_fresh(&self, node: SocketAddrV4) -> ClientResult<()> {
        let since = self.model.borrow().known();
        let rows = self.search(node, None).await.inspect_err(expect_open)?;
        self.model.borrow_mut().judge(&rows, since);
        Ok(())
    }

    /// One statement, which reads the index or the table.
    pub(super) async fn read(&self, session: &mut Session) -> ClientResult<()> {
        let since = self.model.borrow().known();
        let rows = match random_bool(0.5) {
            true => self.search_by_sql(session).await?,
            false => self.select(session).await?,
        };
        self.model.borrow_mut().judge(&rows, since);
        Ok(())
    }

    /// Holds a snapshot, and expects the index to go on showing what the table showed.
    pub(super) async fn report(&self, session: &mut Session) -> ClientResult<()> {
        let since = self.model.borrow().known();
        self.sql(session, "BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
        let rows = self.select(session).await?;
        self.model.borrow_mut().judge(&rows, since);
        let token = self.value(session, "SELECT snapdex.snapshot()").await?;
        for _ in 0..random_range(1..5) {
            sleep(Duration::from_millis(random_range(0..MAX_REPORT_PAUSE_MS))).await;
            let found = match random_bool(0.3) {
                true => self.search_by_sql(session).await,
                false => self.search(self.any_node(), Some(&token)).await,
            };
            if let Err(closed @ AllowedError::Closed(_)) = &found {
                // A snapshot ends with its store's lead, but then so does its session.
                self.sql(session, "ROLLBACK").await?;
                self.select(session).await?;
                expect_open(closed);
            }
            expect_same(&found?, &rows, "the table at that snapshot");
            count("searches at old snapshots");
        }
        self.sql(session, "COMMIT").await.map(drop)
    }

    /// Makes a pin, searches at one, or releases one.
    pub(super) async fn use_a_pin(&self) -> ClientResult<()> {
        let (node, pins) = (self.any_node(), self.pins.borrow().len());
        if pins < MAX_PINS && random_bool(0.3) {
            let since = self.model.borrow().known();
            let path = "/items/_search/point_in_time?keep_alive=1h";
            let pinned = self.http(Method::POST, node, path, Value::Null).await?;
            let token = pinned["pit_id"].as_str().unwrap_or_default().into();
            self.pins.borrow_mut().push(PinnedSnapshot { token, since, rows: None });
        } else if pins > 0 && random_bool(0.1) {
            let body = json!({"pit_id": [self.pins.borrow_mut().remove(0).token]});
            self.http(Method::DELETE, node, "/_search/point_in_time", body).await?;
        } else if pins > 0 {
            self.search_at_pin(node, random_range(0..pins)).await?;
        }
        Ok(())
    }

    pub async fn search_until_answered(&self, node: SocketAddrV4) {
        self.insist(async |_| self.search_fresh(node).await).await;
    }

    /// Has every node answer, at a fresh snapshot and at some pin.
    pub async fn search_everywhere(&self) {
        let pins: Vec<_> = (0..self.pins.borrow().len()).collect();
        let nodes = self.nodes.borrow().clone();
        for node in nodes {
            self.search_until_answered(node).await;
            let Some(&pin) = pins.choose(&mut rand::rng()) else { continue };
            self.insist(async |_| match self.search_at_pin(node, pin).await {
                // The index has been built again since.
                Err(AllowedError::NoIndex) => Ok(()),
                outcome => outcome,
            })
            .await;
        }
    }

    async fn search_at_pin(&self, node: SocketAddrV4, at: usize) -> ClientResult<()> {
        let PinnedSnapshot { token, since, rows } = self.pins.borrow()[at].clone();
        let found = self.search(node, Some(&token)).await.inspect_err(expect_open)?;
        self.model.borrow_mut().judge(&found, since);
        rows.inspect(|rows| expect_same(&found, rows, "an earlier answer at the same pin"));
        self.pins.borrow_mut()[at].rows = Some(found);
        count("searches at old snapshots");
        Ok(())
    }
}

fn expect_open(refusal: &AllowedError) {
    if let AllowedError::Closed(reason) = refusal {
        fail(format!("promise 4: a snapshot that is open was refused: {reason}"));
    }
}
