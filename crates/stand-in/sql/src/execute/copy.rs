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
use super::copy_lines::{LineSplitter, bad_format, expect_no_bare_return, take_field};
use super::write::{StatementWriteProgress, new_row};
use crate::error::{Result, SqlState};
use crate::expr::EvalContext;
use crate::memory_accounting::MemoryCharge;
use crate::plan::{ConflictAction, CopyIn};
use crate::scheduling::as_time_slice;
use crate::value::{Value, utf8};

const END_MARKER: &[u8] = b"\\.";
const BATCH_LINES: usize = 1024;
const BATCH_BYTES: usize = 1 << 20;
const BATCHES_AHEAD: usize = 3;
/// Defaults can make rows far larger than their lines. So a task stops after building this much,
/// and the rest of its batch waits until its rows have been inserted.
const MAX_TASK_BYTES: usize = 4 * BATCH_BYTES;

type Lines = std::vec::IntoIter<(u64, BytesMut)>;
/// Gives some rows, the lines that it did not reach, and the charge for both.
type ParsingTask = JoinHandle<Result<(Vec<Result<Row>>, Lines, MemoryCharge)>>;

/// A COPY in progress.
pub(crate) struct CopyLoader {
    reader: Arc<CopyRowParser>,
    lines: LineSplitter,
    line_number: u64,
    has_met_end_marker: bool,
    batch: LineBatch,
    ahead: VecDeque<ParsingTask>,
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

    /// The size of the buffer for lines that are not being parsed yet.
    pub fn buffer_bytes(&self) -> usize {
        self.lines.buffer_bytes()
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
            expect_no_bare_return(&line, self.line_number == 1, &self.reader.plan.format)?;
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
        let batch = std::mem::take(&mut self.batch);
        self.ahead.push_back(self.start_parsing(batch.lines.into_iter())?);
        while self.ahead.len() > ahead
            && let Some(parsing) = self.ahead.pop_front()
        {
            let failed = |_| SqlState::INTERNAL_ERROR.because("COPY's reader did not finish");
            let (rows, rest, _memory) = parsing.await.map_err(failed)??;
            if rest.len() > 0 {
                self.ahead.push_front(self.start_parsing(rest)?);
            }
            let CopyRowParser { table, env, .. } = &*self.reader;
            for row in rows {
                if let Some(row) = executor.insert(table, row?, &ConflictAction::Fail, env).await? {
                    executor.count(&mut self.progress, &row, &[], env).await?;
                }
            }
        }
        Ok(())
    }

    fn start_parsing(&self, mut lines: Lines) -> Result<ParsingTask> {
        let reader = self.reader.clone();
        let mut memory =
            MemoryCharge::of(lines.as_slice().iter().map(|(_, line)| line.len()).sum())?;
        Ok(tokio::task::spawn_blocking(move || {
            let rows = reader.rows(&mut lines);
            memory.hold_bytes(rows.iter().flatten().map(Row::size_bytes).sum())?;
            Ok((rows, lines, memory))
        }))
    }
}

impl CopyRowParser {
    /// Parses lines until they end, or until [`MAX_TASK_BYTES`] have been built.
    fn rows(&self, lines: &mut Lines) -> Vec<Result<Row>> {
        let mut rows = Vec::with_capacity(lines.len());
        let mut built_bytes = 0;
        while built_bytes < MAX_TASK_BYTES
            && let Some((number, line)) = lines.next()
        {
            let (row, work_bytes) = as_time_slice(|| self.row(&line));
            built_bytes += work_bytes + row.as_ref().map_or(MAX_TASK_BYTES, Row::size_bytes);
            let ordinal = || format!("It is in line {number} of the input.");
            rows.push(row.map_err(|error| error.with_detail(ordinal())));
        }
        rows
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
