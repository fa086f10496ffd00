//! The inverted index: a field's terms, and the docs that have each.

mod bands;
mod dictionary;
mod gaps;
mod impact;
mod occurrence;
mod packed;
mod positions;
mod postings;
mod sketch;
mod table;

pub use bands::Bands;
pub use dictionary::Terms;
pub(crate) use impact::Norms;
pub use impact::{BlockMax, Impact};
pub(crate) use occurrence::{Occurrence, by_doc};
pub(crate) use packed::{Decoder, ListWriter, Source};
pub use positions::Positions;
pub use postings::{Piece, Postings, count_through};
pub use sketch::Sketch;
pub(crate) use table::TermTable;
