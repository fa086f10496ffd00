//! What keeps one statement from taking a thread, or all the memory, for itself.

use crate::error::{Result, SqlState};
use crate::value::Value;

const ROWS_PER_TURN: u32 = 1024;
/// Writing a row takes far longer than reading one.
const ROWS_A_WRITE: u32 = 8;

/// What one sort, grouping or list of results may hold. Nothing spills to disk.
const MAX_HELD_BYTES: usize = 4 << 30;

/// Lets other sessions run, and lets this one be interrupted, every so many rows.
#[derive(Default)]
pub(super) struct Pace(u32);

impl Pace {
    /// Counts a row, and says whether that made the statement give way.
    pub async fn step(&mut self) -> bool {
        self.0 += 1;
        let is_over = self.0 >= ROWS_PER_TURN;
        if is_over {
            self.0 = 0;
            tokio::task::yield_now().await;
        }
        is_over
    }

    /// As [`Pace::step`], for a row that was written.
    pub async fn step_written(&mut self) -> bool {
        self.0 += ROWS_A_WRITE - 1;
        self.step().await
    }
}

#[derive(Default)]
pub(super) struct Memory {
    held_bytes: usize,
}

impl Memory {
    pub fn hold(&mut self, row: &[Value]) -> Result<()> {
        self.hold_bytes(size_of::<Vec<Value>>() + row.iter().map(Value::size_bytes).sum::<usize>())
    }

    pub fn hold_bytes(&mut self, bytes: usize) -> Result<()> {
        self.held_bytes += bytes;
        if self.held_bytes > MAX_HELD_BYTES {
            return Err(SqlState::OUT_OF_MEMORY.because(format!(
                "the statement must hold more than {} GiB; narrow it, or add a LIMIT",
                MAX_HELD_BYTES >> 30
            )));
        }
        Ok(())
    }
}
