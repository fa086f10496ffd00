//! Analysers, which turn text into the terms of an index, exactly as OpenSearch's do.

mod standard;
mod unicode;

pub use standard::words;

/// The version of all the analysers. It must be raised whenever some text would get other terms,
/// because an index that was built with the old ones would miss rows.
pub const VERSION: u32 = 1;
