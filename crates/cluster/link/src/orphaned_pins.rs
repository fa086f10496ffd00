//! Pins that can no longer answer for the indexes that they were opened on.

use std::time::Duration;

use snapdex_protocol::to_database::SearchSnapshot;
use snapdex_schema::ErrorKind;

/// A pin whose indexes are gone can still serve SQL and other indexes. So it is kept while it is used
/// at least this often.
pub const ORPHANED_PIN_TIMEOUT: Duration = Duration::from_secs(30);

/// Whether none of a pin's own `indexes` can be searched at its snapshot any more.
pub fn is_orphaned_pin(indexes: &str, at: &SearchSnapshot) -> bool {
    let is_gone = |name| at.generation(name).is_err_and(|it| it.kind == ErrorKind::NoIndex);
    // The names are joined by commas, but a name may have one too.
    is_gone(indexes) && indexes.split(',').all(is_gone)
}
