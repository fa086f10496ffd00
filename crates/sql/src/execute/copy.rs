//! `COPY … FROM STDIN`: inserting each line as soon as it is whole.

use snapdex_rows::{Row, Table};

use super::Execution;
use super::lines::{Lines, bad_format, take_field};
use super::write::{Tally, new_row};
use crate::error::Result;
use crate::expr::Env;
use crate::plan::{Conflict, CopyIn};
use crate::value::{Value, utf8};

const END_MARKER: &[u8] = b"\\.";

/// A COPY in progress.
pub(crate) struct Loader {
    plan: CopyIn,
    table: Table,
    env: Env,
    lines: Lines,
    line_number: u64,
    has_met_end_marker: bool,
    tally: Tally,
}

impl Loader {
    pub(super) fn new(plan: CopyIn, table: Table, env: Env) -> Loader {
        let (lines, tally) = Default::default();
        Loader { plan, table, env, lines, line_number: 0, has_met_end_marker: false, tally }
    }

    pub fn width(&self) -> usize {
        self.plan.fields.len()
    }

    /// Inserts the lines that `bytes` complete.
    pub async fn load(&mut self, execution: &mut Execution<'_>, bytes: &[u8]) -> Result<()> {
        if !self.has_met_end_marker {
            self.lines.push(bytes)?;
        }
        self.insert_lines(execution, false).await
    }

    /// Returns the number of rows.
    pub async fn finish(&mut self, execution: &mut Execution<'_>) -> Result<u64> {
        self.insert_lines(execution, true).await?;
        execution.end(true).await.map(|()| self.tally.count)
    }

    async fn insert_lines(&mut self, execution: &mut Execution<'_>, is_at_end: bool) -> Result<()> {
        while !self.has_met_end_marker
            && let Some(line) = self.lines.next(&self.plan.format, is_at_end)
        {
            self.line_number += 1;
            self.has_met_end_marker = line == END_MARKER;
            if self.has_met_end_marker || (self.line_number == 1 && self.plan.format.has_header) {
                continue;
            }
            let row = self.row(&line).map_err(|error| {
                error.with_detail(format!("It is in line {} of the input.", self.line_number))
            })?;
            execution.insert(&self.table, row.clone(), &Conflict::Fail, &self.env).await?;
            execution.count(&mut self.tally, &row, &[], &self.env).await?;
        }
        Ok(())
    }

    fn row(&self, line: &[u8]) -> Result<Row> {
        let (mut rest, mut values) = (Some(line), Vec::with_capacity(self.width()));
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
