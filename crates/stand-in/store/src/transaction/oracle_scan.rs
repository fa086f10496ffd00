//! `snapdex.scan`: answers a search with the oracle, from the statement's view of the table.

use std::cell::Cell;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use snapdex_query::{Body, Request};
use snapdex_rows::{Result, RowIterator, TableView};
use snapdex_runtime::memory::{AllocationMeter, Reservation};
use snapdex_schema::{ErrorKind, IndexDefinition, Row};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use super::index_build::task_failed;
use crate::index_descriptor::Projection;

/// A thread charges the scan whenever its allocations have changed by this much.
const CHARGE_STEP_BYTES: usize = 64 << 10;

thread_local! {
    /// What this thread has allocated since it last charged the scan that it works for.
    static UNCHARGED: Cell<AllocationMeter> = Cell::new(AllocationMeter::start());
}

struct OracleRowSource {
    pieces: Vec<RowIterator>,
    projection: Projection,
    /// Cancelled when the caller stops waiting.
    abandoned: CancellationToken,
    /// What the scan holds on all its threads, and its part of the sessions' budget.
    memory: Mutex<(usize, Reservation)>,
}

impl snapdex_oracle::TableRows for OracleRowSource {
    fn chunks(&self) -> usize {
        self.pieces.len()
    }

    fn visit(&self, chunk: usize, each: &mut dyn FnMut(Row)) {
        UNCHARGED.set(AllocationMeter::start());
        self.pieces[chunk].clone().for_each(|version| each(self.projection.row(&version.row)));
    }

    fn may_continue(&self) -> snapdex_schema::Result<()> {
        if self.abandoned.is_cancelled() {
            return Err(ErrorKind::Unavailable.because("nobody waits for this scan any more"));
        }
        let growth = UNCHARGED.get().net_bytes();
        if growth.unsigned_abs() < CHARGE_STEP_BYTES {
            return Ok(());
        }
        UNCHARGED.set(AllocationMeter::start());
        let (held_bytes, reservation) = &mut *self.memory.lock();
        *held_bytes = held_bytes.saturating_add_signed(growth);
        reservation.resize(*held_bytes).map_err(|error| {
            ErrorKind::Overloaded
                .because(format!("{error}; narrow the scan, or raise --session-memory"))
        })
    }
}

/// Computes the response to `body` from only the rows of `view`.
pub async fn answer(
    view: TableView,
    projection: Projection,
    definition: Arc<IndexDefinition>,
    body: &str,
    memory: Reservation,
) -> Result<String> {
    let body = Body::from_sql(body, Body::parse)?;
    if body.pit()?.is_some() {
        let reason = "[pit] cannot be used in SQL, which scans at the statement's snapshot; \
                      use SET TRANSACTION SNAPSHOT";
        return Err(ErrorKind::Invalid.because(reason).into());
    }
    let now_micros = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
    let request = Request::parse(&body, &definition.mapping, now_micros)?;
    let source = OracleRowSource {
        pieces: view.split(),
        projection,
        abandoned: CancellationToken::new(),
        memory: Mutex::new((0, memory)),
    };
    let _waiting = source.abandoned.clone().drop_guard();
    let scan = move || {
        UNCHARGED.set(AllocationMeter::start());
        snapdex_oracle::scan(&request, &definition.mapping, &definition.name, &source)
    };
    Ok(spawn_blocking(scan).await.or_else(task_failed)??)
}
