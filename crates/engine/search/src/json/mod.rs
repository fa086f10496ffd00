//! The answer, and its form as an OpenSearch response.

mod aggregations;
mod response;

pub use response::{ResponseMetadata, SearchResult};
