//! What a process does about its disk: it may be full, it may fail, and it may change a file.
//!
//! ```text
//!             free space falls                 a write or an fsync fails
//!     Sound ◄────────────────► Low ─────────────────────► Failed
//!       ▲       into the reserve, and returns               │ a trial write succeeds
//!       └────────────── the process starts again ◄──────────┘
//! ```
//!
//! A *low* disk still works. The process stops taking on data, and the reserve is left for cleanup.
//! Of a *failed* disk nobody knows what it holds. The process acknowledges nothing more, answers
//! what it can prove, and in the end starts again in place. That takes the path which every crash
//! takes, rejoin rule and all, so there is no second kind of recovery to get right.
//!
//! A damaged file is its owner's to mend. This crate finds it, and keeps what is left of it.

mod damage;
mod disk;
mod restart;
mod scrub;
mod space;

pub use disk::DiskMonitor;
pub use restart::ProcessRestart;
pub use scrub::DamagedFile;
