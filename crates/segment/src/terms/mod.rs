//! The inverted index: a field's terms, and the docs that have each.

mod bands;
mod dictionary;
mod gaps;
mod growing;
mod impact;
mod packed;
mod positions;
mod postings;
mod table;

pub use bands::Bands;
pub use dictionary::Terms;
pub(crate) use growing::{GrowingTerms, Occurrence, Probe};
pub use impact::Impact;
pub(crate) use packed::{Decoder, ListWriter, Source};
pub use positions::Positions;
pub use postings::{Piece, Postings};
pub(crate) use table::TermTable;
