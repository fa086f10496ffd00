//! The writes that go on beside the searches.
//!
//! Both systems get the same changes at the same rate. Snapdex gets each as a transaction of its
//! own. OpenSearch gets them in bulk, ten times a second, which is the cheapest way to feed it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use snapdex_larkspur::{Random, Zipf};
use tokio::time::{Instant, sleep_until};

use super::engine::Engine;
use super::schema::{Schema, TableName};
use crate::system::{OpenSearch, Snapdex, SystemUnderTest};

const SESSIONS_PER_TABLE: u64 = 8;
const BULKS_PER_SECOND: f64 = 10.0;
/// As in Larkspur, the row of rank `r` is changed with probability `1 / (r + 1000)`.
const HOT_ROWS: u64 = 1_000;

/// The endless series of changes to one table.
pub struct BackgroundWriter {
    pub engine: Arc<Engine>,
    pub schemas: Arc<[Schema]>,
    pub position: usize,
    pub per_second: f64,
    pub seed: u64,
    /// How many changes all writers have made.
    pub written: Arc<AtomicU64>,
}

/// One change to a table.
pub enum RowChange {
    Upsert { row: u64, revision: u64 },
    Delete { row: u64 },
}

impl BackgroundWriter {
    /// Writes until it fails or is dropped.
    pub async fn run(self) -> Result<()> {
        let began = Instant::now();
        match &*self.engine {
            Engine::Snapdex(snapdex) => {
                let session = |first| self.commit_each(snapdex, first, began);
                try_join_all((0..SESSIONS_PER_TABLE).map(session)).await.map(drop)
            }
            Engine::OpenSearch(opensearch) => self.send_in_bulk(opensearch, began).await,
        }
    }

    async fn commit_each(&self, snapdex: &Snapdex, first: u64, began: Instant) -> Result<()> {
        let schema = &self.schemas[self.position];
        let session = snapdex.session().await?;
        for number in (first..).step_by(SESSIONS_PER_TABLE as usize) {
            sleep_until(self.due(began, number)).await;
            session.batch_execute(&self.change(number).statement(schema)).await?;
            self.written.fetch_add(1, Ordering::Relaxed);
        }
        Ok(())
    }

    async fn send_in_bulk(&self, opensearch: &OpenSearch, began: Instant) -> Result<()> {
        let per_bulk = (self.per_second / BULKS_PER_SECOND).ceil() as u64;
        let mut sent = 0;
        loop {
            sleep_until(self.due(began, sent + per_bulk)).await;
            // If the last bulk was slow, this one takes everything that has become due meanwhile.
            let due = (began.elapsed().as_secs_f64() * self.per_second) as u64;
            let end = due.max(sent + per_bulk);
            opensearch.bulk(self.schemas[self.position].name(), self.actions(sent..end)).await?;
            self.written.fetch_add(end - sent, Ordering::Relaxed);
            sent = end;
        }
    }

    fn actions(&self, numbers: Range<u64>) -> String {
        let schema = &self.schemas[self.position];
        let action = |number| match self.change(number) {
            RowChange::Upsert { row, revision } => schema.bulk_index(row, revision),
            RowChange::Delete { row } => {
                format!("{{\"delete\":{{\"_id\":\"{}\"}}}}\n", schema.key(row))
            }
        };
        numbers.map(action).collect()
    }

    fn due(&self, began: Instant, number: u64) -> Instant {
        began + Duration::from_secs_f64(number as f64 / self.per_second)
    }

    fn change(&self, number: u64) -> RowChange {
        RowChange::draw(&self.schemas[self.position], self.seed, number)
    }
}

impl RowChange {
    pub fn row(&self) -> u64 {
        let (RowChange::Upsert { row, .. } | RowChange::Delete { row }) = self;
        *row
    }

    pub fn statement(&self, schema: &Schema) -> String {
        match *self {
            RowChange::Upsert { row, revision } => schema.upsert(row, revision),
            RowChange::Delete { row } => {
                format!("DELETE FROM {} WHERE id = '{}'", schema.name(), schema.key(row))
            }
        }
    }

    /// The log is only appended to. Elsewhere, 80% are updates, 10% inserts and 10% deletes.
    pub fn draw(schema: &Schema, seed: u64, number: u64) -> RowChange {
        let mut random = Random::new(seed).fork(schema.table as u64).fork(!number);
        let rank = Zipf::new(schema.rows, HOT_ROWS).draw(&mut random);
        let row = Random::new(rank).below(schema.rows);
        match (schema.table, random.below(10)) {
            (TableName::Events, _) | (_, 0) => {
                RowChange::Upsert { row: schema.rows + number, revision: 0 }
            }
            (_, 1) => RowChange::Delete { row },
            _ => RowChange::Upsert { row, revision: number + 1 },
        }
    }
}
