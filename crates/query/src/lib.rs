//! OpenSearch's request bodies, parsed into small typed trees.
//!
//! The index and the scan must give the same answer without sharing any counting code, so all that
//! is a matter of reading happens here, once: names become ids, text becomes words, bounds take
//! their field's type, and the many ways to say one thing become one. `docs/search.md` says what a
//! [`Request`] means, down to the order of the float operations.

mod calendar;
mod format;
pub mod limits;
mod request;

pub use calendar::{CalendarUnit, DateInterval, DateSteps};
pub use format::{Format, iso_8601};
pub use request::*;
