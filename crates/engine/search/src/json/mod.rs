//! The answer, and its form as an OpenSearch response.

mod aggregations;
mod response;
mod size_guard;

pub use response::{ResponseMetadata, SearchResult};
