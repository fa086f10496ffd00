//! Analysers, which turn text into the terms of an index, exactly as OpenSearch's do.
//!
//! An [`Analyzer`] passes text through character filters, cuts it with a tokenizer, and passes the
//! [`Token`]s through token filters. [`Analysis`] makes an index's analysers from its settings.
//!
//! Tokens are streamed, so a long text takes little memory. A row is analysed after it has been
//! committed, when it can no longer be refused. So each part states how much it can multiply its
//! input, and an analyser that could multiply it too much is refused when it is defined.

/// Returns an [`Error`] with a formatted reason.
macro_rules! refuse {
    ($($reason:tt)*) => { return Err($crate::Error(format!($($reason)*))) };
}

mod analyzer;
mod built_in;
mod char_filter;
mod filter;
pub mod graph;
mod options;
mod pattern;
mod settings;
mod standard;
mod stop_words;
mod token;
mod tokenizer;
mod unicode;

pub use analyzer::{Analyzer, TokenCounts};
pub use pattern::AnchoredPattern;
pub use settings::Analysis;
pub use standard::words;
pub use token::Token;

/// The version of all the analysers. It must be raised whenever some text would get other terms,
/// because an index that was built with the old ones would miss rows.
pub const VERSION: u32 = 1;

/// Why some settings, or the text of a request, were refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

type Result<T> = std::result::Result<T, Error>;
