//! Cooperative yielding, so that one statement cannot monopolise a thread.

use std::time::{Duration, Instant};

use crate::scheduling::{is_slice_full, yield_now};

const ROWS_PER_SLICE: u32 = 1024;
const MAX_SLICE_TIME: Duration = Duration::from_millis(1);
const MAX_ROWS_PER_CHECK: u32 = 64;
/// A written row counts as this many read rows, because writing takes much longer.
const READS_PER_WRITE: u32 = 8;

/// Yields after a number of rows, so that other sessions can run and this one can be cancelled. It
/// is like PostgreSQL's `CHECK_FOR_INTERRUPTS`. A row can take any amount of time, so it also
/// yields when the time slice has lasted too long.
#[derive(Default)]
pub(super) struct YieldCheck {
    rows: u32,
    /// Reading the clock costs as much as a cheap row. So it is read at intervals, which double
    /// during a time slice.
    next_check: u32,
    check_interval: u32,
    slice_began: Option<Instant>,
}

impl YieldCheck {
    /// Counts a row, and says whether that completed a batch: [`ROWS_PER_SLICE`] rows, or a few large ones.
    pub async fn step(&mut self) -> bool {
        self.rows += 1;
        let is_full = is_slice_full();
        if self.rows < self.next_check && !is_full {
            return false;
        }
        let is_batch_over = self.rows >= ROWS_PER_SLICE || is_full;
        if is_batch_over {
            self.rows = 0;
        }
        if is_batch_over
            || self.slice_began.get_or_insert_with(Instant::now).elapsed() >= MAX_SLICE_TIME
        {
            yield_now().await;
            self.slice_began = Some(Instant::now());
            self.check_interval = 0;
        }
        self.check_interval = (self.check_interval * 2).clamp(1, MAX_ROWS_PER_CHECK);
        self.next_check = (self.rows + self.check_interval).min(ROWS_PER_SLICE);
        is_batch_over
    }

    /// As [`YieldCheck::step`], for a row that was written.
    pub async fn step_written(&mut self) -> bool {
        self.rows += READS_PER_WRITE - 1;
        self.step().await
    }
}
