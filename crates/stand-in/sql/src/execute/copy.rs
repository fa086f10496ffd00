//! `COPY … FROM STDIN`.
//!
//! Turning lines into rows is half of the work, and needs no transaction. So it is done on other
//! threads, a few batches ahead of the session, which inserts the rows in order.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::BytesMut;
use snapdex_rows::{Row, Table};
use tokio::task::JoinHandle;

use super::Execution;
use super::lines::{Lines, bad_format, take_field};
use super::write::{Tally, new_row};
use crate::error::{Result, SqlState};
use crate::expr::Env;
use crate::plan::{Conflict, CopyIn};
use crate::value::{Value, utf8};

const END_MARKER: &[u8] = b"\\.";
const BATCH_LINES: usize = 1024;
const BATCH_BYTES: usize = 1 << 20;
const BATCHES_AHEAD: usize = 3;

/// A COPY in progress.
pub(crate) struct Loader {
    reader: Arc<Reader>,
    lines: Lines,
    line_number: u64,
    has_met_end_marker: bool,
    batch: Batch,
    ahead: VecDeque<JoinHandle<Vec<Result<Row>>>>,
    tally: Tally,
}

/// Makes rows of lines.
struct Reader {
    plan: CopyIn,
    table: Table,
    env: Env,
}

/// Lines, with their numbers.
#[derive(Default)]
struct Batch {
    lines: Vec<(u64, BytesMut)>,
    size_bytes: usize,
}

impl Loader {
    pub(super) fn new(plan: CopyIn, table: Table, env: Env) -> Loader {
        let (lines, batch, ahead, tally) = Default::default();
        let reader = Arc::new(Reader { plan, table, env });
        Loader { reader, lines, line_number: 0, has_met_end_marker: false, batch, ahead, tally }
    }

    pub fn width(&self) -> usize {
        self.reader.plan.fields.len()
    }

    /// The size of the line whose end has not arrived yet.
    pub fn unparsed_bytes(&self) -> usize {
        self.lines.size_bytes()
    }

    pub async fn load(&mut self, execution: &mut Execution<'_>, bytes: &[u8]) -> Result<()> {
        if !self.has_met_end_marker {
            self.lines.push(bytes)?;
        }
        self.take_lines(execution, false).await
    }

    /// Returns the number of rows.
    pub async fn finish(&mut self, execution: &mut Execution<'_>) -> Result<u64> {
        self.take_lines(execution, true).await?;
        self.hand_over(execution, 0).await?;
        execution.end(true).await.map(|()| self.tally.count)
    }

    async fn take_lines(&mut self, execution: &mut Execution<'_>, is_at_end: bool) -> Result<()> {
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
                self.hand_over(execution, BATCHES_AHEAD).await?;
            }
        }
        Ok(())
    }

    /// Starts on the present batch, and inserts earlier ones until only `ahead` are left.
    async fn hand_over(&mut self, execution: &mut Execution<'_>, ahead: usize) -> Result<()> {
        let reader = self.reader.clone();
        let batch = std::mem::take(&mut self.batch);
        self.ahead.push_back(tokio::task::spawn_blocking(move || reader.rows(&batch)));
        while self.ahead.len() > ahead
            && let Some(rows) = self.ahead.pop_front()
        {
            let Reader { table, env, .. } = &*self.reader;
            let failed = |_| SqlState::INTERNAL_ERROR.because("COPY's reader did not finish");
            for row in rows.await.map_err(failed)? {
                if let Some(row) = execution.insert(table, row?, &Conflict::Fail, env).await? {
                    execution.count(&mut self.tally, &row, &[], env).await?;
                }
            }
        }
        Ok(())
    }
}

impl Reader {
    fn rows(&self, batch: &Batch) -> Vec<Result<Row>> {
        let row = |(number, line): &(u64, BytesMut)| {
            let place = || format!("It is in line {number} of the input.");
            self.row(line).map_err(|error| error.with_detail(place()))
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
