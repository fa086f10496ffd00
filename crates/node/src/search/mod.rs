//! A search, from a snapshot to a response.
//!
//! ```text
//!   coordinator ── cover: one replica of each shard, on as few nodes as will do
//!        │
//!        ├──► share on this node ──┐   each: prove every replica caught up, take its views, execute
//!        └──► share on another   ──┴─► gather; another round if scores or top terms need it
//! ```
//!
//! Every replica gives the same answer at a snapshot, so when one is behind or gone the search
//! simply starts again with another cover.

mod coordinator;
mod cover;
mod share;

pub use coordinator::{Coordinator, Deadline};
pub use share::{Executor, SearchShare, Setback};
