//! A search, from a snapshot to a response.
//!
//! ```text
//!   coordinator ── cover: one replica of each shard, on few nodes, where the outlook is good
//!        │
//!        ├──► share on this node ──┐   each: prove every replica caught up, wait for a core, execute
//!        └──► share on another   ──┴─► gather; another round if scores or top terms need it
//! ```
//!
//! Every replica gives the same answer at a snapshot, and needs nothing from an earlier round. So a
//! share may be given to another node at any moment, or to two at once.

mod admission;
mod coordinator;
mod cores;
mod cover;
mod crew;
mod deadline;
mod errands;
mod expectations;
mod interlude;
mod outlook;
mod question;
mod queue;
mod rounds;
mod share;

pub use coordinator::Coordinator;
#[cfg(test)]
pub use cover::tests::{Spread, spread};
pub use deadline::Deadline;
pub use share::Means;

/// The error for a request that a memory budget has refused.
pub fn out_of_memory(refusal: snapdex_memory::BudgetExceeded) -> snapdex_schema::Error {
    snapdex_schema::ErrorKind::Overloaded.because(format!(
        "{refusal}; try again shortly, ask for less, or raise the node's --request-memory"
    ))
}
