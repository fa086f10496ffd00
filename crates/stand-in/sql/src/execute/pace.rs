//! What keeps one statement from taking a thread for itself.

use std::time::{Duration, Instant};

use crate::scheduling::{is_turn_full, yield_now};

const ROWS_PER_TURN: u32 = 1024;
const MAX_TURN: Duration = Duration::from_millis(1);
const MAX_ROWS_PER_CHECK: u32 = 64;
/// Writing a row takes far longer than reading one.
const ROWS_A_WRITE: u32 = 8;

/// Lets other sessions run, and lets this one be interrupted, every so many rows. A row can take any
/// time, so a turn that has lasted long ends sooner.
#[derive(Default)]
pub(super) struct Pace {
    rows: u32,
    /// The clock costs as much as a quick row. So it is read at intervals, which double during a turn.
    next_check: u32,
    check_interval: u32,
    turn_began: Option<Instant>,
}

impl Pace {
    /// Counts a row, and says whether that completed a batch: [`ROWS_PER_TURN`] rows, or a few large ones.
    pub async fn step(&mut self) -> bool {
        self.rows += 1;
        let is_full = is_turn_full();
        if self.rows < self.next_check && !is_full {
            return false;
        }
        let is_batch_over = self.rows >= ROWS_PER_TURN || is_full;
        if is_batch_over {
            self.rows = 0;
        }
        if is_batch_over || self.turn_began.get_or_insert_with(Instant::now).elapsed() >= MAX_TURN {
            yield_now().await;
            self.turn_began = Some(Instant::now());
            self.check_interval = 0;
        }
        self.check_interval = (self.check_interval * 2).clamp(1, MAX_ROWS_PER_CHECK);
        self.next_check = (self.rows + self.check_interval).min(ROWS_PER_TURN);
        is_batch_over
    }

    /// As [`Pace::step`], for a row that was written.
    pub async fn step_written(&mut self) -> bool {
        self.rows += ROWS_A_WRITE - 1;
        self.step().await
    }
}
