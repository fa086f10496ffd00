//! `COPY … FROM STDIN`.
//!
//! Parsing lines into rows is half of the work, and needs no transaction. So other threads do it, a
//! few batches ahead of the session, which inserts the rows in order.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::BytesMut;
use snapdex_rows::{Row, Table};
use tokio::task::JoinHandle;

use super::StatementExecutor;
use super::copy_lines::{LineSplitter, bad_format, take_field};
use super::write::{StatementWriteProgress, new_row};
use crate::error::{Result, SqlState};
use crate::expr::EvalContext;
use crate::plan::{ConflictAction, CopyIn};
use crate::value::{Value, utf8};

const END_MARKER: &[u8] = b"\\.";
const BATCH_LINES: usize = 1024;
const BATCH_BYTES: usize = 1 << 20;
const BATCHES_AHEAD: usize = 3;

/// A COPY in progress.
pub(crate) struct CopyLoader {
    reader: Arc<CopyRowParser>,
    lines: LineSplitter,
    line_number: u64,
    has_met_end_marker: bool,
    batch: LineBatch,
    ahead: VecDeque<JoinHandle<Vec<Result<Row>>>>,
    progress: StatementWriteProgress,
}

/// Parses lines into rows.
struct CopyRowParser {
    plan: CopyIn,
    table: Table,
    env: EvalContext,
}

/// Lines, with their numbers.
#[derive(Default)]
struct LineBatch {
    lines: Vec<(u64, BytesMut)>,
    size_bytes: usize,
}

impl CopyLoader {
    pub(super) fn new(plan: CopyIn, table: Table, env: EvalContext) -> CopyLoader {
        let reader = Arc::new(CopyRowParser { plan, table, env });
        CopyLoader {
            reader,
            lines: LineSplitter::default(),
            line_number: 0,
            has_met_end_marker: false,
            batch: LineBatch::default(),
            ahead: VecDeque::new(),
            progress: StatementWriteProgress::default(),
        }
    }

    pub fn width(&self) -> usize {
        self.reader.plan.fields.len()
    }

    /// The size of the line whose end has not arrived yet.
    pub fn unparsed_bytes(&self) -> usize {
        self.lines.size_bytes()
    }

    pub async fn load(&mut self, executor: &mut StatementExecutor<'_>, bytes: &[u8]) -> Result<()> {
        if !self.has_met_end_marker {
            self.lines.push(bytes)?;
        }
        self.take_lines(executor, false).await
    }

    /// Returns the number of rows.
    pub async fn finish(&mut self, executor: &mut StatementExecutor<'_>) -> Result<u64> {
        self.take_lines(executor, true).await?;
        self.parse_and_insert(executor, 0).await?;
        executor.end(true).await.map(|()| self.progress.count)
    }

    async fn take_lines(
        &mut self,
        executor: &mut StatementExecutor<'_>,
        is_at_end: bool,
    ) -> Result<()> {
        while !self.has_met_end_marker
            && let Some(line) = self.lines.next(&self.reader.plan.format, is_at_end)
        {
            self.line_number += 1;
            self.has_met_end_marker = line == END_MARKER;
            let is_header = self.line_number == 1 && self.reader.plan.format.has_header;
            if !self.has_met_end_marker && !is_header {
                self.batch.size_bytes += line.len();
                self.batch.lines.push((self.line_number, line));
            }
            if self.batch.lines.len() == BATCH_LINES || self.batch.size_bytes >= BATCH_BYTES {
                self.parse_and_insert(executor, BATCHES_AHEAD).await?;
            }
        }
        Ok(())
    }

    /// Starts parsing the current batch, and inserts earlier batches until only `ahead` remain.
    async fn parse_and_insert(
        &mut self,
        executor: &mut StatementExecutor<'_>,
        ahead: usize,
    ) -> Result<()> {
        let reader = self.reader.clone();
        let batch = std::mem::take(&mut self.batch);
        self.ahead.push_back(tokio::task::spawn_blocking(move || reader.rows(&batch)));
        while self.ahead.len() > ahead
            && let Some(rows) = self.ahead.pop_front()
        {
            let CopyRowParser { table, env, .. } = &*self.reader;
            let failed = |_| SqlState::INTERNAL_ERROR.because("COPY's reader did not finish");
            for row in rows.await.map_err(failed)? {
                if let Some(row) = executor.insert(table, row?, &ConflictAction::Fail, env).await? {
                    executor.count(&mut self.progress, &row, &[], env).await?;
                }
            }
        }
        Ok(())
    }
}

impl CopyRowParser {
    fn rows(&self, batch: &LineBatch) -> Vec<Result<Row>> {
        let row = |(number, line): &(u64, BytesMut)| {
            let ordinal = || format!("It is in line {number} of the input.");
            self.row(line).map_err(|error| error.with_detail(ordinal()))
        };
        batch.lines.iter().map(row).collect()
    }

    fn row(&self, line: &[u8]) -> Result<Row> {
        let mut rest = Some(line);
        let mut values = Vec::with_capacity(self.plan.fields.len());
        for field in &self.plan.fields {
            if rest.is_none() {
                return Err(bad_format(format!("missing data for column \"{}\"", field.name)));
            }
            values.push(match take_field(&mut rest, &self.plan.format)? {
                Some(bytes) => Value::parse(utf8(&bytes)?, field.kind, &self.env.context.zone)?,
                None => Value::Null,
            });
        }
        if rest.is_some() {
            return Err(bad_format("extra data after last expected column"));
        }
        new_row(&self.table, &self.plan.row, &values, &self.env)
    }
}
