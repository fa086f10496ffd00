//! Handling of a process's disk, which may fill up, fail, or corrupt a file.
//!
//! ```text
//!             free space falls                 a write or an fsync fails
//!   Healthy ◄────────────────► Low ─────────────────────► Failed
//!       ▲       into the reserve, and returns               │ a trial write succeeds
//!       └────────────── the process starts again ◄──────────┘
//! ```
//!
//! A *low* disk still works. New rows are refused, and the reserve is left for the work that frees space.
//! The contents of a *failed* disk are unknown. The process acknowledges nothing more, answers the
//! searches that it can prove, and restarts in place when the disk works again. That restart takes
//! the same path as a crash, including the rejoin rule, so there is only one kind of recovery to
//! get right.
//!
//! This crate finds damaged files and keeps what is left of them. Each file's owner repairs it.

mod ballast;
mod damaged_files;
mod monitor;
mod restart;
mod scrubber;
mod trial_write;

pub use damaged_files::LOG;
pub use monitor::DiskMonitor;
pub use restart::ProcessRestart;
pub use scrubber::DamagedFile;
