//! The inverted index: a field's terms, and the docs that have each.

mod dictionary;
mod growing;
mod postings;

pub use dictionary::Terms;
pub(crate) use growing::GrowingTerms;
pub use postings::Postings;
