//! The answer, and its form as an OpenSearch response.

mod aggregations;
mod highlight;
mod hit_fields;
mod metrics;
mod response;
mod size_guard;

pub(crate) use response::aggregations_json;
pub use response::{HitRank, ResponseMetadata, SearchResult};
