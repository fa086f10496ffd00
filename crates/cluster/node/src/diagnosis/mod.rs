//! Where the time of each search goes.
//!
//! ```text
//!   coordinator, attempts ──► SearchTrace ──► the slow log, "profile", the metrics by index
//!                                 ▲
//!                  _tasks ──► SearchMonitor: lists and cancels the searches that are running
//! ```
//!
//! Every search is traced, since nobody knows beforehand which will be slow. So a trace only reads
//! the clock and adds. Nothing is printed until somebody needs it.

mod execution_clock;
mod index_metrics;
mod monitor;
mod profile;
mod slow_log;
mod trace;

pub use execution_clock::ExecutionClock;
pub use monitor::{ListSearches, RunningSearch, SearchMonitor, SearchOrigin};
pub use slow_log::{DEFAULT_SLOW_SEARCH, SlowLog};
pub use trace::{LeafRequestTimer, LeafTimings, Stage, note_index};
