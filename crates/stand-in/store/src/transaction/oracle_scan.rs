//! `snapdex.scan`: answers a search with the oracle, from the statement's view of the table.

use std::sync::Arc;
use std::time::SystemTime;

use snapdex_query::{Body, Request};
use snapdex_rows::{Result, RowIterator, TableView};
use snapdex_schema::{ErrorKind, IndexDefinition, Row};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use super::index_build::task_failed;
use crate::index_descriptor::Projection;

struct OracleRowSource {
    pieces: Vec<RowIterator>,
    projection: Projection,
    /// Cancelled when the caller stops waiting. The remaining pieces are then skipped.
    abandoned: CancellationToken,
}

impl snapdex_oracle::TableRows for OracleRowSource {
    fn chunks(&self) -> usize {
        self.pieces.len()
    }

    fn visit(&self, chunk: usize, each: &mut dyn FnMut(Row)) {
        if !self.abandoned.is_cancelled() {
            self.pieces[chunk].clone().for_each(|version| each(self.projection.row(&version.row)));
        }
    }
}

/// Computes the response to `body` from only the rows of `view`.
pub async fn answer(
    view: TableView,
    projection: Projection,
    definition: Arc<IndexDefinition>,
    body: &str,
) -> Result<String> {
    let body = Body::parse(body)?;
    if body.pit()?.is_some() {
        let reason = "[pit] cannot be used in SQL, which scans at the statement's snapshot; \
                      use SET TRANSACTION SNAPSHOT";
        return Err(ErrorKind::Invalid.because(reason).into());
    }
    let now_micros = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
    let request = Request::parse(&body, &definition.mapping, now_micros)?;
    let source =
        OracleRowSource { pieces: view.split(), projection, abandoned: CancellationToken::new() };
    let _waiting = source.abandoned.clone().drop_guard();
    let scan =
        move || snapdex_oracle::scan(&request, &definition.mapping, &definition.name, &source);
    Ok(spawn_blocking(scan).await.or_else(task_failed)??)
}
