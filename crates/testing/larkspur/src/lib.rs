//! Larkspur, an imaginary marketplace: the data and traffic of the benchmark.
//!
//! Nothing is stored. A listing is a pure function of the seed, the size of the catalogue and its
//! id, so any number of threads can load a table, and a search can borrow its words from a listing
//! that was loaded long ago, or by another process.
//!
//! ```
//! use snapdex_larkspur::{Catalogue, Random};
//!
//! let catalogue = Catalogue::new(7, 1_000_000);
//! let for_copy = catalogue.copy_text(1..1001);
//! let for_an_index = catalogue.listing(42).to_row();
//! let search = catalogue.search(&mut Random::new(1));
//! ```
//!
//! Values are drawn as ranks, and [`names`] turns ranks into something readable.

#[cfg(feature = "copy")]
mod copy;
mod criteria;
mod listing;
pub mod names;
mod random;
mod searches;
pub mod table;

#[cfg(feature = "copy")]
pub use copy::CopyRowSource;
pub use criteria::{HitOrder, MatchMode, SearchCriteria};
pub use listing::{Catalogue, Listing};
pub use random::{Random, Zipf};
pub use searches::{FINANCE_REPORT, Search, SearchKind, sale_search};
