//! A search, from a snapshot to a response.
//!
//! The node that receives a search is its *root*. Each node that searches some shards for it is a *leaf*.
//!
//! ```text
//!   coordinator ──► root ──► attempts ──► leaf_client ┄┄ network ┄┄► leaf ──► scheduler ──► leaf_job
//!   snapshot,       rounds,  retries,                                proofs   a core        views,
//!   admission       reduce   hedges                                                         the engine
//!        │
//!        └── plan, shard_pruning: which shards;  replica_selection, replica_costs: which replicas
//! ```
//!
//! Every replica gives the same answer at a snapshot, and needs nothing from an earlier round. So a
//! leaf's shards may be given to another node at any moment, or to two at once.

mod admission;
mod attempts;
mod contexts;
mod coordinator;
mod cost_estimates;
mod deadline;
mod early_admission;
mod hit_pages;
mod index_selector;
mod joint_root;
mod leaf;
mod leaf_client;
mod leaf_job;
mod leaf_messages;
mod node_loads;
#[cfg(test)]
mod overload_model;
mod parsing;
mod plan;
mod replica_costs;
mod replica_selection;
mod request;
mod root;
mod round_trips;
mod run_queue;
mod scheduler;
mod several_indexes;
mod shard_pruning;
mod starvation;
mod tied_rows;
mod time_zones;

pub use admission::AdmittedSearch;
pub use coordinator::{Coordinator, NamedRouting, SearchedIndex, shards_of};
pub use deadline::Deadline;
pub use index_selector::IndexSelector;
pub use leaf::SearchResources;
#[cfg(test)]
pub use replica_selection::tests::{LoadSpread, spread, spread_on_shared_hosts};
pub use request::{Response, malformed_page};
pub use several_indexes::{MAX_INDEXES, all_shards, too_many_indexes};
pub use snapdex_protocol::known_keys::now_micros;

/// The error for a request that a memory budget has refused.
pub fn out_of_memory(refusal: snapdex_runtime::memory::BudgetExceeded) -> snapdex_schema::Error {
    snapdex_schema::ErrorKind::Overloaded.because(format!(
        "{refusal}; try again shortly, ask for less, or raise the node's --memory or --request-memory"
    ))
}
